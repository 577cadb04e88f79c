//! When a batch should be final. It informs operators and readers, and decides nothing.
//!
//! ```text
//! time = wait + critical path x the slowdown measured on the rollup's latest batches
//! wait = (work up to the batch's last leaf - what can start at once) / the rollup's capacity
//! ```
//!
//! The wait is a fluid model of fair sharing. It knows nothing of batches that are yet to come.

use coppice_proof::{BatchId, Span};

use crate::Ratio;
use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::shares::{Share, Shares};

/// The time until `batch` is final. There is no answer without machines.
pub(crate) fn time_to_final(
    forecast: Forecast<'_>,
    shares: &Shares,
    id: BatchId,
    batch: &Batch,
) -> Option<Span> {
    let Forecast { params, rollup, .. } = forecast;
    let [busy, free] = forecast.fleet.capacity(params);
    let capacity = Some(busy + free).filter(|&capacity| capacity > Ratio::ZERO)?;
    let earlier = || rollup.open_batches().take_while(|it| it.0 < id).map(|it| it.1);
    let oldest = earlier().next().map_or(Span::ZERO, |it| time_in_flight(forecast, it));
    let in_flight = time_in_flight(forecast, batch);
    if batch.queued[0] == 0 {
        return Some(in_flight.max(oldest));
    }

    let ahead = earlier().fold(Span::ZERO, |sum, it| sum + forecast.work_left(it));
    let leaf = batch.mean_leaf * rollup.timing.correction(0, params);
    let (wave, held) = (leaf * forecast.usual_pace(), shares.get(id.rollup).held);
    let work = ahead - wave * held + leaf.scaled(batch.queued[0].into(), 1);
    let time = |work: Span, rate: Ratio| in_flight + (work - wave * free.min(rate)) / rate;
    let others = || shares.iter().filter(|it| it.0 != id.rollup).map(|it| it.1);
    let rate_beside = |is_rival| capacity_for(rollup.terms.weight, capacity, others(), is_rival);

    // It takes equal turns, or borrows while that saves its window, or lends while it has slack.
    let in_turn = time(work, rate_beside(|_| true));
    let first = time(work, rate_beside(Share::is_urgent));
    let borrowing = first.max(forecast.time_until(batch, params.lend_until)).min(in_turn);
    let own = if first <= forecast.time_until(batch, Ratio::ONE) { borrowing } else { in_turn };
    let urgent = others().filter(|it| it.is_urgent());
    let lent = urgent.fold(Span::ZERO, |sum, it| sum + it.demand.work);
    let lending = time(work + lent, capacity).min(forecast.time_until(batch, params.urgent_from));
    Some(own.max(lending).max(oldest))
}

/// A rollup's capacity: rivals with a queue split with it by weight what those without one leave.
fn capacity_for<'a>(
    weight: u64,
    capacity: Ratio,
    others: impl Iterator<Item = &'a Share>,
    is_rival: fn(&Share) -> bool,
) -> Ratio {
    let (mut left, mut rivals, mut all) = (capacity, weight, weight);
    for other in others {
        all = all.saturating_add(other.weight);
        match other.is_waiting {
            true if is_rival(other) => rivals = rivals.saturating_add(other.weight),
            true => {}
            false => left = left - other.held.min(other.usage.max(other.fair)),
        }
    }
    (left * Ratio::of(weight, rivals)).max(capacity * Ratio::of(weight, all))
}

/// What is left once every leaf has started. Until a batch has been measured, one stall is assumed.
fn time_in_flight(forecast: Forecast<'_>, batch: &Batch) -> Span {
    let Some(level) = batch.lowest_unproved() else { return Span::ZERO };
    let (slowdown, stall) =
        (forecast.rollup.timing.slowdown, forecast.one_stall(batch, forecast.usual_pace()));
    let factor = slowdown.get().map(|it| (it + slowdown.deviation) * forecast.params.quote_margin);
    let slowed = |path| factor.map_or(path + stall, |factor| path * factor);
    let (whole, rest) = (slowed(forecast.path_from(batch, 0)), forecast.path_from(batch, level));
    let elapsed = if batch.queued[0] > 0 { Span::ZERO } else { forecast.now.lease - batch.started };
    (whole - elapsed).min(slowed(rest) + stall).max(rest.scaled(1, 2))
}

/// The slowdown of a batch whose root has just been proved. An outage at most doubles the sample.
pub(crate) fn slowdown(forecast: Forecast<'_>, batch: &Batch) -> Ratio {
    let taken = Ratio::of((forecast.now.lease - batch.started).0, forecast.path_from(batch, 0).0);
    taken.min(forecast.rollup.timing.slowdown.mean.max(Ratio::ONE).times(2))
}
