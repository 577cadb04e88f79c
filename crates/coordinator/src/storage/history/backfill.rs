//! Gives each pointer that release 0.1 wrote its [`Key::Mirror`], in one pass that survives restarts.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::{Key, View};
use crate::machine::disk::Change;
use crate::storage::{Stopped, Storage, Threshold};

/// 200,000 rows a second at most, in writes that hold up the log's own for a few milliseconds.
const ROWS_PER_STEP: usize = 2_000;
const STEP_PAUSE: Duration = Duration::from_millis(10);
/// The wait after a failed read, or while the disk is short.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Storage {
    pub(in crate::storage) async fn backfill_mirrors(&self) -> Result<(), Stopped> {
        loop {
            let has_space = !self.gauge.is_below(Threshold::NewWork);
            let view = self.history.view_without_evictions().await?;
            let pause = match view.next_mirrors().await {
                Some(changes) if changes.is_empty() => return Ok(()),
                Some(changes) if has_space => view.change(changes).await.map(|()| STEP_PAUSE)?,
                _ => RETRY_PAUSE,
            };
            drop(view);
            sleep(pause).await;
        }
    }
}

impl View<'_> {
    /// The next step's mirrors and its progress. There are no changes once the pass has ended.
    async fn next_mirrors(&self) -> Option<Vec<Change>> {
        let all = Key::all_pointers();
        let progress = self.get(Key::Backfilled).await.ok()?;
        let from = progress.map_or(all.start, Vec::from);
        if from >= all.end {
            return Some(Vec::new());
        }
        let pointers =
            self.read(|table| table.scan(from..all.end.clone(), ROWS_PER_STEP)).await.ok()?;
        let next = pointers.get(ROWS_PER_STEP - 1).map_or(all.end, |(key, _)| key.clone());
        let mirrors =
            pointers.iter().map(|(key, _)| Change::Put(Key::mirror_of(key), Bytes::new()));
        Some(mirrors.chain([Change::Put(Key::Backfilled.encode(), next.into())]).collect())
    }
}
