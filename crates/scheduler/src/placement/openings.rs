//! Which jobs may take the gaps in servers, and the servers on [standby](crate::standby).

use coppice_proof::BatchId;

use super::Candidate;
use crate::Ratio;
use crate::batch::{Batch, Need, Place};
use crate::fleet::Scored;
use crate::forecast::Forecast;
use crate::idle::{Idle, LEAST_WIDTH};
use crate::shares::Shares;

/// A batch is *pressed* once it is so many times as old as its job takes, and its rollup is behind.
const PRESSED_AFTER: u64 = 3;

/// Whether batches wait behind each other. Otherwise spans find room again by themselves, and no slot should idle for that.
pub(super) fn has_queue(forecast: Forecast<'_>, shares: &Shares) -> bool {
    shares.waiting_rollups() > 1 || forecast.rollup.waiting.len() > 1
}

/// Whether the batch cannot pick its machines: it is tight, has no spans, or has a narrow reach.
fn takes_any(forecast: Forecast<'_>, batch: &Batch) -> bool {
    forecast.is_tight(batch) || forecast.rollup.reach.is_some() || forecast.tiers(batch).is_none()
}

/// Whether the rollup has run out of time within its share. Standby is not kept from it.
fn is_at_last_resort(shares: &Shares, id: BatchId) -> bool {
    shares.get(id.rollup).demand.needs[0] == Ratio::MAX && shares.patience(id.rollup) == 0
}

/// The idle machines that are open to the job at this `place`.
///
/// Where jobs queue, each gap that they take at once comes free as a gap again, and in the end no span fits anywhere.
/// So a job with many neighbours waits for room for a span, if the fleet is so large that it comes soon. A pressed leaf or merge takes what there is.
pub(super) fn idle_for<'a>(
    forecast: Forecast<'a>,
    shares: &Shares,
    (id, batch): (BatchId, &Batch),
    Place { position, need, .. }: Place,
) -> Idle<'a> {
    let all = forecast.fleet.idle(batch.needs());
    let Some(tiers) = forecast.tiers(batch).filter(|_| !takes_any(forecast, batch)) else {
        return all;
    };
    let (work, levels) = (forecast.work(batch, position), tiers.levels - 1);
    let age = batch.window - (batch.deadline - forecast.now.time);
    let is_pressed = || age > work.scaled(PRESSED_AFTER, 1) && shares.get(id.rollup).is_behind();
    let borrows = || {
        let span = work + batch.merge().scaled(levels.into(), 1);
        let time = forecast.expected(span, forecast.usual_pace());
        position.is_leaf()
            && is_pressed()
            && forecast.slots_to_lend(&shares.calls, time) >= LEAST_WIDTH.into()
    };
    let has_standby =
        forecast.fleet.standby().has_free_slot() && (is_at_last_resort(shares, id) || borrows());
    let until_room = || work.scaled(1 << levels, 1) / forecast.fleet.capacity(forecast.params)[0];
    let waits = tiers.is_usual
        && need == Need::Machine
        && u32::from(batch.queued[usize::from(position.level)]) >= 2 * LEAST_WIDTH
        && has_queue(forecast, shares)
        && until_room() <= forecast.least_overhead()
        && !shares.get(id.rollup).is_starved()
        && !is_pressed();
    Idle { has_gaps: !waits, has_standby, ..all }
}

impl Candidate<'_> {
    /// The busy capacity on standby. A short lease counts it as free, or each loan would idle as much elsewhere, for room.
    pub(super) fn lent(&self) -> Ratio {
        let Forecast { fleet, params, .. } = self.forecast;
        match fleet.standby().busy() {
            busy @ 1.. if self.work <= params.long_wait => {
                Ratio::of(busy, 1) / self.forecast.usual_pace()
            }
            _ => Ratio::ZERO,
        }
    }

    /// Whether the lease takes no slot on standby that is called for before its end.
    pub(super) fn leaves_standby(&self, (score, machine): Scored) -> bool {
        let Candidate { forecast, shares, .. } = *self;
        forecast.fleet.get(machine).on_standby_since.is_none()
            || takes_any(forecast, self.batch)
            || is_at_last_resort(shares, self.id.batch)
            || forecast.slots_to_lend(&shares.calls, forecast.expected(self.work, score))
                >= self.slots.into()
    }
}
