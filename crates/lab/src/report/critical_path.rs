//! Where batches spent their time, along their critical paths.
//!
//! Provers time their own proving and downloads. No client sees inside an upload, so its transfer is taken to
//! be the scenario's two hops, and its check the scenario's `check`. The rest of an upload counts as consensus.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::Span;
use coppice_proof::{BatchId, JobSpan, Position, Tree};
use coppice_protocol::{StepTimes, TimeSplit};
use serde::Serialize;

use crate::history::story::{BatchStory, JobStory, Story};

/// The mean of each part of [`TimeSplit`] over some final batches, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "`TimeSplit` explains each field")]
pub struct CriticalPath {
    pub proving: f64,
    pub transfer: f64,
    pub checks: f64,
    pub consensus: f64,
    pub waiting: f64,
}

type Wins = BTreeMap<Position, (JobSpan, StepTimes)>;

#[derive(Default)]
pub(super) struct CriticalPaths {
    /// The wins that have settled, by their tops, of each batch whose path is not yet known.
    wins: BTreeMap<BatchId, Wins>,
    paths: BTreeMap<BatchId, Vec<StepTimes>>,
}

impl CriticalPaths {
    pub(super) fn review(&mut self, job: &JobStory, story: &Story) -> Option<()> {
        let (_, submitted) = story.batches.get(&job.id.batch)?.accepted.as_ref()?;
        let (accepted, winner) = job.first_win().filter(|_| !job.reopened)?;
        let (scenario, proving) = (&story.run.scenario, job.winning_proving()?);
        let received = proving.end + scenario.network.longest_route().rtt;
        let since_seal = |moment: Duration| Span::from(moment.saturating_sub(submitted.sealed));
        let times = StepTimes {
            offered: since_seal(winner.offered.map_or(proving.start, |at| at.min(proving.start))),
            started: since_seal(proving.start),
            proved: since_seal(proving.end),
            received: since_seal(received),
            checked: since_seal(received + scenario.work.check),
            accepted: since_seal(accepted),
        };
        let (batch, tree) = (job.id.batch, submitted.answer.as_ref().ok()?.tree);
        // A lease that won under a winning span may settle after the path is known.
        (!self.paths.contains_key(&batch)).then_some(())?;
        let wins = self.wins.entry(batch).or_default();
        wins.insert(job.id.position, (winner.span(), times));
        self.paths.insert(batch, path(tree, wins)?);
        self.wins.remove(&batch);
        Some(())
    }

    /// Nothing unless one of the `batches` is final, and was proved by the run's own provers.
    pub(super) fn mean<'a>(
        &self,
        batches: impl Iterator<Item = &'a BatchStory>,
        story: &Story,
    ) -> Option<CriticalPath> {
        let splits = Vec::from_iter(batches.filter_map(|batch| self.split(batch, story)));
        let mean = |part: fn(&TimeSplit) -> Span| {
            let total: u64 = splits.iter().map(|split| part(split).0).sum();
            Some(total.checked_div(splits.len() as u64)? as f64 / 1000.0)
        };
        Some(CriticalPath {
            proving: mean(|it| it.proving)?,
            transfer: mean(|it| it.transfer)?,
            checks: mean(|it| it.checks)?,
            consensus: mean(|it| it.consensus)?,
            waiting: mean(|it| it.waiting)?,
        })
    }

    fn split(&self, batch: &BatchStory, story: &Story) -> Option<TimeSplit> {
        let (answered, submitted) = batch.accepted.as_ref()?;
        let since_seal = |moment: Duration| Span::from(moment.saturating_sub(submitted.sealed));
        let received = since_seal(submitted.sent + story.run.scenario.network.longest_route().rtt);
        let accepted = since_seal(batch.seen_admitted.map_or(*answered, |it| it.min(*answered)));
        let submission =
            StepTimes::of_submission(since_seal(submitted.sent), received, received, accepted);
        let path = self.paths.get(&submitted.batch)?.iter().copied().chain([submission]);
        Some(TimeSplit::along(path, batch.seal_to_final()?.into()))
    }
}

/// From the root's lease down, always by the input that was accepted last. Nothing while one is unknown.
fn path(tree: Tree, wins: &Wins) -> Option<Vec<StepTimes>> {
    let (mut path, mut next) = (Vec::new(), Some(wins.get(&tree.root())?));
    while let Some(&(span, times)) = next {
        path.push(times);
        let inputs = span.row(tree).filter_map(|job| tree.children(job)).flatten();
        let inputs: Option<Vec<_>> = inputs.map(|input| wins.get(&input)).collect();
        next = inputs?.into_iter().max_by_key(|(_, times)| times.accepted);
    }
    Some(path)
}
