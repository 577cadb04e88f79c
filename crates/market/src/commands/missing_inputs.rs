//! A majority of the coordinators cannot get a job's inputs, from their workers or from each other.
//!
//! The market runs on while workers are down, so this can last longer than a lease. No prover is to
//! blame for it.
//!
//! | a majority says so | what follows |
//! |---|---|
//! | once | the inputs are *missing*: no lease of the job is slashed for its time, and a give-back is free |
//! | again, [`Rules::time_to_lose_inputs`](crate::Rules::time_to_lose_inputs) later | they are *lost*: the batch is failing |
//!
//! Leases stay open and the job is still offered. A prover may have read the inputs already, and a
//! worker may yet come back with them.

use coppice_proof::{Address, JobId};
use serde::{Deserialize, Serialize};

use super::Counted;
use crate::votes::Votes;
use crate::{BatchChange, BootId, Failing, FailureCause, LeaseTime, Market, Receipt};

/// What the coordinators have said of one job's inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissingInputs {
    /// Those since the latest majority.
    votes: Votes<()>,
    /// When a majority first said so.
    since: Option<LeaseTime>,
    are_lost: bool,
}

impl Market {
    /// Whether it would count if `member` said now that it cannot get the inputs of `job`.
    pub fn wants_vote_on_inputs(&self, job: JobId, member: Address) -> bool {
        let Some(batch) = self.rollups.find_batch(job.batch) else { return false };
        let Some(contest) = batch.contest(job.position) else { return false };
        let Some(MissingInputs { votes, since, are_lost }) = contest.missing_inputs.as_deref()
        else {
            return true;
        };
        let may_be_lost = |since| {
            self.lease_time() >= since + self.rules.time_to_lose_inputs()
                && batch.needs_proof(job.position)
                && (!are_lost || batch.record.failing.is_none())
        };
        !votes.has(member, &self.clock, |()| true) && since.is_none_or(may_be_lost)
    }

    /// Whether the inputs of `job` have been missing for so long that provers should give it back.
    pub fn has_lost_inputs(&self, job: JobId) -> bool {
        self.missing_inputs(job).is_some_and(|it| it.are_lost)
    }

    /// Whether a majority has ever been unable to get the inputs of `job`.
    pub(crate) fn has_missed_inputs(&self, job: JobId) -> bool {
        self.missing_inputs(job).is_some_and(|it| it.since.is_some())
    }

    fn missing_inputs(&self, job: JobId) -> Option<&MissingInputs> {
        self.rollups.find_batch(job.batch)?.contest(job.position)?.missing_inputs.as_deref()
    }

    pub(super) fn count_vote_on_inputs(&mut self, voter: (Address, BootId), job: JobId) -> Counted {
        if !self.wants_vote_on_inputs(job, voter.0) {
            return Counted::Only;
        }
        let clock = &self.clock;
        let missing = self.rollups.contest_mut(job).missing_inputs.get_or_insert_default();
        missing.votes.add(voter, (), clock, |(), ()| true);
        if !clock.quorum().is_met(|member| missing.votes.has(member, clock, |()| true)) {
            return Counted::Only;
        }
        (missing.votes, missing.are_lost) = (Votes::default(), missing.since.is_some());
        missing.since.get_or_insert(clock.lease_time());
        if missing.are_lost && self.rollups.batch(job.batch).record.failing.is_none() {
            let failing = Failing { position: job.position, cause: FailureCause::InputsLost };
            self.rollups.batch_mut(job.batch).record.failing = Some(failing);
            self.panels.close(job.batch);
            self.tell_readers(job.batch, BatchChange::Failing);
        }
        Counted::Decisive(Receipt::Applied)
    }
}
