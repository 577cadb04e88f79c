//! What the passing of time may show: leases that are overdue, and offers that have had no answer.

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

    pub(crate) fn mark_unanswered(&mut self) {
        while let Some(&(_, id)) = self.answers_due.first().filter(|(at, _)| *at <= self.now.lease)
        {
            self.answers_due.pop_first();
            if self.rollups[&id.job.batch.rollup].batches.contains_key(&id.job.batch) {
                self.await_answer(id);
            }
        }
    }

    /// Counts an offer as silent once its time for an answer has passed. A machine that then delivers
    /// has raised a false alarm, so one that always answers late is seldom raced for that.
    pub(crate) fn await_answer(&mut self, id: LeaseId) {
        let Some(&mut attempt) = self.attempt_mut(id) else { return };
        let Some(at) = self.forecast(id.job.batch.rollup).unanswered_at(&attempt) else { return };
        if self.now.lease < at {
            self.answers_due.insert((at, id));
        } else {
            self.attempt_mut(id).expect("it has just been read").is_silent = true;
            self.review(id.job);
        }
    }
}
