//! Fewer copies while the coordinators, and not the machines, limit the work.
//!
//! The budget for races counts machines' time. But when offers are paced, a copy takes the offer of a job
//! that has none. Merges then wait, which puts every batch behind its target, which asks for more copies.
//! So a job's first lease on a measured machine runs alone, until it is overdue by more than a jam explains.
//! A lease that goes silent or lapses is replaced as usual, and a batch that cannot wait keeps its races.

use coppice_proof::LeaseId;

use crate::attempt::{Attempt, Known};
use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::{LeaseEvent, Purpose};

impl Pool {
    pub(crate) fn note_scarce_offer(&mut self, id: LeaseId) {
        let forecast = self.forecast(id.job.batch.rollup);
        let batch = &forecast.rollup.batches[&id.job.batch];
        let Some((at, _)) = batch.lead_of(id) else { return };
        if let [first @ Attempt { number: 0, known: Known::Machine, purpose: Purpose::Prove, .. }] =
            batch.jobs[&at].attempts.as_slice()
            && can_wait(forecast, batch)
        {
            let due_at = forecast.due_at(batch, forecast.work(batch, at), first);
            let jam = (due_at - first.offered_at).min(self.network.lease_allowance.scaled(1, 2));
            self.lease_changed(id, LeaseEvent::InTransit(due_at + jam));
        }
    }
}

/// Whether the batch is not tight, and its window has room for twice the critical path. The overhead is left out, since a jam raises it.
fn can_wait(forecast: Forecast<'_>, batch: &Batch) -> bool {
    let overhead = forecast.overhead().scaled(u64::from(batch.depth()) + 1, 1);
    let proving = forecast.path_from(batch, 0) / forecast.params.raced_time - overhead;
    !forecast.is_tight(batch) && proving.scaled(2, 1) <= forecast.rollup.terms.window
}
