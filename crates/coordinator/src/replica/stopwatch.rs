//! Times each batch's critical path by this node's own wall clock. Nothing depends on the result.
//!
//! A node sees offers, claims and wins as it applies them, and the checks that it does itself. Two moments
//! are inferred. A prover started one way through the log before its claim was applied. And a proof that
//! only other nodes checked took as long as the last one of its batch that was checked here.

use std::collections::{BTreeMap, VecDeque};

use coppice_market::{
    BatchChange, Event, LeaseId, LeaseOutcome, LeaseRecord, RollupEvent, Span, Timestamp,
};
use coppice_proof::{BatchId, Position, RollupName, Tree};
use coppice_protocol::log::Request;
use coppice_protocol::{StepTimes, TimeSplit};

/// About two megabytes.
const SPLITS_KEPT: usize = 10_000;

/// Each entry of the first three maps belongs to a rollup, a lease or a batch of the market's.
#[derive(Default)]
pub(crate) struct Stopwatch {
    submissions: BTreeMap<RollupName, (BatchId, Check)>,
    leases: BTreeMap<LeaseId, LeaseMoments>,
    batches: BTreeMap<BatchId, OpenBatch>,
    splits: BTreeMap<BatchId, TimeSplit>,
    oldest_first: VecDeque<BatchId>,
}

/// When this node had some bytes, and when it had its verdict.
#[derive(Clone, Copy)]
struct Check {
    began: Timestamp,
    ended: Timestamp,
}

struct LeaseMoments {
    offered: Timestamp,
    claimed: Option<Timestamp>,
    check: Option<Check>,
}

struct OpenBatch {
    sealed_at: Timestamp,
    tree: Tree,
    submission: StepTimes,
    /// The last step that this node checked.
    last_checked: StepTimes,
    /// The critical path, from its leaf up, of each proved job whose parent is not proved. A span is one step.
    paths: BTreeMap<Position, Vec<StepTimes>>,
}

impl Stopwatch {
    pub(crate) fn split(&self, batch: BatchId) -> Option<TimeSplit> {
        self.splits.get(&batch).copied()
    }

    /// Call it when this node misses events, or sees them late.
    pub(crate) fn forget_open_work(&mut self) {
        (self.leases, self.batches) = Default::default();
    }

    /// Notes a check of a request that the market awaits.
    pub(crate) fn note_check(&mut self, request: &Request, began: Timestamp, ended: Timestamp) {
        let check = Check { began, ended };
        if let Request::Submit(signed) = request {
            self.submissions.insert(signed.request.batch.rollup, (signed.request.batch, check));
        } else if let Request::Deliver(signed) = request
            && let Some(lease) = self.leases.get_mut(&signed.request.lease)
        {
            lease.check.get_or_insert(check);
        }
    }

    pub(crate) fn note_events(&mut self, events: &[Event], now: Timestamp) {
        for event in events {
            match event {
                Event::Offered(offer) => {
                    let moments = LeaseMoments { offered: now, claimed: None, check: None };
                    self.leases.entry(offer.lease).or_insert(moments);
                }
                Event::Claimed { lease, .. } => {
                    self.leases.entry(*lease).and_modify(|it| it.claimed = Some(now));
                }
                Event::Ended(record) => _ = self.note_ending(record, now),
                Event::Rollup(event) => _ = self.note_batch(event, now),
                _ => {}
            }
        }
    }

    fn note_ending(&mut self, record: &LeaseRecord, now: Timestamp) -> Option<()> {
        let LeaseMoments { offered, claimed, check } = self.leases.remove(&record.lease)?;
        let LeaseOutcome::Won { .. } = record.outcome else { return None };
        let (batch, position) =
            (self.batches.get_mut(&record.lease.job.batch)?, record.lease.job.position);
        let (sealed_at, last) = (batch.sealed_at, batch.last_checked);
        let (offered, accepted) = (offered - sealed_at, now - sealed_at);
        let (received, checked) = match check {
            Some(check) => (check.began - sealed_at, check.ended - sealed_at),
            None => (
                accepted - (last.accepted - last.received),
                accepted - (last.accepted - last.checked),
            ),
        };
        let (received, checked) = (received.max(offered), checked.max(offered));
        // A claim that came with its delivery says nothing of when the prover started.
        let started = claimed
            .filter(|it| *it - sealed_at < checked)
            .map_or(offered, |it| (it - sealed_at - (accepted - checked)).max(offered));
        let step = StepTimes { offered, started, proved: received, received, checked, accepted };
        if check.is_some() {
            batch.last_checked = step;
        }
        let (span, tree) = (record.job_span(), batch.tree);
        // What a rival has won inside a span did not hold the span up.
        span.jobs(tree).for_each(|job| _ = batch.paths.remove(&job));
        let children = span.row(tree).filter_map(|job| tree.children(job)).flatten();
        let paths = children.filter_map(|child| batch.paths.remove(&child));
        let mut path =
            paths.max_by_key(|path| path.last().map(|it| it.accepted)).unwrap_or_default();
        path.push(step);
        batch.paths.insert(position, path);
        Some(())
    }

    fn note_batch(&mut self, event: &RollupEvent, now: Timestamp) -> Option<()> {
        let (id, tree, sealed_at) =
            (event.batch.admission.batch, event.batch.admission.tree, event.batch.sealed_at);
        match event.change {
            BatchChange::Admitted => {
                let own = self.submissions.remove(&id.rollup).filter(|(batch, _)| *batch == id);
                let Check { began, ended } =
                    own.map_or(Check { began: now, ended: now }, |it| it.1);
                let [began, ended, now] = [began, ended, now].map(|moment| moment - sealed_at);
                let submission = StepTimes::of_submission(Span::ZERO, began, ended, now);
                let (last_checked, paths) = (submission, BTreeMap::new());
                self.batches
                    .insert(id, OpenBatch { sealed_at, tree, submission, last_checked, paths });
            }
            BatchChange::Abandoned => _ = self.batches.remove(&id),
            BatchChange::Final => {
                let OpenBatch { submission, mut paths, .. } = self.batches.remove(&id)?;
                let path = paths.remove(&tree.root())?.into_iter().rev().chain([submission]);
                self.splits.insert(id, TimeSplit::along(path, now - sealed_at));
                self.oldest_first.push_back(id);
                if self.oldest_first.len() > SPLITS_KEPT {
                    self.splits.remove(&self.oldest_first.pop_front()?);
                }
            }
            _ => {}
        }
        Some(())
    }
}
