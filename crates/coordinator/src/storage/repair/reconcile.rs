//! Making history whole: its gaps, the artifacts that they call for, and a damaged table.

use std::{ops::Range, time::Duration};

use coppice_market::LeaseTime;
use tokio::time::sleep;

use super::Stage;
use crate::storage::{
    Stopped, Storage, Threshold,
    history::{Cold, Excerpt, Link},
    peers::Request,
};

const ROUND: Duration = Duration::from_millis(500);

impl Storage {
    pub(super) async fn reconcile(&self) -> Result<(), Stopped> {
        loop {
            if self.history.is_damaged() {
                self.replace_damaged_history().await?;
            }
            let (skips, stage) = {
                let repair = self.repair.lock();
                (repair.skips, repair.stage)
            };
            if stage == Stage::Reconciling {
                // A volume may close a gap at any time.
                self.check_lineage().await?;
                let has_no_gaps = (self.fill_gaps().await? & self.settle_doubts().await?)
                    && self.check_lineage().await?;
                if !has_no_gaps && self.gauge.is_below(Threshold::History) {
                    sleep(ROUND).await;
                    continue;
                }
                let has_no_backlog = self.take_stock().await? & self.work_off_backlog().await?;
                // This node is about to count as a holder of what it copied.
                let is_synced = self.history.sync().await?;
                let mut repair = self.repair.lock();
                if has_no_gaps && has_no_backlog && is_synced && repair.skips == skips {
                    repair.stage = Stage::Reconciled;
                }
            }
            sleep(ROUND).await;
        }
    }

    /// Copies whatever the peers have of each gap, and says whether none is left.
    async fn fill_gaps(&self) -> Result<bool, Stopped> {
        loop {
            let coverage = self.coverage().await?;
            if coverage.gaps.is_empty() {
                self.finish_filling();
            }
            self.repair.lock().missing_chapters = coverage.missing();
            if self.gauge.is_below(Threshold::History) || !self.may_fill() {
                return Ok(coverage.gaps.is_empty());
            }
            let mut has_progressed = false;
            for gap in coverage.gaps.iter().rev() {
                let link = self.history.view().await?.link_into(gap).await;
                if let Some(link) = link
                    && let Some(excerpt) = self.fetch_excerpt(gap, link).await
                {
                    if excerpt.range.start == gap.start && !self.may_close_gap(&excerpt).await? {
                        return Ok(false);
                    }
                    self.fill(excerpt).await?;
                    has_progressed = true;
                }
            }
            // A damaged table may be dropping what it is given.
            if !has_progressed || self.history.is_damaged() {
                return Ok(coverage.gaps.is_empty());
            }
        }
    }

    /// The end of a `gap`, for which `link` stands, from the first peer that has the true pages, or else from a former volume.
    pub(in crate::storage) async fn fetch_excerpt(
        &self,
        gap: &Range<u64>,
        link: Link,
    ) -> Option<Excerpt> {
        if let Some(nothing) = Excerpt::check(gap, link, Vec::new()) {
            return Some(nothing);
        }
        let request = &Request::Pages(gap.start..link.end());
        let attempt = |peer| async move {
            let (gap, pages) = (gap.clone(), self.peers.ask(peer, request).await?);
            self.pool.run(move || Excerpt::check(&gap, link, pages)).await
        };
        match self.peers.hedge_patiently(attempt).await {
            None => self.cold.as_ref()?.former_excerpt(gap, link).await,
            fetched => fetched,
        }
    }

    /// Most of a damaged table can still be read, so it is given up only if a peer has it all.
    async fn replace_damaged_history(&self) -> Result<(), Stopped> {
        let next = self.history.coverage().await?.next;
        // Time for the peers to apply as much as this node has.
        sleep(ROUND).await;
        if self.peers.ask_any::<()>(&Request::WholeBefore(next)).await.is_some() {
            self.lose_track(LeaseTime::default());
            self.history.start_afresh().await?;
            // The new table does not call for what the store's volumes lack.
            self.cold.iter().for_each(Cold::doubt_inventory);
            self.copy_catalog_to_table().await?;
        }
        Ok(())
    }
}
