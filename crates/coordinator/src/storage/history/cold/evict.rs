//! Deleting old rows from the table, so that it stays inside the local bound.
//!
//! | share of the bound | is for |
//! |---|---|
//! | a quarter | the newest volumes' rows, which stay |
//! | a quarter | rows that are in no volume yet, and deleted rows that still take space |
//! | a half | a compaction, which writes before it deletes, and an outage of the store |
//!
//! No row goes unless another member has it [outside](super::outside) this node's bucket.

use std::{collections::BTreeSet, mem, sync::atomic::Ordering::Relaxed};

use coppice_protocol::codec::decode;

use super::catalog::{Direction, Part};
use super::{Cold, Fault, volume::Contents};
use crate::storage::Storage;
use crate::storage::history::{Key, page::Page, writer::Eviction};

/// One write of this many deletions holds up the log's own writes for a few milliseconds.
const ROWS_PER_STEP: usize = 2_000;

impl Storage {
    /// Evicts every volume that is old enough. `evicted_bytes` counts them since the last compaction.
    pub(super) async fn evict_old(
        &self,
        cold: &Cold,
        evicted_bytes: &mut u64,
    ) -> Result<bool, Fault> {
        let (mut has_evicted, bound) = (false, cold.settings.local_bytes);
        // A damaged table may be dropping its writes.
        while !self.history.is_damaged()
            && let Some(page) = self.next_to_evict(cold).await?
        {
            let Some(bytes) = self.evict_volume(cold, page).await? else { break };
            (has_evicted, *evicted_bytes) = (true, evicted_bytes.saturating_add(bytes));
        }
        if cold.table_bytes.load(Relaxed) > bound / 2 && *evicted_bytes >= bound / 16 {
            let compacted = self.history.table.compact().await;
            compacted.map_err(|error| Fault::Compaction(error.to_string()))?;
            *evicted_bytes = 0;
        }
        Ok(has_evicted)
    }

    /// The oldest page that is both in the table and in a volume which is not among the newest.
    async fn next_to_evict(&self, cold: &Cold) -> Result<Option<u64>, Fault> {
        let (coverage, catalog) = (self.history.coverage().await?, cold.catalog().await);
        let mut room = cold.settings.local_bytes / 4;
        let overflows =
            move |part: &Part| room.checked_sub(part.bytes).map(|it| room = it).is_none();
        let Some(newest) =
            cold.walk(catalog.clone(), Direction::Backwards, overflows).next().await?
        else {
            return Ok(None);
        };
        let oldest = catalog.0.iter().find_map(|part| coverage.first_in(&part.pages));
        Ok(oldest.filter(|page| *page < newest.pages.end))
    }

    /// Evicts the volume with this `page`, and gives its length, unless it had to be mended or must stay.
    pub(super) async fn evict_volume(&self, cold: &Cold, page: u64) -> Result<Option<u64>, Fault> {
        let Some(volume) = cold.volume_at(page).await? else { return Ok(None) };
        let _turn = cold.evicting.lock().await;
        if !self.outlive_bucket(cold, volume.pages.clone()).await {
            return Ok(None);
        }
        let Some((volume, bytes)) = self.read_back_or_mend(cold, page).await? else {
            return Ok(None);
        };
        let checked = volume.clone();
        let found = self.pool.run(move || Contents::of(&checked, &bytes)).await;
        self.evict(&volume, found.ok_or(Fault::UnknownFormat)?).await?;
        Ok(Some(volume.bytes))
    }

    /// Deletes the rows of what has just been read back from `volume`, and of nothing else.
    async fn evict(&self, volume: &Part, found: Contents) -> Result<(), Fault> {
        let step_from = |start, before| Eviction {
            pages: start..volume.pages.end,
            before,
            keys: Vec::new(),
            artifacts: BTreeSet::new(),
        };
        let stored = found.artifacts.iter().filter(|(_, bytes)| bytes.is_some());
        let stored = BTreeSet::from_iter(stored.map(|(artifact, _)| *artifact));
        let mut step = step_from(volume.pages.start, volume.before);
        for (number, row) in found.pages {
            let page: Page = decode(&row).ok_or(Fault::UnknownFormat)?;
            if step.keys.len() + 4 * step.artifacts.len() >= ROWS_PER_STEP {
                step.pages.end = number;
                self.history
                    .evict(mem::replace(&mut step, step_from(number, page.previous)))
                    .await?;
            }
            step.keys.extend(page.callers(number).chain([Key::Page(number)]));
            for (topic, (position, _)) in page.pointers(number) {
                step.keys.extend([Key::Pointer(topic, position), Key::Mirror(topic, position)]);
            }
            step.artifacts.extend(page.artifacts().intersection(&stored));
        }
        if volume.last != volume.before {
            step.keys.push(Key::Edge(volume.last.end()));
        }
        Ok(self.history.evict(step).await?)
    }
}
