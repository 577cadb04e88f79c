//! When a batch should be final. It informs readers and refused operators, and decides nothing.

use coppice_proof::{BatchId, Position, Work};

use crate::batch::{Batch, Contest};
use crate::{Market, Span};

impl Market {
    /// The longer of two bounds: the longest chain of jobs left in this batch or one before it, and
    /// all their work spread over the rollup's share of the fleet. Nothing if there are no provers.
    pub(crate) fn time_to_final(&self, id: BatchId) -> Option<Span> {
        let rollup = self.rollups.get(id.rollup);
        let system = rollup.registration.profile.system;
        let slots = Some(self.fleet.totals_for(system).slots).filter(|&slots| slots > 0)?;
        let sharers = self.queue.rollups_waiting(system).max(1);

        let ahead = rollup.batches.range(rollup.next_final..=id.sequence).map(|(_, batch)| batch);
        let work = ahead.clone().map(|batch| batch.work_left.0).fold(0, u64::saturating_add);
        let by_capacity =
            rollup.timing.usual.over(self.rules.time_for(Work(work))).scaled(sharers, slots);
        let ends = ahead.clone().take(1).chain(ahead.rev().take(1));
        let by_depth = ends.map(|batch| self.chain_left(batch, batch.depth().root())).max()?;
        Some(by_capacity.max(by_depth))
    }

    fn chain_left(&self, batch: &Batch, position: Position) -> Span {
        if batch.proof(position).is_some() {
            return Span::ZERO;
        }
        let timing = self.timing(batch);
        let time =
            timing.expected(timing.usual, self.rules.time_for(batch.manifest.work(position)));
        let leases = batch.contest(position).into_iter().flat_map(Contest::trusted);
        let started = leases.map(|lease| lease.offered_at).min();
        if let Some(started) = started {
            return (started + time) - self.clock.lease_time();
        }
        let children = position.children().into_iter().flatten();
        children.map(|child| self.chain_left(batch, child)).max().unwrap_or_default() + time
    }
}
