//! One thing that one client did or learnt, and when.

use std::time::Duration;

use coppice_market::{
    AbandonReceipt, AccountView, Admission, Amount, Assignment, Entry, LeaseId, LeaseOutcome,
    LeaseTime, Quote, RollupEvent, Slash, Span, Timestamp,
};
use coppice_proof::{Address, BatchId, Digest, Epoch, RollupName, Sequence, SystemName};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::adversary::Conduct;

/// Relates scenario time, in which every observation is stamped, to the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// The wall clock at scenario time zero.
    pub epoch: Timestamp,
    /// How many seconds of the scenario pass in a real one.
    pub speedup: u32,
}

impl Timeline {
    /// The scenario time at which a true clock reads `time`, or zero if that was earlier.
    pub fn moment(self, time: Timestamp) -> Duration {
        self.length(time - self.epoch)
    }

    /// What a true clock reads at `moment`.
    pub fn timestamp(self, moment: Duration) -> Timestamp {
        self.epoch + Span::from(moment / self.speedup)
    }

    /// The seal-to-final time in a `quote` that came when its batch was `age` old. It needs no
    /// agreement between the market's clock and the operator's.
    pub fn quoted(self, quote: &Quote, age: Duration) -> Option<Duration> {
        Some(age.saturating_add(self.length(quote.estimate? - quote.time)))
    }

    /// How long the real `span` is in scenario time.
    pub fn length(self, span: Span) -> Duration {
        Duration::from(span).saturating_mul(self.speedup)
    }
}

/// One thing that one client did or learnt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// When, in scenario time. Stamp a request before it leaves and an answer after it arrives.
    pub at: Duration,
    /// What.
    pub fact: Fact,
}

/// What an [`Observation`] says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// An operator got the answer to a submission.
    Submitted(Box<Submitted>),
    /// An operator is about to abandon its batches from a number on.
    Abandoning {
        /// The rollup, that number, and the epoch that the request ends.
        from: BatchId,
    },
    /// An operator got the answer to that.
    Abandoned {
        /// As in the request.
        from: BatchId,
        /// The receipt, or the refusal's code.
        answer: Box<Result<AbandonReceipt, String>>,
    },
    /// A reader's stream of a rollup gave its next event. A reader starts from cursor 0, and keeps
    /// its number when it hops to another node.
    Event {
        /// Tells the readers of one rollup apart.
        reader: u32,
        /// What it was told.
        event: Box<RollupEvent>,
    },
    /// A reader asked some node how far a rollup has come.
    Polled {
        /// When it asked.
        sent: Duration,
        /// The rollup.
        rollup: RollupName,
        /// How often it was said to have abandoned batches.
        epoch: Epoch,
        /// How many batches were said to be accepted.
        next_sequence: Sequence,
        /// How many were said to be final.
        next_final: Sequence,
    },
    /// What a final proof that passed cost its reader.
    ProofMeasured {
        /// The proof system.
        system: SystemName,
        /// The proof's size.
        bytes: u64,
        /// How long the check against the transactions took, in real time.
        check: Duration,
    },
    /// A reader fetched a final proof and checked it against its own copy of the transactions.
    ProofChecked {
        /// The batch.
        batch: BatchId,
        /// The digest of the proof if it passed, or why it did not.
        result: Result<Digest, String>,
    },
    /// A prover of the cast is about to start. The history holds everything that it does.
    Joined {
        /// Its account.
        prover: Address,
        /// The name of its group.
        group: String,
    },
    /// A prover did or learnt something about an offer or lease.
    Lease {
        /// Its account.
        prover: Address,
        /// Which of that account's machines, by its place in the cast.
        machine: u16,
        /// The offer or lease.
        lease: LeaseId,
        /// What happened.
        step: Step,
    },
    /// An order of the probe's was acknowledged.
    Probed {
        /// Which of the probe's accounts gave it.
        account: Address,
        /// Its nonce.
        nonce: u64,
    },
    /// The probe stopped writing, so the silence from here on is nobody's fault.
    ProbeStopped,
    /// A fault is about to be inflicted.
    FaultStarted {
        /// Its index in the scenario.
        fault: usize,
        /// The coordinators that it strikes.
        nodes: Vec<usize>,
    },
    /// A fault is about to be undone.
    FaultEnded {
        /// Its index in the scenario.
        fault: usize,
    },
    /// An auditor read a ledger entry. Entries come in order from serial 0. Reading them again,
    /// later or from another node, checks that none has changed.
    Entry(Box<Entry>),
    /// An auditor read the evidence for a slash, straight after its ledger entry.
    Slash(Box<Slash>),
    /// An auditor read an account, after the run and between two readings of the ledger to its end.
    Account {
        /// Whose.
        account: Address,
        /// What it was told.
        view: Box<AccountView>,
    },
    /// An auditor found the end of the ledger, after every prover and operator had stopped.
    LedgerEnded {
        /// How many entries it has.
        entries: u64,
    },
    /// The operator itself has a final proof, which has passed its own check.
    ProofCollected {
        /// The batch.
        batch: BatchId,
    },
    /// A rollback or a suspension has excused every open lease. Only a simulation sees that moment.
    Amnesty,
    /// What some of the run's processes have used. All such facts add up.
    Spent {
        /// The bytes that they sent.
        bytes: u64,
        /// The CPU time of those that are coordinators or workers. A simulation has none.
        network_cpu: Duration,
    },
}

