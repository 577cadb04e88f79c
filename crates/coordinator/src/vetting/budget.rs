//! The memory for proofs that are on their way to the disk, or from it, and so have no place in a room.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// It holds two proofs of the greatest length that any rules allow.
const BUDGET_BYTES: usize = 256 << 20;

pub(crate) struct Budget(Arc<Semaphore>);

impl Default for Budget {
    fn default() -> Budget {
        Budget(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl Budget {
    /// Takes so many `bytes` until the result is dropped, if they are free.
    pub(super) fn try_take(&self, bytes: u64) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// The same, once they are free.
    pub(super) async fn take(&self, bytes: u64) -> Option<OwnedSemaphorePermit> {
        self.0.clone().acquire_many_owned(bytes.try_into().ok()?).await.ok()
    }
}
