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
    let (wave, share) = (leaf * forecast.usual_pace(), shares.get(id.rollup));
    let work = ahead - wave * share.held + leaf.scaled(batch.queued[0].into(), 1);
    let time = |work: Span, rate: Ratio| in_flight + (work - wave * free.min(rate)) / rate;
    let others = || shares.iter().filter(|it| it.0 != id.rollup).map(|it| it.1);
    let rate_beside = |is_rival| capacity_for(rollup.terms.weight, capacity, others(), is_rival);

    // It takes equal turns, or borrows while that saves its window, or lends while it has slack.
    let in_turn = time(work, rate_beside(|_| true));
    let first = time(work, rate_beside(Share::is_urgent).min(share.entitled));
    let borrowing = first.max(forecast.time_until(batch, params.lend_until)).min(in_turn);
    let own = if first <= forecast.time_until(batch, Ratio::ONE) { borrowing } else { in_turn };
    let urgent = others().filter(|it| it.is_urgent() && it.window < rollup.terms.window);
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

/// What is left once every leaf has started. Until a batch is measured, a large tree has one stall.
fn time_in_flight(forecast: Forecast<'_>, batch: &Batch) -> Span {
    let Some(level) = batch.lowest_unproved() else { return Span::ZERO };
    let own = forecast.rollup.timing.slowdown;
    let stall = forecast.one_stall(batch, forecast.usual_pace());
    let all = forecast.timing.slowdown[usize::from(forecast.rollup.terms.hurry)];
    let slowdown = if own.get().is_some() { own } else { all };
    let factor = slowdown.get().map(|it| (it + slowdown.deviation) * forecast.params.quote_margin);
    let expects_stall =
        forecast.timing.miss_rate.times(2 * u64::from(batch.leaves())) >= Ratio::ONE;
    let guess = |path| path / forecast.params.raced_time + stall.scaled(expects_stall.into(), 1);
    let slowed = |path| factor.map_or(guess(path), |factor| path * factor);
    let (whole, rest) = (slowed(forecast.path_from(batch, 0)), forecast.path_from(batch, level));
    let elapsed = if batch.queued[0] > 0 { Span::ZERO } else { forecast.now.lease - batch.origin };
    (whole - elapsed).min(slowed(rest) + stall).max(rest.scaled(1, 2))
}
