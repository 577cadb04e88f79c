//! A lease as its prover sees it: what it is given to do, for how long, and how that ends.

use coppice_proof::{Address, Digest, JobSpan, MachineName, Position, Task, Work};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseId, LeaseTime, Span};

/// An offer or a lease, with everything that its prover needs in order to start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Its name.
    pub lease: LeaseId,
    /// What to prove. It names the prover. For a span it is the top's, and names no children yet.
    pub task: Task,
    /// How long the reference prover would take, on the [slots](Assignment::slots) that it holds.
    pub work: Work,
    /// What winning pays, less the part for any of its jobs that a rival proves first.
    pub reward: Amount,
    /// What expiry costs.
    pub bond: Amount,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From the claim to expiry, without the claim's [extra time](crate::Claim::extra_time).
    pub time_allowed: Span,
    /// Set once it has been claimed.
    pub expires_at: Option<LeaseTime>,
    /// Which of its prover's machines it is for.
    pub machine: Option<MachineName>,
    /// The least size of its inputs. They are larger only if they hold padding.
    pub input_bytes: Option<u64>,
    /// The digest of its inputs, by which they can be checked before the claim.
    pub input_digest: Option<Digest>,
    /// Set if it covers more than one job.
    pub span: Option<SpanTerms>,
}

/// What a lease of several jobs covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanTerms {
    /// How many of its machine's slots it holds: at least one, and at most one for each job of its row.
    pub slots: u32,
    /// In the order of [`JobSpan::jobs`].
    pub jobs: Vec<SpanJob>,
}

/// One job of a span.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanJob {
    /// Above the row it names no children. The prover fills in the ids of its own proofs.
    pub task: Task,
    /// How long the reference prover would take.
    pub work: Work,
    /// As for a single job. Only the jobs of the row have these two.
    pub input_bytes: Option<u64>,
    /// See [`SpanJob::input_bytes`].
    pub input_digest: Option<Digest>,
}

impl SpanJob {
    /// Its place in the tree.
    pub fn position(&self) -> Position {
        self.task.statement.job.position
    }
}

impl SpanTerms {
    /// The jobs whose inputs come from the network.
    pub fn row(&self) -> impl Iterator<Item = &SpanJob> + Clone {
        self.jobs.iter().take(self.jobs.len().div_ceil(2))
    }

    /// The [input digest](Assignment::input_digest) of a span whose row has these.
    pub fn input_digest(row: impl IntoIterator<Item = Digest>) -> Digest {
        Digest::of_value("row", &Vec::from_iter(row))
    }
}

impl Assignment {
    /// Whom it was offered to.
    pub fn prover(&self) -> Address {
        self.task.prover
    }

    /// The jobs that it covers.
    pub fn job_span(&self) -> JobSpan {
        let top = self.lease.job.position;
        let lowest = self.span.as_ref().and_then(|it| it.jobs.first());
        let row_level = lowest.map_or(top.level, |job| job.position().level);
        JobSpan { top, height: top.level.saturating_sub(row_level) }
    }

    /// How many of its machine's slots it holds.
    pub fn slots(&self) -> u32 {
        self.span.as_ref().map_or(1, |it| it.slots)
    }

    /// Commits to everything but the expiry, which the claim sets, the machine, and what it says of
    /// the inputs. A span's terms include its jobs, whole.
    pub fn terms(&self) -> Digest {
        let Assignment { lease, task, work, reward, bond, offered_at, time_allowed, .. } = self;
        let expires_at = None::<LeaseTime>;
        let terms = (lease, task, work, reward, bond, offered_at, time_allowed, expires_at);
        let terms = Digest::of_value("terms", &terms);
        self.span.as_ref().map_or(terms, |span| Digest::of_value("span terms", &(terms, span)))
    }
}

/// The time for which a lease binds its prover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// When the claim was applied.
    pub claimed_at: LeaseTime,
    /// When its job stops waiting for it.
    pub expires_at: LeaseTime,
}

impl Term {
    /// Until when a valid proof saves the bond under this `make_good` rule, unless the batch goes late.
    pub fn make_good_until(self, make_good: Span) -> LeaseTime {
        let length = self.expires_at - self.claimed_at;
        self.expires_at + if make_good == Span::ZERO { make_good } else { make_good.max(length) }
    }
}

/// How an offer or lease ended.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseOutcome {
    /// Its proof was the first accepted.
    #[display("won {reward}")]
    Won {
        /// What it earned.
        reward: Amount,
    },
    /// Another had won, but its proof was valid and came in time to save the bond.
    #[display("discharged")]
    Discharged,
    /// Another prover won before it was due, or its batch was abandoned. Nobody is to blame.
    #[display("cancelled")]
    Cancelled,
    /// The offer was never claimed.
    #[display("lapsed")]
    Lapsed,
    /// No valid proof came in time to save the bond.
    #[display("expired, and lost {slashed}")]
    Expired {
        /// What it cost.
        slashed: Amount,
    },
    /// Its proof was bad.
    #[display("forged, and lost {slashed}")]
    Forged {
        /// What it cost.
        slashed: Amount,
    },
    /// Its proof came in time, and the coordinators could not check it. Nothing is paid or lost.
    #[display("excused, since its proof could not be checked")]
    Excused,
    /// Its prover could not prove the job. It said so early, or nobody else proved the job either.
    #[display("given back")]
    GivenBack,
    /// One from a later version, as a client sees it. The market never makes it.
    #[display("ended")]
    Unknown,
}
