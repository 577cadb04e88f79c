//! Taking up the store's catalog, when the disk is empty or old.
//!
//! Two checks stand in for reading every volume. The node's own signature shows that it made these
//! volumes, from pages that it had checked. The chain of pages, followed back from the head in the
//! replicated state, shows that they are the history of this log, and not of one that was rolled back.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use tokio::time::sleep;

use super::{
    Cold, Fault,
    catalog::{Catalog, Part},
    objects::Root,
};
use crate::storage::{Storage, peers::Request};

const CATCH_UP_PAUSE: Duration = Duration::from_millis(50);
/// Between two reads that must agree, before a catalog counts as altered.
const REREAD_PAUSE: Duration = Duration::from_secs(1);
/// How long a node that lacks nothing goes on trying to read the store's catalog, which is nearly
/// always the same as its own.
const SHORT_PATIENCE: Duration = Duration::from_secs(15);
/// The same for any other node, which would have to store all that it lacks again.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(300);

impl Storage {
    /// Leaves the table and the store with the same catalog. Nothing else is written before it first succeeds.
    pub(super) async fn adopt(&self, cold: &Cold, is_disowned: bool) -> Result<(), Fault> {
        let own = cold.catalog().await;
        let signed = match cold.objects.get_root(Root::Catalog).await {
            Err(Fault::Unreadable(name)) if self.may_replace_unread(cold, &name).await? => {
                tracing::error!(name, "the history store's unreadable catalog will be replaced");
                return self.publish(cold, own).await;
            }
            signed => signed?,
        };
        let Some(signed) = signed else {
            // A node that knows of no volume has nothing to tell the store.
            return if own.0.is_empty() { Ok(()) } else { self.replace_damaged(cold, None).await };
        };
        let Some(stored) = cold.verify(Root::Catalog, &signed)? else {
            return self.replace_damaged(cold, Some(signed)).await;
        };
        let objects = |it: &Catalog| Vec::from_iter(it.0.iter().map(|part| part.object));
        if objects(&stored) == objects(&own) {
            return Ok(());
        }
        cold.doubt_inventory();
        let mut larger = own;
        if stored.bytes() > larger.bytes() {
            let confirmed = self.confirm(cold, stored.clone(), is_disowned).await?;
            let may_lack = |part: &Part| {
                !confirmed.lacking(&part.pages).is_empty()
                    || confirmed
                        .0
                        .iter()
                        .any(|it| it.overlaps(&part.pages) && it.may_have_omissions())
            };
            let left_out = Vec::from_iter(larger.0.iter().filter(|it| may_lack(it)).cloned());
            if !left_out.is_empty() {
                cold.remember(Catalog(left_out)).await?;
            }
            if objects(&confirmed) == objects(&stored) {
                return Ok(self.install(cold, stored, signed).await?);
            }
            larger = std::cmp::max_by_key(confirmed, larger, Catalog::bytes);
        }
        self.publish(cold, larger).await
    }

    /// Publishes the node's own catalog over what was `found`, if a second read finds the same.
    async fn replace_damaged(&self, cold: &Cold, found: Option<Bytes>) -> Result<(), Fault> {
        let fault = cold.objects.damaged_root(Root::Catalog);
        sleep(REREAD_PAUSE).await;
        if cold.objects.get_root(Root::Catalog).await? != found {
            return Err(fault);
        }
        tracing::error!(%fault, "the history store's catalog will be replaced");
        cold.doubt_inventory();
        self.publish(cold, cold.catalog().await).await
    }

    /// Whether the catalog may be overwritten unread. It may be the only way to history that this
    /// node's disk has forgotten, so there must be another copy of all that it could name.
    async fn may_replace_unread(&self, cold: &Cold, name: &str) -> Result<bool, Fault> {
        if cold.is_adopted.load(Relaxed) {
            return Ok(true);
        }
        let (failed_for, coverage) = (cold.unreadable_for(name), self.coverage().await?);
        let lacks_nothing = coverage.gaps.is_empty();
        let is_likely_own = lacks_nothing && !cold.catalog().await.0.is_empty();
        let request = Request::WholeBefore(coverage.next);
        Ok(failed_for >= if is_likely_own { SHORT_PATIENCE } else { LONG_PATIENCE }
            && self.has_caught_up()
            && (lacks_nothing || self.peers.ask_any::<()>(&request).await.is_some()))
    }

    /// As much of `catalog` as the replicated state vouches for. A link stands for all before it, so
    /// the first match from the end is enough, unless history `is_disowned`: a gap may then part true volumes from false ones.
    async fn confirm(
        &self,
        cold: &Cold,
        mut catalog: Catalog,
        is_disowned: bool,
    ) -> Result<Catalog, Fault> {
        let end = catalog.0.last().map_or(0, |part| part.pages.end);
        while !self.has_caught_up() && self.history.coverage().await?.next < end {
            sleep(CATCH_UP_PAUSE).await;
        }
        let coverage = self.history.coverage().await?;
        let (mut link, mut later) = (coverage.head, Vec::new());
        while let Some(part) = catalog.0.last().cloned() {
            while link.end() > part.pages.end {
                let excerpt = self
                    .excerpt(&(part.pages.end..link.end()), link)
                    .await?
                    .ok_or(Fault::NoSource)?;
                link = excerpt.before;
            }
            let is_true = link == part.last && part.pages.end <= coverage.next;
            if is_true && !is_disowned {
                break;
            }
            catalog.0.pop();
            if is_true {
                link = part.before;
                later.push(part);
            } else if part.height > 0 {
                catalog.0.extend(cold.members(&part).await?.0);
            }
        }
        catalog.0.extend(later.into_iter().rev());
        Ok(catalog)
    }
}
