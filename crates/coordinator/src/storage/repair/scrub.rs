//! Reading data back slowly, so that rot is found while other copies are still sound.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::sleep;

use super::Needs;
use crate::storage::{Stopped, Storage};

/// Blobs are read at 4 MB a second at most.
const BYTES_PER_MILLISECOND: u64 = 4_000;
const BLOB_PAUSE: Duration = Duration::from_secs(30);
const HISTORY_STEP_BYTES: usize = 256 << 10;
const HISTORY_STEP: Duration = Duration::from_millis(100);
/// A dead sector can hold up the whole disk for seconds at each attempt.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const HISTORY_PAUSE: Duration = Duration::from_secs(600);

impl Storage {
    /// Most blobs are written, used and done with inside one pause, and are never worth reading.
    pub(super) async fn scrub_blobs(
        &self,
        needs: &impl Fn() -> Option<Needs>,
    ) -> Result<(), Stopped> {
        let needed = || needs().map(|needs| BTreeSet::from_iter(needs.blobs)).unwrap_or_default();
        loop {
            let earlier = needed();
            sleep(BLOB_PAUSE).await;
            for blob in &earlier & &needed() {
                // A corrupt blob is forgotten by this, and then the surveys find it missing.
                self.blobs.verify(blob.digest).await;
                sleep(Duration::from_millis(1 + blob.size / BYTES_PER_MILLISECOND)).await;
            }
        }
    }

    /// Damage ends the pass. A read that merely fails is tried again, and the node is not whole meanwhile.
    pub(super) async fn scrub_history(&self) -> Result<(), Stopped> {
        loop {
            let mut next = Some(Vec::new());
            while let Some(from) = next.clone() {
                let view = self.history.view().await?;
                let read = view.read(|table| table.scrub(from, HISTORY_STEP_BYTES)).await;
                drop(view);
                let is_unreadable = read.is_none() && !self.history.is_damaged();
                self.repair.lock().is_unreadable = is_unreadable;
                if is_unreadable {
                    sleep(RETRY_PAUSE).await;
                } else {
                    next = read.flatten();
                    sleep(HISTORY_STEP).await;
                }
            }
            sleep(HISTORY_PAUSE).await;
        }
    }
}
