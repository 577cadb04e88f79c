//! What repair makes of the table's gaps, when the store has some of them and the disk has a bound.

use std::sync::atomic::Ordering::Relaxed;

use coppice_protocol::codec::encode;

use crate::machine::disk::Change;
use crate::storage::history::{Coverage, Excerpt, Key, Link, lineage::Edges};
use crate::storage::{Stopped, Storage};

/// Repair fills the table with one part in so many of the local bound. The rest of a gap is only sealed.
const FILLS_PER_BOUND: u64 = 8;

impl Storage {
    /// Which pages this node has, in its table or in its store.
    pub(in crate::storage) async fn coverage(&self) -> Result<Coverage, Stopped> {
        let mut coverage = self.history.coverage().await?;
        if let Some(cold) = &self.cold {
            cold.catalog().await.0.iter().for_each(|part| coverage.fill(&part.pages));
        }
        Ok(coverage)
    }

    /// The [edges](crate::storage::history::lineage) at which the store's pages end and a gap begins.
    pub(in crate::storage) async fn edges_in_store(&self) -> Result<Edges, Stopped> {
        let Some(cold) = &self.cold else { return Ok(Edges::new()) };
        let (gaps, catalog) = (self.coverage().await?.gaps, cold.catalog().await);
        Ok(gaps.iter().filter_map(|gap| Some((gap.start, catalog.edge_at(gap.start)?))).collect())
    }

    /// What stands for all before this `page`, by the volume that has it.
    pub(in crate::storage) async fn link_in_store(&self, page: u64) -> Option<Link> {
        let volume = self.cold.as_ref()?.volume_at(page).await.ok()??;
        let mut link = if volume.pages.start == page { volume.before } else { volume.last };
        while link.end() > page {
            let range = page..link.end();
            let pages = self.pages_back(&range).await?;
            link = self.pool.run(move || Excerpt::check(&range, link, pages)).await?.before;
        }
        Some(link)
    }

    /// Whether repair may copy pages to the table.
    pub(in crate::storage) fn may_fill(&self) -> bool {
        self.cold.as_ref().is_none_or(|cold| {
            cold.has_looked.load(Relaxed)
                && cold.filled_bytes.load(Relaxed) <= cold.settings.local_bytes / FILLS_PER_BOUND
        })
    }

    /// Copies `excerpt` to the table, unless it and its keepsakes are too much for the bound.
    pub(in crate::storage) async fn fill(&self, excerpt: Excerpt) -> Result<(), Stopped> {
        if let Some((cold, newest)) = self.cold.as_ref().zip(excerpt.pages.first()) {
            let bytes = excerpt.pages.iter().map(|page| self.weigh(page)).sum();
            cold.filled_bytes.fetch_add(bytes, Relaxed);
            if !self.may_fill() {
                return Ok(());
            }
            // The page after these, by which the newest is checked, may have been evicted meanwhile.
            let link = newest.link();
            let edge = Change::Put(Key::Edge(link.end()).encode(), encode(&link));
            self.history.view().await?.change(vec![edge]).await?;
        }
        self.history.fill(excerpt).await
    }

    /// Notes that no gap is left, so that the next one has the whole allowance.
    pub(in crate::storage) fn finish_filling(&self) {
        self.cold.iter().for_each(|cold| cold.filled_bytes.store(0, Relaxed));
    }
}
