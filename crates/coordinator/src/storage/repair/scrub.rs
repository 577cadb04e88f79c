//! Reading data back slowly, so that rot is found while other copies are still sound.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::sleep;

use super::Needs;
use crate::storage::{Stopped, Storage};
use crate::timeouts::{BLOB_SCRUB_PAUSE, HISTORY_SCRUB_PAUSE, HISTORY_SCRUB_STEP};

/// Blobs are read at 4 MB a second at most.
const BYTES_PER_MILLISECOND: u64 = 4_000;
const HISTORY_STEP_BYTES: usize = 256 << 10;

impl Storage {
    /// Most blobs are written, used and done with inside one pause, and are never worth reading.
    pub(super) async fn scrub_blobs(
        &self,
        needs: &impl Fn() -> Option<Needs>,
    ) -> Result<(), Stopped> {
        let blobs =
            |it: Needs| it.placed.iter().map(|placed| placed.blob).chain(it.blobs).collect();
        let needed = || -> BTreeSet<_> { needs().map(blobs).unwrap_or_default() };
        loop {
            let earlier = needed();
            sleep(BLOB_SCRUB_PAUSE).await;
            for blob in &earlier & &needed() {
                // A corrupt blob is forgotten by this, and then the surveys find it missing.
                self.blobs.verify(blob.digest).await;
                sleep(Duration::from_millis(1 + blob.size / BYTES_PER_MILLISECOND)).await;
            }
        }
    }

    /// A failed read marks the history as damaged, and ends the pass.
    pub(super) async fn scrub_history(&self) -> Result<(), Stopped> {
        loop {
            let mut next = Some(Vec::new());
            while let Some(from) = next {
                let view = self.history.view().await?;
                next = view.read(|table| table.scrub(from, HISTORY_STEP_BYTES)).await.flatten();
                drop(view);
                sleep(HISTORY_SCRUB_STEP).await;
            }
            sleep(HISTORY_SCRUB_PAUSE).await;
        }
    }
}
