//! When a batch should be final. It informs operators and readers, and decides nothing.
//!
//! ```text
//! time = wait + critical path x the slowdown measured on the rollup's latest batches
//! wait = (work up to the batch's last leaf - what can start at once) / the rollup's capacity
//! ```
//!
//! The wait is a fluid model of fair sharing. It knows nothing of batches that are yet to come,
//! and takes a batch's own blocked leaves to be ready now.

use coppice_proof::{BatchId, Span};

use crate::Ratio;
use crate::estimator::Estimator;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::shares::Share;

impl Pool {
    /// Compares a proved batch's time with its critical path. An outage at most doubles the sample.
    pub(crate) fn learn_slowdown(&mut self, id: BatchId) {
        let forecast = self.forecast(id);
        let sample = Ratio::of((forecast.now - forecast.batch.origin).0, forecast.path_from(0).0);
        let rollup = self.rollups.get_mut(&id.rollup).expect("a rollup is never removed");
        let (all, own) =
            (&mut self.timing.slowdown[usize::from(rollup.terms.hurry)], &mut rollup.slowdown);
        if own.get().is_none() {
            *own = Estimator { weight: all.weight.min(Ratio::of(2, 1)), ..*all };
        }
        for it in [own, all] {
            it.add(
                sample.min(it.mean.max(Ratio::ONE).times(2)),
                Ratio::ONE,
                self.params.batch_memory,
            );
        }
    }
}

impl Forecast<'_> {
    /// The time until the batch is final. There is no answer without machines.
    pub(crate) fn time_to_final(&self, id: BatchId) -> Option<Span> {
        let (pool @ Pool { params, fleet, shares, .. }, terms) = (self.pool, self.rollup.terms);
        let [busy, free] = fleet.capacity(params);
        let capacity = Some(busy + free).filter(|&capacity| capacity > Ratio::ZERO)?;
        let earlier = || pool.open_batches(id.rollup).take_while(|it| it.0 < id).map(|it| it.1);
        let oldest = earlier().next().map_or(Span::ZERO, |it| it.time_in_flight());
        let (in_flight, leaves) = (self.time_in_flight(), self.batch.leaves_not_started());
        if leaves == 0 {
            return Some(in_flight.max(oldest));
        }

        let ahead = earlier().fold(Span::ZERO, |sum, it| sum + it.work_left());
        let (leaf, share) = (self.corrected(self.batch.mean_leaf(), 0), shares.get(id.rollup));
        let wave = leaf * fleet.usual_pace();
        let work = ahead - wave * share.held + leaf.scaled(leaves, 1);
        let time = |work: Span, rate: Ratio| in_flight + (work - wave * free.min(rate)) / rate;
        let others = || shares.active.iter().filter(|it| *it.0 != id.rollup).map(|it| it.1);
        // Rivals with a queue split with it, by weight, what the rollups without a queue leave.
        let rate_beside = |is_rival: fn(&Share) -> bool| {
            let part = |sum: u64| Ratio::of(terms.weight, sum.saturating_add(terms.weight));
            let weights = |it: &dyn Fn(&&Share) -> bool| {
                others().filter(it).fold(0, |sum, it| it.weight.saturating_add(sum))
            };
            let served = others()
                .filter(|it| !it.is_waiting)
                .map(|it| it.held.min(it.usage.mean.max(it.fair)));
            let left = served.fold(capacity, |left, used| left - used);
            (left * part(weights(&|it| is_rival(it)))).max(capacity * part(weights(&|_| true)))
        };

        // It takes equal turns, or borrows while that saves its window, or lends while it has slack.
        let in_turn = time(work, rate_beside(|it| it.is_waiting));
        let first = time(work, rate_beside(Share::is_urgent).min(share.entitled));
        let borrowing = first.max(self.time_until(params.lend_until)).min(in_turn);
        let own = if first <= self.time_until(Ratio::ONE) { borrowing } else { in_turn };
        let urgent = others().filter(|it| it.is_urgent() && it.window < terms.window);
        let lent = urgent.fold(Span::ZERO, |sum, it| sum + it.demand.work);
        let lending = time(work + lent, capacity).min(self.time_until(params.urgent_from));
        Some(own.max(lending).max(oldest))
    }

    /// What is left once every leaf has started. Until a batch is measured, a large tree has one stall.
    fn time_in_flight(&self) -> Span {
        let (Pool { params, fleet, timing, .. }, batch) = (self.pool, self.batch);
        let Some(level) = batch.lowest_unproved() else { return Span::ZERO };
        let slowdowns =
            [self.rollup.slowdown, timing.slowdown[usize::from(self.rollup.terms.hurry)]];
        let factor =
            slowdowns.iter().find_map(|it| Some((it.get()? + it.deviation) * params.quote_margin));
        let stall = self.one_stall(fleet.usual_pace());
        let stalls = u64::from(timing.miss_rate.times(2 * batch.leaves()) >= Ratio::ONE);
        let slowed = |path| factor.map_or(path + stall.scaled(stalls, 1), |factor| path * factor);
        let (whole, rest) = (slowed(self.path_from(0)), self.path_from(level));
        let elapsed =
            if batch.leaves_not_started() > 0 { Span::ZERO } else { self.now - batch.origin };
        (whole - elapsed).min(slowed(rest) + stall).max(rest.scaled(1, 2))
    }
}
