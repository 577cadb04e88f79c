//! What a job's alarm may find: leases that are overdue, and offers that have had no answer.

use coppice_proof::{JobId, LeaseId};

use crate::batch::State;
use crate::pool::Pool;

impl Pool {
    pub(crate) fn mark_overdue(&mut self, job: JobId) {
        let forecast = self.forecast(job.batch.rollup);
        let batch = &forecast.rollup.batches[&job.batch];
        let work = forecast.work(batch, job.position);
        let attempts = batch.jobs[&job.position].attempts.iter();
        let timely = attempts.filter(|attempt| attempt.state == State::Timely);
        let overdue =
            timely.filter(|attempt| forecast.due_at(batch, work, attempt) <= self.now.lease);
        for attempt in Vec::from_iter(overdue.map(|attempt| attempt.number)) {
            self.advance(LeaseId { job, attempt }, State::Overdue, true);
        }
    }

    /// Such an offer counts as silent. A machine that then delivers has raised a false alarm, so one
    /// that always answers late is seldom raced for that.
    pub(crate) fn mark_unanswered(&mut self, job: JobId) {
        let forecast = self.forecast(job.batch.rollup);
        let attempts = forecast.rollup.batches[&job.batch].jobs[&job.position].attempts.iter();
        let unanswered =
            attempts.filter(|it| forecast.unanswered_at(it).is_some_and(|at| at <= self.now.lease));
        for attempt in Vec::from_iter(unanswered.map(|attempt| attempt.number)) {
            self.attempt_mut(LeaseId { job, attempt }).expect("it has just been read").is_silent =
                true;
        }
    }
}
