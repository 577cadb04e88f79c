//! A majority of the coordinators cannot get a job's inputs, from their workers or from each other.
//!
//! The lease clock runs on while workers are down, so this can last longer than a lease. No prover is to
//! blame for it.
//!
//! | who reports it | what follows |
//! |---|---|
//! | one member | every member becomes a holder of the inputs, and so tries to get them |
//! | a majority | the inputs are *missing*: no lease that is held while those reports count is slashed for its time |
//! | a majority, for [`SLASH_DELAYS_TO_LOSE`] slash delays without a break | they are *lost*: the batch is failing |
//!
//! Leases stay open, and the job is still offered. A prover may have read the inputs already, and a
//! worker may yet come back with them.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, JobId};
use serde::{Deserialize, Serialize};

use crate::{BatchChange, Blob, Failing, FailureCause, LeaseTime, Market, Span};

/// A member repeats its report this often.
const REPORT_INTERVAL: Span = Span::seconds(5);
/// How long a report counts: three intervals, so that one late repeat makes no break.
const REPORT_LIFETIME: Span = Span::seconds(15);
/// It is 60 s under the usual rules, so that a restart of workers makes no operator abandon a batch.
const SLASH_DELAYS_TO_LOSE: u64 = 6;

/// What the coordinators have reported of one job's inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissingInputs {
    /// When each member last signed a report.
    reports: BTreeMap<Address, LeaseTime>,
    /// When a majority's latest unbroken run of reports began.
    since: Option<LeaseTime>,
    /// Leases that were claimed before this time are excused. Each report of a majority moves it on.
    excused_until: LeaseTime,
}

impl Market {
    /// The jobs with an input among `blobs`, for which a report by `member` would be news.
    /// This looks at every open blob.
    pub fn jobs_to_report(&self, member: Address, blobs: &BTreeSet<Blob>) -> BTreeSet<JobId> {
        let jobs = self.rollups.batches().flat_map(|batch| {
            let lacks = |job: &_| batch.long_inputs(*job).any(|(_, blob)| blobs.contains(&blob));
            batch.tree().positions().filter(lacks).map(|position| batch.id().job(position))
        });
        let is_news = |job: &JobId| {
            let batch = self.rollups.batch(job.batch);
            batch.missing_inputs.get(&job.position).is_none_or(|missing| {
                let is_due = |at: &LeaseTime| *at + REPORT_INTERVAL <= self.lease_time();
                let matters = missing.since.is_none()
                    || batch.may_become_failing(job.position)
                    || batch.has_leases(job.position);
                matters && missing.reports.get(&member).is_none_or(is_due)
            })
        };
        jobs.filter(|job| self.takes_report(*job)).filter(is_news).collect()
    }

    /// An overdue lease outlasts a rival's win or an abandon, and its bond is still at stake.
    fn takes_report(&self, JobId { batch, position }: JobId) -> bool {
        self.rollups.find_batch(batch).is_some_and(|batch| {
            batch.long_inputs(position).next().is_some()
                && (batch.needs_proof(position) || batch.has_leases(position))
        })
    }

    /// Whether a majority may have been unable to get the inputs of `job` at any time from `start` on.
    pub(crate) fn has_missed_inputs_since(&self, job: JobId, start: LeaseTime) -> bool {
        let missing = self.rollups.batch(job.batch).missing_inputs.get(&job.position);
        missing.is_some_and(|missing| start < missing.excused_until)
    }

    pub(super) fn note_missing_inputs(
        &mut self,
        member: Address,
        signed_at: LeaseTime,
        job: JobId,
    ) {
        if !self.takes_report(job) {
            return;
        }
        let (now, batch) = (self.clock.lease_time(), self.rollups.batch_mut(job.batch));
        batch.give_inputs_to_all(job.position);
        let MissingInputs { reports, since, excused_until } =
            batch.missing_inputs.entry(job.position).or_default();
        let has_majority = |reports: &mut BTreeMap<Address, LeaseTime>| {
            reports.retain(|_, at| now < *at + REPORT_LIFETIME);
            self.clock.quorum().is_met(|member| reports.contains_key(&member))
        };
        let is_unbroken = has_majority(reports);
        let latest = reports.entry(member).or_default();
        *latest = signed_at.min(now).max(*latest);
        if !has_majority(reports) {
            return;
        }
        *excused_until = now + REPORT_LIFETIME;
        since.take_if(|_| !is_unbroken);
        let lost_at =
            *since.get_or_insert(now) + self.rules.slash_delay.scaled(SLASH_DELAYS_TO_LOSE, 1);
        if lost_at <= now && batch.may_become_failing(job.position) {
            let cause = FailureCause::InputsLost;
            batch.record.failing = Some(Failing { position: job.position, cause });
            self.panels.close(job.batch);
            self.tell_readers(job.batch, BatchChange::Failing);
        }
    }
}
