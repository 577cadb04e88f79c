//! How each rollup stands against its deadlines.

use coppice_market::{Market, RollupView, Timestamp};
use coppice_proof::{RollupName, Sequence};
use coppice_telemetry::Scrape;

use super::seconds;

/// Only this many rollups get series of their own: those whose next deadline is nearest.
const MAX_ROLLUPS: usize = 200;

struct Outlook {
    rollup: RollupName,
    backlog: f64,
    backlog_limit: f64,
    window: f64,
    slack: f64,
    failing: f64,
    lacks_provers: bool,
}

pub(super) fn measure(market: &Market, scrape: &mut Scrape) {
    let mut waiting: Vec<_> =
        market.rollups().filter_map(|it| Some((market.next_deadline(&it)?, it))).collect();
    waiting.sort_by_key(|(deadline, _)| *deadline);
    let outlooks: Vec<_> =
        waiting.iter().take(MAX_ROLLUPS).map(|(_, rollup)| outlook(market, rollup)).collect();

    let mut gauges = |name, help, value: fn(&Outlook) -> f64| {
        scrape.gauges(name, help, "rollup", outlooks.iter().map(|it| (it.rollup, value(it))));
    };
    gauges("coppice_backlog", "Batches accepted and not yet final", |it| it.backlog);
    gauges("coppice_backlog_limit", "The backlog at which batches are refused", |it| {
        it.backlog_limit
    });
    gauges("coppice_window_seconds", "From a seal to its deadline", |it| it.window);
    let help = "How long before their deadlines the open batches should be final, at worst";
    gauges("coppice_deadline_slack_seconds", help, |it| it.slack);
    let help = "Open batches with a job that no prover can prove";
    gauges("coppice_failing_batches", help, |it| it.failing);
    let help = "No prover in service would take the oldest open batch";
    gauges("coppice_lacks_provers", help, |it| it.lacks_provers.into());
}

/// The oldest open batch has the nearest deadline, and the newest has the most work ahead of it.
fn outlook(market: &Market, rollup: &RollupView) -> Outlook {
    let (name, terms) = (rollup.registration.name, rollup.next_terms());
    let ends = [rollup.next_final, Sequence(rollup.next_sequence.0 - 1)];
    let batches =
        ends.into_iter().filter_map(|sequence| market.batch(market.batch_id(name, sequence)?));
    // With no prover there is no estimate, and the slack is all the time that is left.
    let slacks = batches.map(|batch| {
        difference(batch.record.admission.deadline, batch.estimate.unwrap_or(market.now()))
    });
    let oldest = market.batch_id(name, rollup.next_final);
    Outlook {
        rollup: name,
        backlog: (rollup.next_sequence.0 - rollup.next_final.0) as f64,
        backlog_limit: terms.backlog_limit.into(),
        window: seconds(terms.window),
        slack: slacks.fold(f64::INFINITY, f64::min),
        failing: market.failing_batches(name) as f64,
        lacks_provers: oldest.is_some_and(|batch| market.lacks_provers(batch)),
    }
}

fn difference(one: Timestamp, other: Timestamp) -> f64 {
    seconds(one - other) - seconds(other - one)
}
