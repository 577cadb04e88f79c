//! Taking up the store's catalog, when the disk is empty or old.
//!
//! Two checks stand in for reading every volume. The node's own signature shows that it made these
//! volumes, from pages that it had checked. The chain of pages, followed back from the head in the
//! replicated state, shows that they are the history of this log, and not of one that was rolled back.

use std::time::Duration;

use tokio::time::sleep;

use super::{Cold, Fault, catalog::Catalog};
use crate::storage::Storage;

const CATCH_UP_PAUSE: Duration = Duration::from_millis(50);

impl Storage {
    /// Leaves the table and the store with the same catalog. Nothing else is written before it succeeds.
    pub(super) async fn adopt(&self, cold: &Cold) -> Result<(), Fault> {
        let (own, signed) = (cold.catalog().await, cold.objects.get_catalog().await?);
        let stored = signed.as_ref().map(|signed| cold.verify(signed)).transpose()?;
        if let Some(None) = stored {
            let fault = cold.objects.damaged_catalog();
            tracing::error!(%fault, "the history store's catalog will be replaced");
        }
        if let Some((stored, signed)) = stored.flatten().zip(signed) {
            let objects = |it: &Catalog| Vec::from_iter(it.0.iter().map(|part| part.object));
            if objects(&stored) == objects(&own) {
                return Ok(());
            }
            let mut larger = own;
            if stored.bytes() > larger.bytes() {
                let confirmed = self.confirm(cold, stored.clone()).await?;
                if objects(&confirmed) == objects(&stored) {
                    return Ok(self.install(cold, stored, signed).await?);
                }
                larger = std::cmp::max_by_key(confirmed, larger, Catalog::bytes);
            }
            cold.set_aside(signed).await?;
            return self.publish(cold, larger).await;
        }
        // A node that knows of no volume has nothing to tell the store.
        if own.0.is_empty() { Ok(()) } else { self.publish(cold, own).await }
    }

    /// As much of `catalog` as the replicated state vouches for. A link stands for all before it, so
    /// the first match from the end is enough.
    async fn confirm(&self, cold: &Cold, mut catalog: Catalog) -> Result<Catalog, Fault> {
        let end = catalog.0.last().map_or(0, |part| part.pages.end);
        while !self.has_caught_up() && self.history.coverage().await?.next < end {
            sleep(CATCH_UP_PAUSE).await;
        }
        let coverage = self.history.coverage().await?;
        let mut link = coverage.head;
        while let Some(part) = catalog.0.last().cloned() {
            while link.end() > part.pages.end {
                let excerpt = self.excerpt(&(part.pages.end..link.end()), link).await?;
                link = excerpt.pages.last().ok_or(Fault::NoSource)?.page.previous;
            }
            if link == part.last && part.pages.end <= coverage.next {
                break;
            }
            catalog.0.pop();
            if part.height > 0 {
                catalog.0.extend(cold.members(&part).await?.0);
            }
        }
        Ok(catalog)
    }
}
