//! Reading history back slowly, so that rot is found while other copies are still sound.

use std::time::Duration;

use tokio::time::sleep;

use crate::storage::{Stopped, Storage};

const HISTORY_STEP_BYTES: usize = 256 << 10;
const HISTORY_STEP: Duration = Duration::from_millis(100);
/// A dead sector can hold up the whole disk for seconds at each attempt.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const HISTORY_PAUSE: Duration = Duration::from_secs(600);

impl Storage {
    /// Damage ends the pass. A read that merely fails is tried again, and the node is not whole meanwhile.
    pub(super) async fn scrub_history(&self) -> Result<(), Stopped> {
        loop {
            let mut next = Some(Vec::new());
            while let Some(from) = next.clone() {
                let view = self.history.view().await?;
                let read = view.read(|table| table.scrub(from, HISTORY_STEP_BYTES)).await;
                drop(view);
                let is_unreadable = read.is_err() && !self.history.is_damaged();
                self.repair.lock().is_unreadable = is_unreadable;
                if is_unreadable {
                    sleep(RETRY_PAUSE).await;
                } else {
                    next = read.unwrap_or(None);
                    sleep(HISTORY_STEP).await;
                }
            }
            sleep(HISTORY_PAUSE).await;
        }
    }
}
