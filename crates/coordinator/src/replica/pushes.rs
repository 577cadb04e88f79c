//! The inputs that wait to be pushed to a machine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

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

/// Where the inputs of one job are, and its lease's notice if that has had no offer.
pub(crate) struct Push {
    pub(crate) job: JobId,
    pub(crate) inputs: Inputs,
    pub(crate) notice: Option<Box<Assignment>>,
    pub(crate) row: Arc<Row>,
}

/// What the pushes of one lease share. A worker asks for them in turn, and only the first waits for the peers.
pub(crate) struct Row {
    /// The blobs of all its jobs that only a majority holds.
    pub(crate) blobs: Vec<Blob>,
    /// The workers that have each.
    pub(crate) sources: OnceCell<Vec<Vec<Source>>>,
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
    /// taking them. Each job's carry the `notice`, since they may come in any order.
    pub(super) fn add(&self, row: &[(JobId, Inputs)], notice: Option<&Assignment>) -> bool {
        let mut waiting = self.waiting.lock();
        let is_taken = row.iter().all(|(_, inputs)| size_of(inputs) <= MAX_PUSHED_BYTES)
            && waiting.len() + row.len() <= MAX_QUEUED
            && waiting.front().is_none_or(|(since, _)| since.elapsed() < SHELF_LIFE);
        if is_taken {
            let blobs = row.iter().flat_map(|(_, inputs)| long_blobs(inputs)).collect();
            let shared = Arc::new(Row { blobs, sources: OnceCell::new() });
            for (job, inputs) in row.iter().cloned() {
                let notice = notice.cloned().map(Box::new);
                waiting
                    .push_back((Instant::now(), Push { job, inputs, notice, row: shared.clone() }));
            }
            self.count.add_permits(row.len());
        }
        is_taken
    }

    /// Waits for the next. It is safe to cancel.
    pub(crate) async fn next(&self) -> Result<Push, ApiError> {
        loop {
            let permit = self.count.acquire().await;
            permit.map_err(|_| ApiError::unavailable("the work stream has ended"))?.forget();
            let (since, push) = self.waiting.lock().pop_front().expect("each permit has an item");
            if since.elapsed() < SHELF_LIFE {
                return Ok(push);
            }
        }
    }

    pub(super) fn close(&self) {
        self.count.close();
    }
}
