//! Offers and leases that have not ended, as onlookers see them.

use coppice_proof::{Address, JobId, MachineName, Position};
use serde::{Deserialize, Serialize};

use super::{Lease, State, Terms};
use crate::batch::Batch;
use crate::{Amount, LeaseId, LeaseTime, Term};

/// What the market knows of the attempts at one job. Those that are not open are in history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attempts {
    /// How many offers it has had.
    pub count: u32,
    /// Those that have not ended, oldest first.
    pub open: Vec<OpenLease>,
}

/// An offer or lease that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenLease {
    /// Which one.
    pub lease: LeaseId,
    /// Whose.
    pub prover: Address,
    /// Which of that prover's machines.
    pub machine: Option<MachineName>,
    /// How it stands.
    pub phase: OpenPhase,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From when the job may be raced.
    pub due_at: LeaseTime,
    /// Set once it has been claimed.
    pub term: Option<Term>,
    /// What winning pays, less the part for any of its jobs that a rival proves first.
    pub reward: Amount,
    /// What expiry costs.
    pub bond: Amount,
    /// Until when a valid proof saves that bond, if one is still wanted. Nothing under rules before version 8.
    pub make_good_until: Option<LeaseTime>,
    /// The height of its [span](OpenLease::job_span).
    pub height: u8,
    /// Whether its top has been proved, under any lease on it or on a span above it.
    pub is_proved: bool,
}

impl OpenLease {
    /// The jobs that it covers.
    pub fn job_span(&self) -> coppice_proof::JobSpan {
        coppice_proof::JobSpan { top: self.lease.job.position, height: self.height }
    }
}

/// How an [`OpenLease`] stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpenPhase {
    /// It waits for its claim.
    Offered,
    /// It was not claimed in time. A late claim may yet succeed.
    Lapsed,
    /// It was claimed, and nothing looks wrong.
    Held,
    /// Its prover's heartbeats have stopped naming it.
    Silent,
    /// It is past due.
    Overdue,
    /// It is past expiry, and has been neither made good nor slashed yet.
    Expired,
    /// Its prover gave it back late. It is slashed if the job is proved, unless it is made good.
    GivenBack,
    /// One from a later version, as a client sees it. The market never makes it.
    Unknown,
}

impl Batch {
    pub(crate) fn attempts(&self, position: Position, now: LeaseTime) -> Attempts {
        let (job, is_proved) = (self.id().job(position), self.is_proved(position));
        self.contest(position).map_or_else(Attempts::default, |contest| Attempts {
            count: contest.next_attempt,
            open: contest.leases.iter().map(|lease| view(job, lease, now, is_proved)).collect(),
        })
    }
}

fn view(job: JobId, lease: &Lease, now: LeaseTime, is_proved: bool) -> OpenLease {
    let Lease { attempt, prover, terms: Terms { offered_at, due_at, reward, bond, .. }, .. } =
        *lease;
    let phase = match lease.state {
        State::Offered { .. } => OpenPhase::Offered,
        State::Lapsed { .. } | State::Withdrawn { .. } => OpenPhase::Lapsed,
        State::Held { .. } if lease.is_overdue(now) => OpenPhase::Overdue,
        State::Held { .. } if lease.hinted_by.is_some() => OpenPhase::Silent,
        State::Held { .. } => OpenPhase::Held,
        State::Expired { .. } => OpenPhase::Expired,
        State::GivenBack { .. } | State::Uncleared { .. } => OpenPhase::GivenBack,
    };
    let term = lease.term();
    OpenLease {
        lease: LeaseId { job, attempt },
        prover,
        machine: lease.machine_name,
        phase,
        offered_at,
        due_at,
        term,
        reward,
        bond,
        make_good_until: lease.make_good_until(),
        height: lease.terms.height,
        is_proved,
    }
}
