//! What repair makes of the table's gaps, when the store has some of them and the disk has a bound.

use std::sync::atomic::Ordering::Relaxed;

use coppice_protocol::codec::encode;

use crate::machine::disk::Change;
use crate::storage::history::{Coverage, Excerpt, Key, Link, lineage::Edges};
use crate::storage::lookup::{Lookup, Unknown};
use crate::storage::{Stopped, Storage};

/// Repair fills the table with one part in so many of the local bound. The rest of a gap is only packed.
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

    /// The last link of the store's volume that has this `page`, if one has.
    pub(in crate::storage) async fn link_in_store(&self, page: u64) -> Lookup<Link> {
        let Some(cold) = &self.cold else { return Ok(None) };
        Ok(cold.volume_at(page).await.or(Err(Unknown))?.map(|volume| volume.last))
    }

    /// Whether repair may copy pages to the table.
    pub(in crate::storage) fn may_fill(&self) -> bool {
        self.cold.as_ref().is_none_or(|cold| {
            cold.has_looked.load(Relaxed)
                && cold.filled_bytes.load(Relaxed) <= cold.settings.local_bytes / FILLS_PER_BOUND
        })
    }

    /// Copies `excerpt` to the table, unless it and its artifacts are too much for the bound.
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
