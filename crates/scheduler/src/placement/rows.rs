//! Keeps rows whole while the fleet is *crowded*.
//!
//! A leaf holds 5 slot-seconds in a row of 16 on 4 slots, and 8 in a row of 4 on 4, which also stores four times the proofs.
//! A row that has lost one leaf goes in five pieces, with four single merges above them. So a backlog that breaks
//! rows up keeps itself alive, and [prices](super::price), which weigh one lease at a time, do not see that.
//!
//! In a crowded fleet a row therefore waits for a server with room for it, and goes to that as the tallest span, on the
//! fewest slots.

use std::cmp::Reverse;

use super::Candidate;
use crate::Ratio;
use crate::batch::{Batch, Need, Place};
use crate::forecast::Forecast;
use crate::idle::Idle;
use crate::indexes::LEAST_WIDTH;
use crate::shape::Shape;
use crate::shares::Shares;
use crate::tiers::Tiers;

/// A row takes at most so many waves of its slots, and one part in so many of its window.
const MOST_WAVES: u64 = 4;
const ROWS_PER_WINDOW: u64 = 4;
/// A large fleet can prove so many leaves within one lease's overhead. Fewer make too few proofs to slow deliveries down.
const LEAVES_PER_OVERHEAD: u64 = 128;
/// A queue comes and goes, and the rows that break meanwhile bring it back. So a large fleet is also crowded while this much of it is busy.
const CROWDED_FROM: Ratio = Ratio::of(2, 3);

/// The better of two rows is the greater: the taller, and then the one on fewer slots.
pub(super) type Rank = (u8, Reverse<u32>);

/// Whether batches wait behind each other. Otherwise spans find room again by themselves, and no slot should idle for that.
pub(super) fn has_queue(forecast: Forecast<'_>, shares: &Shares) -> bool {
    shares.waiting_rollups() > 1 || forecast.rollup.waiting.len() > 1
}

/// Whether what the batch's leases cost the fleet matters more than their own time.
pub(super) fn is_crowded(forecast: Forecast<'_>, shares: &Shares, batch: &Batch) -> bool {
    forecast.tiers(batch).is_some_and(|it| it.is_usual)
        && !forecast.is_tight(batch)
        && forecast.rollup.reach.is_none()
        && is_fleet_crowded(forecast, shares, batch)
}

fn is_fleet_crowded(forecast: Forecast<'_>, shares: &Shares, batch: &Batch) -> bool {
    let [busy, free] = forecast.fleet.capacity(forecast.params);
    let has_queue = has_queue(forecast, shares);
    if batch.mean_leaf.scaled(LEAVES_PER_OVERHEAD, 1) / (busy + free) <= forecast.least_overhead() {
        // A rollup that has the fleet to itself may fill it with one batch.
        return has_queue || busy > (busy + free) * CROWDED_FROM && shares.iter().nth(1).is_some();
    }
    // A long span delays nothing where the rollup's part of the fleet takes several waves anyway.
    // But a short window has time only for rows on many slots, which idle during the merges.
    has_queue
        && batch.mean_leaf.scaled(MOST_WAVES * ROWS_PER_WINDOW, 1) <= batch.window
        && forecast.rollup.waiting_jobs * shares.waiting_rollups() as u64 > forecast.fleet.slots()
}

/// Those of the `idle` machines that are fit for the job at this place, in a batch that is not tight and has the whole fleet.
///
/// Where jobs queue, each gap that they take at once comes free as a gap again, and in the end no span fits anywhere.
/// So a job with many neighbours waits for room for a span, if the fleet is so large that it comes soon.
pub(super) fn fit_for<'a>(
    forecast: Forecast<'_>,
    shares: &Shares,
    (batch, tiers): (&Batch, Tiers),
    Place { position, need, .. }: Place,
    idle: Idle<'a>,
) -> Idle<'a> {
    let neighbours = u32::from(batch.queued[usize::from(position.level)]);
    if !tiers.is_usual || neighbours < LEAST_WIDTH {
        return idle;
    }
    let [busy, _] = forecast.fleet.capacity(forecast.params);
    let until_room = forecast.work(batch, position).scaled(1 << (tiers.levels - 1), 1) / busy;
    if until_room > forecast.least_overhead() {
        return idle;
    }
    // Every server may have objected to the batch.
    let waits = forecast.rollup.bars.is_empty() && is_fleet_crowded(forecast, shares, batch);
    let skips_gaps = neighbours >= 2 * LEAST_WIDTH
        && (waits || need == Need::Machine && has_queue(forecast, shares));
    Idle { has_gaps: !skips_gaps, has_singles: !waits, ..idle }
}

impl Candidate<'_> {
    /// How good the shape is in a crowded fleet, unless it takes too long.
    pub(super) fn rank_as_row(&self, Shape { span, slots, work, .. }: Shape) -> Option<Rank> {
        let Candidate { forecast, batch, .. } = *self;
        let is_brief = span.row(batch.tree()).count() as u64 <= MOST_WAVES * u64::from(slots)
            && work.scaled(ROWS_PER_WINDOW, 1) <= batch.window;
        // A copy is in a hurry. And jobs may queue for the coordinators, while slots are idle.
        let [busy, free] = forecast.fleet.capacity(forecast.params);
        let saves_slots = !self.is_race && busy > free;
        is_brief.then_some((span.height, Reverse(slots * u32::from(saves_slots))))
    }
}
