//! When a batch should be final. It informs operators and readers, and decides nothing.

use coppice_proof::{BatchId, Span};

use crate::Ratio;
use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::race;
use crate::shares::Shares;

/// The time until `batch` is final, behind its rollup's open batches `before` an id. A batch that is
/// only being quoted comes after all. There is no answer without machines.
pub(crate) fn time_to_final(
    forecast: Forecast<'_>,
    shares: &Shares,
    id: BatchId,
    batch: &Batch,
) -> Option<Span> {
    let Forecast { params, rollup, .. } = forecast;
    let [busy, free] = forecast.fleet.capacity(params);
    let capacity = Some(busy + free).filter(|&capacity| capacity > Ratio::ZERO)?;
    let earlier = || rollup.open_batches().take_while(|&(other, _)| other < id).map(|it| it.1);
    let own = batch.lowest_unproved().map(|level| {
        // The leaves that have not started wait for the work before them, less one wave.
        let ahead = earlier().fold(Span::ZERO, |sum, it| sum + forecast.work_left(it));
        let queued = batch.mean_leaf.scaled(batch.queued[0].into(), 1);
        let held = shares.get(id.rollup).held;
        let rate = shares.capacity_for(id.rollup, rollup.terms.weight, capacity);
        let at_once = batch.mean_leaf * free.min(rate - held) + ahead.min(batch.mean_leaf * held);
        let wait = if queued > Span::ZERO { ((ahead + queued) - at_once) / rate } else { queued };
        wait + time_in_flight(forecast, batch, level)
    });
    let before = earlier()
        .take(1)
        .filter_map(|it| Some(time_in_flight(forecast, it, it.lowest_unproved()?)));
    Some(own.into_iter().chain(before).max().unwrap_or_default())
}

/// With machines to spare: to the batch's target, or what is left of its path if that is plainly less.
fn time_in_flight(forecast: Forecast<'_>, batch: &Batch, level: u8) -> Span {
    let path = forecast.path_from(batch, level);
    let waited = if batch.queued[0] > 0 { forecast.now.lease - batch.origin } else { Span::ZERO };
    let to_target = (race::target(forecast, batch) + waited) - forecast.now.lease;
    let stalls = if forecast.rollup.terms.hurry { 1 } else { 3 };
    to_target.min(path + forecast.one_stall(batch).scaled(stalls, 1)).max(path.scaled(1, 2))
}