/// A submission with its answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submitted {
    /// The rollup and number.
    pub batch: BatchId,
    /// When the batch was sealed.
    pub sealed: Duration,
    /// When it was first sent.
    pub sent: Duration,
    /// The seal-to-final time that it was quoted just before, if any.
    pub quoted: Option<Duration>,
    /// The digest of its transactions.
    pub data: Digest,
    /// Whether it has a leaf that nobody can prove.
    pub is_poisoned: bool,
    /// The terms, or the refusal's code.
    pub answer: Result<Admission, String>,
}

/// One step in the life of an offer or lease, as its prover lived it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The offer arrived.
    Offered {
        /// From the claim to expiry, in real time as the offer states it.
        time_allowed: Span,
        /// What it covers.
        extent: Extent,
    },
    /// The claim is about to be sent.
    Claiming,
    /// The claim was granted.
    Leased {
        /// When the bond is forfeit.
        expires_at: LeaseTime,
    },
    /// The claim was refused, or not needed.
    Declined,
    /// The proving finished or was abandoned.
    Worked {
        /// What the prover had drawn.
        conduct: Conduct,
        /// The time spent, multiplied by the prover's speed.
        work: Duration,
        /// The time spent, which has just ended.
        took: Duration,
    },
    /// A proof is about to be sent.
    Delivering {
        /// False for a forgery.
        valid: bool,
    },
    /// The delivery was refused.
    DeliveryRefused,
    /// The report that the job cannot be proved is about to be sent.
    GivingBack,
    /// The report was acknowledged.
    GivenBack,
    /// The delivery's receipt, or a notice, said how the lease ended.
    Ended(LeaseOutcome),
    /// As `Worked`, on a notice alone. The offer may go to another machine, or be for other children.
    WorkedAhead {
        /// What the prover had drawn.
        conduct: Conduct,
        /// The time spent, multiplied by the prover's speed.
        work: Duration,
        /// The time spent.
        took: Duration,
        /// What the notice covers.
        extent: Extent,
    },
    /// As `Delivering`, on a notice alone.
    DeliveringAhead {
        /// False for a forgery.
        valid: bool,
    },
}

impl Step {
    /// The arrival of this `offer`.
    pub fn offered(offer: &Assignment) -> Self {
        Self::Offered { time_allowed: offer.time_allowed, extent: Extent::of(offer) }
    }
}

/// How much an offer or a notice covers, beneath the job that names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The height of its span.
    pub height: u8,
    /// How many of its machine's slots it holds.
    pub slots: u32,
    /// What it pays if no rival proves any of its jobs first.
    pub reward: Amount,
}

impl Extent {
    /// What is assumed of a lease whose offer nobody saw.
    pub const SINGLE: Self = Self { height: 0, slots: 1, reward: Amount::ZERO };

    /// That of an offer or a notice.
    pub fn of(offer: &Assignment) -> Self {
        Self { height: offer.job_span().height, slots: offer.slots(), reward: offer.reward }
    }
}

/// Interleaves records, each in order of time, into one history.
pub fn merge<Record: IntoIterator<Item = Observation>>(
    records: impl IntoIterator<Item = Record>,
) -> impl Iterator<Item = Observation> {
    records.into_iter().kmerge_by(|first, second| first.at < second.at)
}
