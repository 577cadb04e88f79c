//! The inputs that wait to be pushed to a machine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coppice_admission::Hold;
use coppice_market::{Assignment, Blob, Inputs, LeafPlan, is_long};
use coppice_proof::JobId;
use coppice_protocol::{ApiError, MAX_PUSHED_BYTES};
use coppice_worker::Source;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;

/// After this long the prover has fetched the inputs itself.
const SHELF_LIFE: Duration = Duration::from_secs(2);
/// The most jobs in one machine's queue. The inputs of any more are fetched.
const MAX_QUEUED: usize = 1_024;

/// Where the inputs of one job are.
pub(crate) struct Push {
    pub(crate) job: JobId,
    pub(crate) inputs: Inputs,
    pub(crate) row: Arc<Row>,
}

/// What the pushes of one lease share. A worker asks for them in turn, and only the first waits for the peers.
pub(crate) struct Row {
    /// The lease's notice, if it has had no offer. Each job's inputs bring it, since they may come in any order.
    pub(crate) notice: Option<Box<Assignment>>,
    /// The blobs of all its jobs that only a majority holds.
    pub(crate) blobs: Vec<Blob>,
    /// The workers that have each.
    pub(crate) sources: OnceCell<Vec<Vec<Source>>>,
    _hold: Option<Hold>,
}

impl Row {
    /// With no notice, and at nobody's charge.
    pub(crate) fn of(blobs: Vec<Blob>) -> Row {
        Row { notice: None, blobs, sources: OnceCell::new(), _hold: None }
    }
}

/// Those of the inputs that only a majority holds.
pub(crate) fn long_blobs(inputs: &Inputs) -> Vec<Blob> {
    let blobs = match inputs {
        Inputs::Leaf { plan, .. } => [plan.and_then(|plan| plan.witness), None],
        Inputs::Merge(children) => children.each_ref().map(|child| Some(child.blob)),
    };
    blobs.into_iter().flatten().filter(|blob| is_long(*blob)).collect()
}

/// How many bytes a job's prover has to fetch.
pub(crate) fn size_of(inputs: &Inputs) -> u64 {
    match inputs {
        Inputs::Leaf { range, plan, .. } => {
            range.len() as u64 + plan.map_or(0, LeafPlan::witness_bytes)
        }
        Inputs::Merge(children) => children.iter().map(|child| child.blob.size).sum(),
    }
}

/// What waits for one work stream's machine.
pub(crate) struct PushQueue {
    waiting: Mutex<VecDeque<(Instant, Push)>>,
    /// Has a permit for each that waits, and is closed with the work stream.
    count: Semaphore,
}

impl Default for PushQueue {
    fn default() -> PushQueue {
        PushQueue { waiting: Mutex::default(), count: Semaphore::new(0) }
    }
}

impl PushQueue {
    /// Says whether the inputs of a lease's `row` will be pushed. They are not if the machine has stopped
    /// taking them. The `hold` lasts until the last of them has been taken.
    pub(super) fn add(
        &self,
        row: &[(JobId, Inputs)],
        notice: Option<&Assignment>,
        hold: Option<Hold>,
    ) -> bool {
        let mut waiting = self.waiting.lock();
        let is_taken = row.iter().all(|(_, inputs)| size_of(inputs) <= MAX_PUSHED_BYTES)
            && waiting.len() + row.len() <= MAX_QUEUED
            && waiting.front().is_none_or(|(since, _)| since.elapsed() < SHELF_LIFE);
        if is_taken {
            let blobs = row.iter().flat_map(|(_, inputs)| long_blobs(inputs)).collect();
            let notice = notice.cloned().map(Box::new);
            let shared = Arc::new(Row { notice, _hold: hold, ..Row::of(blobs) });
            let push = |(job, inputs)| (Instant::now(), Push { job, inputs, row: shared.clone() });
            waiting.extend(row.iter().cloned().map(push));
            self.count.add_permits(row.len());
        }
        is_taken
    }

    /// Waits for the next. It is safe to cancel.
    pub(crate) async fn next(&self) -> Result<Push, ApiError> {
        loop {
            let ended = || ApiError::unavailable("the work stream has ended");
            self.count.acquire().await.map_err(|_| ended())?.forget();
            let (since, push) = self.waiting.lock().pop_front().ok_or_else(ended)?;
            if since.elapsed() < SHELF_LIFE {
                return Ok(push);
            }
        }
    }

    /// A reader may keep the queue, but not what was in it.
    pub(super) fn close(&self) {
        self.count.close();
        *self.waiting.lock() = VecDeque::new();
    }
}
