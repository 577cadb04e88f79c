//! When a batch should be final. It informs operators and readers, and decides nothing.
//!
//! ```text
//! time = wait + critical path x the slowdown measured on the rollup's latest batches
//! wait = (work up to the batch's last leaf - what can start at once) / the rollup's capacity
//! ```
//!
//! The wait is a fluid model of fair sharing. It knows nothing of batches that are yet to come.
//! Only the machines that are [willing](crate::eligibility) to work on the batch count.

use coppice_proof::{BatchId, Span};

use crate::batch::Batch;
use crate::fleet::speed_at;
use crate::forecast::Forecast;
use crate::shares::{Share, Shares};
use crate::{Ratio, Requirements, Slots};

/// The time until `batch` is final. There is no answer without willing machines.
pub(crate) fn time_to_final(
    forecast: Forecast<'_>,
    shares: &Shares,
    id: BatchId,
    batch: &Batch,
) -> Option<Span> {
    let mut backlog = Backlog::default();
    let earlier = forecast.rollup.open_batches().take_while(|it| it.0 < id);
    earlier.for_each(|(_, batch)| backlog.push(forecast, batch));
    Some(Supply::of(forecast, shares, Requirements::of(id, batch))?.time_to_final(backlog, batch))
}

/// The same for each of a rollup's batches, oldest first, in one pass.
pub(crate) fn times_to_final<'a>(
    forecast: Forecast<'a>,
    shares: &'a Shares,
) -> impl Iterator<Item = (BatchId, &'a Batch, Option<Span>)> + use<'a> {
    let (mut backlog, mut latest, mut supply) = (Backlog::default(), None, None);
    forecast.rollup.batches.iter().map(move |(&id, batch)| {
        let requirements = Requirements::of(id, batch);
        if latest.replace(requirements) != Some(requirements) {
            supply = Supply::of(forecast, shares, requirements);
        }
        let time = supply.as_ref().map(|supply| supply.time_to_final(backlog, batch));
        if batch.lowest_unproved().is_some() {
            backlog.push(forecast, batch);
        }
        (id, &**batch, time)
    })
}

/// The wait for all of these `times`. It is unknown if any of them is.
pub(crate) fn longest(mut times: impl Iterator<Item = Option<Span>>) -> Option<Span> {
    times.try_fold(Span::ZERO, |longest, time| Some(longest.max(time?)))
}

/// A rollup's earlier batches: the work left in them, and the time that the oldest has to go.
#[derive(Clone, Copy, Default)]
struct Backlog {
    ahead: Span,
    oldest: Option<Span>,
}

impl Backlog {
    fn push(&mut self, forecast: Forecast<'_>, batch: &Batch) {
        self.ahead = self.ahead + forecast.work_left(batch);
        self.oldest.get_or_insert_with(|| time_in_flight(forecast, batch));
    }
}

/// The busy and the free capacity of the willing machines, and the best of their paces if some others
/// are unwilling. It reads the whole fleet only if there may be such others.
fn willing_capacity(forecast: Forecast<'_>, requirements: Requirements) -> ([Ratio; 2], Ratio) {
    let Forecast { fleet, params, .. } = forecast;
    let is_willing = |&(id, _): &(_, Slots)| fleet.is_willing(id, requirements);
    if fleet.are_all_willing(requirements) || fleet.in_service().all(|it| is_willing(&it)) {
        return (fleet.capacity(params), Ratio::ZERO);
    }
    let (mut busy, mut free, mut best_pace) = (Ratio::ZERO, Ratio::ZERO, Ratio::MAX);
    for (id, slots) in fleet.in_service().filter(is_willing) {
        let speed = speed_at(fleet.score(id, params));
        (busy, free) =
            (busy + speed.times(slots.busy.into()), free + speed.times(slots.free.into()));
        best_pace = best_pace.min(fleet.get(id).record.pace.get().unwrap_or(fleet.ordinary_pace()));
    }
    ([busy, free], best_pace)
}

/// What the willing machines can do for one rollup, beside the other rollups.
struct Supply<'a> {
    forecast: Forecast<'a>,
    /// No willing machine has a better pace.
    best_pace: Ratio,
    /// Their capacity, the part that is free, and the part that this rollup holds.
    capacity: Ratio,
    free: Ratio,
    held: Ratio,
    /// Its capacity if it takes equal turns, and if it goes before all that are not urgent.
    in_turn: Ratio,
    first: Ratio,
    /// The work of the urgent rollups that it would lend to.
    lent: Span,
}

impl<'a> Supply<'a> {
    fn of(
        forecast: Forecast<'a>,
        shares: &Shares,
        requirements: Requirements,
    ) -> Option<Supply<'a>> {
        let ([busy, free], best_pace) = willing_capacity(forecast, requirements);
        let (name, terms) = (requirements.rollup, forecast.rollup.terms);
        let capacity = Some(busy + free).filter(|&capacity| capacity > Ratio::ZERO)?;
        let others = || shares.iter().filter(|it| it.0 != name).map(|it| it.1);
        let beside =
            |is_rival| capacity_for(shares.get(name).weight(), capacity, others(), is_rival);
        let urgent = others().filter(|it| it.is_urgent() && it.window < terms.window);
        let Share { held, entitled, .. } = shares.get(name);
        Some(Supply {
            forecast,
            best_pace,
            capacity,
            free,
            held,
            in_turn: beside(|_| true),
            first: beside(Share::is_urgent).min(entitled),
            lent: urgent.fold(Span::ZERO, |sum, it| sum + it.demand.work),
        })
    }

    fn time_to_final(&self, Backlog { ahead, oldest }: Backlog, batch: &Batch) -> Span {
        let forecast @ Forecast { params, rollup, .. } = self.forecast;
        let rest = batch.lowest_unproved().map_or(Span::ZERO, |it| forecast.path_from(batch, it));
        let least = rest * (self.best_pace / forecast.best_pace());
        let (in_flight, oldest) =
            (time_in_flight(forecast, batch).max(least), oldest.unwrap_or_default());
        if batch.queued[0] == 0 {
            return in_flight.max(oldest);
        }
        let leaf = batch.mean_leaf * rollup.timing.correction(0, params);
        let wave = leaf * forecast.usual_pace();
        let work = ahead - wave * self.held + leaf.scaled(batch.queued[0].into(), 1);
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
    // A batch in spans is so quick that the round trips before its first offer and after its root count.
    let has_spans = forecast.tiers(batch).is_some_and(|it| it.is_usual);
    let ends = forecast.overhead().scaled(has_spans.into(), 2);
    (whole - elapsed).min(slowed(rest) + stall).max(rest.scaled(1, 2)) + ends
}
