//! What a rollup's open batches ask of the fleet.

use coppice_proof::Span;
use serde::{Deserialize, Serialize};

use crate::Ratio;
use crate::batch::Batch;
use crate::forecast::{Forecast, LEAF};

/// What a rollup's open batches need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Demand {
    /// The capacity that finishes each by [`Params::urgent_from`], and by [`Params::lend_until`].
    pub needs: [Ratio; 2],
    pub work: Span,
    /// The capacity without which one of them is late, however short its critical path.
    pub least: Ratio,
    /// The capacity without which even the newest is late.
    pub backlog: Ratio,
    /// Whether the newest would be late with the whole fleet to itself.
    pub is_too_tight: bool,
    /// How many times harder its jobs are than it pays for, less one.
    pub unpaid: Ratio,
    /// Whether half of its backlog limit is open.
    pub is_crowded: bool,
    /// Whether over three quarters of it are, and at least [`FULL_BACKLOG`] batches.
    pub is_full: bool,
    /// Whether all of it is.
    pub is_at_limit: bool,
    /// The part of the fleet's capacity that is beyond its [reach](crate::reach), from 0 to 1.
    pub unreached: Ratio,
}

impl Demand {
    pub(crate) fn of(forecast: Forecast<'_>) -> Demand {
        let (params, mut demand, mut work) = (forecast.params, Demand::default(), Span::ZERO);
        let limit = forecast.rollup.terms.backlog_limit as usize;
        let batches = forecast.rollup.open_batches().take(params.fleet_memory as usize);
        let mut newest = None;
        for (ahead, (_, batch)) in batches.enumerate() {
            (work, newest) = (work + forecast.work_left(batch), Some(batch));
            let needs = needs(forecast, batch, work, [params.urgent_from, params.lend_until]);
            demand.needs = [0, 1].map(|urgency| demand.needs[urgency].max(needs[urgency]));
            let time = batch.deadline - forecast.now.time;
            demand.backlog = rate(work, time);
            demand.least = demand.backlog.max(demand.least);
            demand.is_crowded = 2 * (ahead + 1) >= limit;
        }
        demand.is_too_tight =
            newest.is_some_and(|batch| unqueued_time(forecast, batch) > batch.window);
        let unpaid = forecast.rollup.timing.correction(LEAF, params) - Ratio::ONE;
        let open = forecast.rollup.batches.len();
        let is_full = open >= FULL_BACKLOG && 4 * open > 3 * limit;
        let [busy, free] = forecast.fleet.capacity(params);
        let reach = forecast.rollup.reach;
        let unreached = reach.map_or(Ratio::ZERO, |it| Ratio::ONE - it.capacity / (busy + free));
        Demand { work, unpaid, unreached, is_full, is_at_limit: open >= limit, ..demand }
    }
}

/// The capacity that gets `work`, which ends with this batch, done by each of these `shares` of its window.
pub(crate) fn needs<const N: usize>(
    forecast: Forecast<'_>,
    batch: &Batch,
    work: Span,
    shares: [Ratio; N],
) -> [Ratio; N] {
    let path = forecast.path_from(batch, batch.lowest_unproved().unwrap_or_default());
    let stall = forecast.one_stall(batch, forecast.usual_pace());
    shares.map(|share| rate(work, forecast.time_until(batch, share) - path - stall))
}

pub(crate) fn rate(work: Span, time: Span) -> Ratio {
    if time == Span::ZERO { Ratio::MAX } else { Ratio::of(work.0, time.0) }
}

/// How long the batch takes if it never waits for a machine.
fn unqueued_time(forecast: Forecast<'_>, batch: &Batch) -> Span {
    let path = forecast.path_from(batch, 0) / forecast.params.raced_time;
    (path + forecast.likely_stall(batch)) * forecast.params.quote_margin
}

/// Fewer open batches than this are no sign of a flood, however low a rollup's backlog limit is.
const FULL_BACKLOG: usize = 4;
