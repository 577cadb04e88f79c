//! How well rollups were served.

use std::time::Duration;

use coppice_proof::{BatchId, Sequence};
use serde::Serialize;

use super::critical_path::CriticalPaths;
use super::{CriticalPath, Latency, QuoteAccuracy};
use crate::cast::Rollup;
use crate::history::story::{BatchStory, Story};

/// What became of the batches of one rollup, or of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Service {
    /// Batches that their operator was told were accepted.
    pub accepted: u64,
    /// Those that a reader saw final.
    pub finalized: u64,
    /// Those that a reader saw abandoned by their operator.
    pub abandoned: u64,
    /// Those that the network marked late.
    pub late: u64,
    /// Refused submissions, so a batch refused twice counts twice.
    pub refused: u64,
    /// The share of accepted batches that a reader saw final inside the window. One that was
    /// abandoned inside its window is not counted.
    pub on_time: f64,
    /// From the seal until a reader saw the batch final.
    pub seal_to_final_s: Latency,
    /// From the seal until the operator had the proof, checked.
    pub seal_to_proof_s: Latency,
    /// The mean seal-to-final time, in parts.
    pub critical_path_s: Option<CriticalPath>,
    /// From the seal until a reader saw the batch abandoned.
    pub seal_to_abandoned_s: Latency,
    /// How well quotes foretold seal-to-final.
    pub quotes: QuoteAccuracy,
    /// The batches that `on_time` is a share of.
    #[serde(skip)]
    counted: u64,
}

impl Service {
    pub(super) fn of<'a>(
        rollups: impl IntoIterator<Item = &'a Rollup>,
        story: &Story,
        paths: &CriticalPaths,
    ) -> Self {
        let mut service = Self::default();
        let (mut on_time, mut seconds, mut until_abandoned) = (0, Vec::new(), Vec::new());
        let rollups = Vec::from_iter(rollups);
        let batches = || rollups.iter().flat_map(|it| batches_of(it, story));
        service.quotes = QuoteAccuracy::of(batches());
        service.critical_path_s = paths.mean(batches(), story);
        let until_proof = batches().filter_map(BatchStory::seal_to_proof);
        service.seal_to_proof_s = Latency::of(until_proof.map(in_seconds));
        for rollup in rollups {
            for batch in batches_of(rollup, story) {
                service.refused += batch.refusals;
                service.accepted += u64::from(batch.accepted.is_some());
                service.late += u64::from(batch.accepted.is_some() && batch.seen_late.is_some());
                let abandoned = batch.seal_to_abandoned();
                let is_excused = abandoned.is_some_and(|taken| taken <= rollup.group.window);
                service.abandoned += u64::from(abandoned.is_some());
                service.counted += u64::from(batch.accepted.is_some() && !is_excused);
                until_abandoned.extend(abandoned.map(in_seconds));
                if let Some(taken) = batch.seal_to_final() {
                    service.finalized += 1;
                    on_time += u64::from(taken <= rollup.group.window);
                    seconds.push(in_seconds(taken));
                }
            }
        }
        let on_time = share(on_time as f64, service.counted);
        let [seal_to_final_s, seal_to_abandoned_s] = [seconds, until_abandoned].map(Latency::of);
        Self { on_time, seal_to_final_s, seal_to_abandoned_s, ..service }
    }

    /// The share on time, with refusals counted as misses.
    pub(super) fn on_time_of_sealed(&self) -> f64 {
        share((self.on_time * self.counted as f64).round(), self.counted + self.refused)
    }
}

pub(super) fn stretch_p99(story: &Story) -> f64 {
    let stretches = story.rollups.values().flat_map(|rollup| {
        batches_of(rollup, story).filter_map(|batch| {
            let path = rollup.critical_path(batch.accepted.as_ref()?.1.batch.sequence);
            Some(batch.seal_to_final()?.div_duration_f64(path))
        })
    });
    Latency::of(stretches).p99
}

/// One attempt at every job of every accepted batch, at speed 1.
pub(super) fn needed_work(story: &Story) -> Duration {
    let of_each_batch = story.rollups.values().flat_map(|rollup| {
        let accepted = batches_of(rollup, story).filter_map(|batch| batch.accepted.as_ref());
        accepted.map(|(_, submitted)| rollup.work_of_batch(submitted.batch.sequence))
    });
    of_each_batch.sum()
}

fn batches_of<'a>(rollup: &Rollup, story: &'a Story) -> impl Iterator<Item = &'a BatchStory> {
    let numbered = |number| BatchId::new(rollup.name, Sequence(number));
    story.batches.range(numbered(0)..=numbered(u64::MAX)).map(|(_, batch)| batch)
}

/// To three decimals.
fn in_seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1000.0
}

/// Of nothing, nothing was missed.
fn share(part: f64, whole: u64) -> f64 {
    if whole == 0 { 1.0 } else { part / whole as f64 }
}
