//! A majority of the coordinators cannot get a job's inputs, from their workers or from each other.
//!
//! A leaf's inputs are its batch's data, its witness and its program, and a merge's are its children. Those of
//! a root that awaits [custody](super::custody) are all the parts of the final proof.
//!
//! The lease clock runs on while workers are down or reads fail, so this can last longer than a lease. No prover is to
//! blame for it.
//!
//! | who reports it | what follows |
//! |---|---|
//! | one member | every member becomes a holder of the inputs, and so tries to get them |
//! | a majority | the inputs are *missing*: no lease is slashed that then lacks the time to make good, or is given back |
//! | a majority, for [`SLASH_DELAYS_TO_LOSE`] slash delays without a break | they are *lost*: the batch is failing |
//!
//! Leases stay open, and the job is still offered. A prover may have read the inputs already, and a
//! worker may yet come back with them.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, BatchId, JobId, JobSpan};

use crate::batch::MissingInputs;
use crate::{BatchChange, Blob, Failing, FailureCause, LeaseTime, Market, Span};

/// A member repeats its report this often.
const REPORT_INTERVAL: Span = Span::seconds(5);
/// How long a report counts: three intervals, so that one late repeat makes no break.
const REPORT_LIFETIME: Span = Span::seconds(15);
/// It is 60 s under the usual rules, so that a restart of workers makes no operator abandon a batch.
const SLASH_DELAYS_TO_LOSE: u64 = 6;

impl Market {
    /// The jobs with an input among `blobs`, for which a report by `member` would be news.
    /// This looks at every open blob.
    pub fn jobs_to_report(&self, member: Address, blobs: &BTreeSet<Blob>) -> BTreeSet<JobId> {
        let jobs = self.rollups.batches().flat_map(|batch| {
            let lacks = |job: &_| batch.input_blobs(*job).any(|blob| blobs.contains(&blob));
            // Whether a proved root lacks anything is for its custodians to say.
            let is_open = |job: &_| batch.needs_proof(*job) || batch.is_in_a_leased_row(*job);
            let jobs = batch.tree().positions().filter(is_open).filter(lacks);
            jobs.map(|position| batch.id().job(position))
        });
        jobs.filter(|job| self.wants_report(member, *job)).collect()
    }

    /// Whether it would be news that `member` cannot get the inputs of `job`.
    pub fn wants_report(&self, member: Address, job: JobId) -> bool {
        self.takes_report(job) && {
            let batch = self.rollups.batch(job.batch);
            batch.missing_inputs.get(&job.position).is_none_or(|missing| {
                let is_due = |at: &LeaseTime| *at + REPORT_INTERVAL <= self.lease_time();
                let matters = missing.since.is_none()
                    || self.holds_up(job) && batch.record.failing.is_none()
                    || batch.is_in_a_leased_row(job.position);
                matters && missing.reports.get(&member).is_none_or(is_due)
            })
        }
    }

    /// An overdue lease outlasts a rival's win or an abandon, and its bond is still at stake.
    fn takes_report(&self, job: JobId) -> bool {
        self.rollups.find_batch(job.batch).is_some_and(|batch| {
            batch.input_blobs(job.position).next().is_some()
                && (self.holds_up(job) || batch.is_in_a_leased_row(job.position))
        })
    }

    /// Whether its batch cannot be final without the job's inputs.
    fn holds_up(&self, job: JobId) -> bool {
        let batch = self.rollups.batch(job.batch);
        batch.needs_proof(job.position)
            || job.position == batch.tree().root() && self.awaits_custody(job.batch)
    }

    /// Whether a majority may have been unable to get any input of a `span` at any time from `start` on.
    pub fn has_missed_inputs_since(&self, batch: BatchId, span: JobSpan, start: LeaseTime) -> bool {
        self.rollups.find_batch(batch).is_some_and(|it| start < it.inputs_missing_until(span))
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
        let holds_up = self.holds_up(job);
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
        if lost_at <= now && holds_up && batch.record.failing.is_none() {
            let cause = FailureCause::InputsLost;
            batch.record.failing = Some(Failing { position: job.position, cause });
            self.panels.close(job.batch);
            self.tell_readers(job.batch, BatchChange::Failing);
        }
    }
}
