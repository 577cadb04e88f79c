//! Whether a head that a client has seen is on this node's [chain](super::chain).

use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use coppice_protocol::history_header::Head;
use lru::LruCache;
use tokio::time::timeout;

use super::{Key, Link, page::PAGES_PER_CHAPTER};
use crate::storage::Storage;
use crate::storage::lookup::{Lookup, Unknown};

/// Enough for the head of each connected client, which names the same one in call after call.
const CACHED_HEADS: NonZeroUsize = NonZeroUsize::new(1 << 14).expect("it is not zero");
/// A client's call waits no longer for the history store, which it may not need otherwise.
const STORE_PATIENCE: Duration = Duration::from_millis(400);

/// Heads that are on the chain: the latest, and those that were lately asked for.
pub(super) struct KnownHeads(LruCache<Head, ()>);

impl Default for KnownHeads {
    fn default() -> Self {
        Self(LruCache::sparse(CACHED_HEADS))
    }
}

impl KnownHeads {
    pub(super) fn add(&mut self, link: Link) {
        if let Some(head) = link.head() {
            self.0.put(head, ());
        }
    }

    /// For a `link` that may be on another chain.
    pub(super) fn restart_at(&mut self, link: Link) {
        self.0.clear();
        self.add(link);
    }
}

/// The index of the log entry that wrote the page at this `position`.
pub(crate) fn entry_of_page(position: u64) -> u64 {
    position / PAGES_PER_CHAPTER
}

impl Storage {
    /// Whether `head` is known to be on the chain without a read.
    pub(crate) fn knows_head(&self, head: Head) -> bool {
        self.history.known_heads.lock().0.get(&head).is_some()
    }

    /// Whether `head` is on the chain as far as this node has applied it. Nothing if it cannot tell.
    pub(crate) async fn has_head(&self, head: Head) -> Option<bool> {
        if self.knows_head(head) {
            return Some(true);
        }
        if head.position >= self.head().end() {
            return Some(false);
        }
        let row = self.page_row(head.position).await.ok()?;
        let link = row.map(|row| Link::to(head.position, &row));
        let link = link.filter(|link| link.head() == Some(head));
        Some(link.map(|link| self.history.known_heads.lock().add(link)).is_some())
    }

    /// The page with this `number`, from the table or the store.
    async fn page_row(&self, number: u64) -> Lookup<Bytes> {
        let (doubt, view) = (self.doubt().await?, self.history.view().await?);
        if number < doubt.end || self.history.doubts.lock().has_false_table {
            return Err(Unknown);
        }
        if view.coverage.has(number) {
            let row = view.get(Key::Page(number)).await?;
            if row.is_some() || !view.is_overtaken() {
                return Ok(row);
            }
        }
        drop(view);
        let cold = self.cold.as_ref().filter(|_| doubt.spares_store_from(number)).ok_or(Unknown)?;
        timeout(STORE_PATIENCE, cold.page_row(number)).await.or(Err(Unknown))?
    }
}
