//! Finds the artifacts that release 0.2 left only in a history store, in one pass that survives restarts.
//!
//! That release let a copy in the store stand for one in the table, and so kept pages whose artifacts
//! were neither there nor pending. The pass makes those pending again, and gives each page with a
//! forgery its [`Key::Caller`].

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_protocol::codec::{decode, encode};

use super::{Key, View, page::Page};
use crate::machine::disk::Change;
use crate::storage::{Stopped, Storage, Threshold, lookup::Unknown};

/// A step holds up evictions, and has this many pages in memory: 8 MB, if none is unusually long.
const PAGES_PER_STEP: usize = 256;
const END: u64 = u64::MAX;

impl Storage {
    /// Whether the pass has ended, so that the pending rows name all the artifacts that the table lacks.
    pub(super) async fn has_taken_stock(&self) -> Result<bool, Unknown> {
        Ok(self.history.view().await?.stocktaking_resumes_at(self.cold.is_some()).await? == END)
    }

    /// Carries on with the pass, and says whether it has ended.
    pub(in crate::storage) async fn take_stock(&self) -> Result<bool, Stopped> {
        loop {
            let view = self.history.view_without_evictions().await?;
            let from = match view.stocktaking_resumes_at(self.cold.is_some()).await {
                Ok(END) => return Ok(true),
                // A node that is not in service may yet hand its table to the earlier release.
                Ok(from) if self.has_caught_up() && !self.gauge.is_below(Threshold::History) => {
                    from
                }
                Ok(_) | Err(Unknown) => return Ok(false),
            };
            match view.take_stock(from).await {
                // A damaged table may be dropping its writes.
                Ok(changes) if !self.history.is_damaged() => view.change(changes).await?,
                _ => return Ok(false),
            }
        }
    }
}

impl View<'_> {
    /// A table that has never had a store needs no pass, until it is given one.
    async fn stocktaking_resumes_at(&self, has_store: bool) -> Result<u64, Unknown> {
        Ok(match self.get(Key::Stocktaking).await? {
            Some(row) => decode(&row).unwrap_or(0),
            None if has_store || self.get(Key::Catalog).await?.is_some() => 0,
            None => END,
        })
    }

    /// What the next few pages lack, and the pass's progress.
    async fn take_stock(&self, from: u64) -> Result<Vec<Change>, Unknown> {
        let keys = Key::Page(from).encode()..Key::Page(END).encode();
        let rows = self.read(|table| table.scan(keys, PAGES_PER_STEP)).await?;
        let (mut changes, mut artifacts, mut next) = (Vec::new(), BTreeSet::new(), END);
        let mark = |key: Key| Change::Put(key.encode(), Bytes::new());
        for (key, row) in rows {
            let Some((Key::Page(number), page)) = decode(&key).zip(decode::<Page>(&row)) else {
                return self.damaged("a page does not decode").ok_or(Unknown);
            };
            changes.extend(page.callers(number).map(mark));
            artifacts.extend(page.artifacts());
            next = number + 1;
        }
        for artifact in artifacts {
            if self.kept(artifact).await?.is_none() {
                changes.push(Change::Delete(Key::Held(artifact).encode()));
                if self.get(Key::Pending(artifact)).await?.is_none() {
                    changes.push(mark(Key::Pending(artifact)));
                }
            }
        }
        changes.push(Change::Put(Key::Stocktaking.encode(), encode(&next)));
        Ok(changes)
    }
}
