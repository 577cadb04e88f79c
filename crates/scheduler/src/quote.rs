//! When a batch should be final. It informs operators and readers, and decides nothing.
//!
//! ```text
//! time = wait + critical path x the slowdown measured on the rollup's latest batches
//! wait = (work up to the batch's last leaf - what can start at once) / the rollup's capacity
//! ```
//!
//! The wait is a fluid model of fair sharing. It knows nothing of batches that are yet to come.

use coppice_proof::{BatchId, RollupName, Span};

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
    let mut queue = Queue::of(forecast, shares, id.rollup)?;
    let earlier = forecast.rollup.open_batches().take_while(|it| it.0 < id);
    earlier.for_each(|(_, batch)| queue.push(batch));
    Some(queue.time_to_final(batch))
}

/// The same for each of a rollup's batches, oldest first, in one pass.
pub(crate) fn times_to_final<'a>(
    forecast: Forecast<'a>,
    shares: &Shares,
    name: RollupName,
) -> impl Iterator<Item = (BatchId, Option<Span>)> + use<'a> {
    let mut queue = Queue::of(forecast, shares, name);
    forecast.rollup.batches.iter().map(move |(&id, batch)| {
        let time = queue.as_ref().map(|queue| queue.time_to_final(batch));
        if let Some(queue) = queue.as_mut().filter(|_| batch.lowest_unproved().is_some()) {
            queue.push(batch);
        }
        (id, time)
    })
}

/// What stands in front of a rollup's next batch: its earlier batches, and the other rollups.
struct Queue<'a> {
    forecast: Forecast<'a>,
    /// The work left in the earlier batches, and the time that the oldest of them has to go.
    ahead: Span,
    oldest: Option<Span>,
    /// The fleet's capacity, the part that is free, and the part that this rollup holds.
    capacity: Ratio,
    free: Ratio,
    held: Ratio,
    /// Its capacity if it takes equal turns, and if it goes before all that are not urgent.
    in_turn: Ratio,
    first: Ratio,
    /// The work of the urgent rollups that it would lend to.
    lent: Span,
}

impl<'a> Queue<'a> {
    fn of(forecast: Forecast<'a>, shares: &Shares, name: RollupName) -> Option<Queue<'a>> {
        let ([busy, free], terms) =
            (forecast.fleet.capacity(forecast.params), forecast.rollup.terms);
        let capacity = Some(busy + free).filter(|&capacity| capacity > Ratio::ZERO)?;
        let others = || shares.iter().filter(|it| it.0 != name).map(|it| it.1);
        let beside =
            |is_rival| capacity_for(shares.get(name).weight(), capacity, others(), is_rival);
        let urgent = others().filter(|it| it.is_urgent() && it.window < terms.window);
        let Share { held, entitled, .. } = shares.get(name);
        Some(Queue {
            forecast,
            ahead: Span::ZERO,
            oldest: None,
            capacity,
            free,
            held,
            in_turn: beside(|_| true),
            first: beside(Share::is_urgent).min(entitled),
            lent: urgent.fold(Span::ZERO, |sum, it| sum + it.demand.work),
        })
    }

    fn push(&mut self, batch: &Batch) {
        self.ahead = self.ahead + self.forecast.work_left(batch);
        self.oldest.get_or_insert_with(|| time_in_flight(self.forecast, batch));
    }

    fn time_to_final(&self, batch: &Batch) -> Span {
        let forecast @ Forecast { params, rollup, .. } = self.forecast;
        let (in_flight, oldest) =
            (time_in_flight(forecast, batch), self.oldest.unwrap_or_default());
        if batch.queued[0] == 0 {
            return in_flight.max(oldest);
        }
        let leaf = batch.mean_leaf * rollup.timing.correction(0, params);
        let wave = leaf * forecast.usual_pace();
        let work = self.ahead - wave * self.held + leaf.scaled(batch.queued[0].into(), 1);
        let time = |work: Span, rate: Ratio| in_flight + (work - wave * self.free.min(rate)) / rate;

        // It takes equal turns, or borrows while that saves its window, or lends while it has slack.
        let (in_turn, first) = (time(work, self.in_turn), time(work, self.first));
        let borrowing = first.max(forecast.time_until(batch, params.lend_until)).min(in_turn);
        let own = if first <= forecast.time_until(batch, Ratio::ONE) { borrowing } else { in_turn };
        let lending = time(work + self.lent, self.capacity);
        own.max(lending.min(forecast.time_until(batch, params.urgent_from))).max(oldest)
    }
}

/// A rollup's capacity: rivals with a queue split with it by weight what those without one leave.
fn capacity_for<'a>(
    weight: Ratio,
    capacity: Ratio,
    others: impl Iterator<Item = &'a Share>,
    is_rival: fn(&Share) -> bool,
) -> Ratio {
    let (mut left, mut rivals, mut all) = (capacity, weight, weight);
    for other in others {
        all = all + other.weight();
        match other.is_waiting {
            true if is_rival(other) => rivals = rivals + other.weight(),
            true => {}
            false => left = left - other.held.min(other.usage.max(other.fair)),
        }
    }
    (left * (weight / rivals)).max(capacity * (weight / all))
}

/// What is left once every leaf has started. Until a batch is measured, a large tree has one stall.
fn time_in_flight(forecast: Forecast<'_>, batch: &Batch) -> Span {
    let Some(level) = batch.lowest_unproved() else { return Span::ZERO };
    let own = forecast.rollup.timing.slowdown;
    let stall = forecast.one_stall(batch, forecast.usual_pace());
    let all = forecast.timing.slowdown[usize::from(forecast.rollup.terms.hurry)];
    let slowdown = if own.get().is_some() { own } else { all };
    let factor = slowdown.get().map(|it| (it + slowdown.deviation) * forecast.params.quote_margin);
    let guess = |path| path / forecast.params.raced_time + forecast.likely_stall(batch);
    let slowed = |path| factor.map_or(guess(path), |factor| path * factor);
    let (whole, rest) = (slowed(forecast.path_from(batch, 0)), forecast.path_from(batch, level));
    let elapsed = if batch.queued[0] > 0 { Span::ZERO } else { forecast.now.lease - batch.origin };
    (whole - elapsed).min(slowed(rest) + stall).max(rest.scaled(1, 2))
}
