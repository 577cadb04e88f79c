//! What all uploads of one client share: how many bytes may be on their way, and whose turn it is.
//!
//! A rollup's batches become final in order. So on a full line, a batch's witnesses are sent only
//! while no earlier batch of that rollup has any left to send. Other rollups never wait.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;

use coppice_proof::BatchId;
use tokio::sync::watch;

/// The state of a client's uploads.
#[derive(Debug, Default)]
pub(crate) struct UploadLine {
    /// How many bytes one batch may have on their way.
    pub(crate) window: AtomicU64,
    /// The batches that have witnesses left to send.
    queue: watch::Sender<BTreeSet<BatchId>>,
}

/// A batch's place in the queue. Dropping it lets the next batch send.
pub(crate) struct Place<'a> {
    line: &'a UploadLine,
    batch: BatchId,
}

impl UploadLine {
    pub(crate) fn join(&self, batch: BatchId) -> Place<'_> {
        self.queue.send_modify(|queue| _ = queue.insert(batch));
        Place { line: self, batch }
    }
}

impl Place<'_> {
    pub(crate) fn has_turn(&self) -> bool {
        self.is_first_in(&self.line.queue.borrow())
    }

    pub(crate) async fn wait_for_turn(&self) {
        _ = self.line.queue.subscribe().wait_for(|queue| self.is_first_in(queue)).await;
    }

    fn is_first_in(&self, queue: &BTreeSet<BatchId>) -> bool {
        let previous = queue.range(..self.batch).next_back();
        previous.is_none_or(|previous| previous.rollup != self.batch.rollup)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.queue.send_modify(|queue| _ = queue.remove(&self.batch));
    }
}
