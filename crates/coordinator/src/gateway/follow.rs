//! Streams that follow history from a cursor.
//!
//! A stream holds nothing but its cursor, and reads history whenever there may be more. So a slow
//! reader costs no memory, and any node can take over from any other with no gap and no repeat.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::RollupEvent;
use coppice_protocol::{ApiError, LedgerPage, LedgerQuery, MAX_PAGE, PULSE, WatchQuery};
use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Feed;
use crate::Node;
use crate::replica::Replica;

/// A reader that finds nothing for itself looks again no sooner than this.
const REST: Duration = Duration::from_millis(2);
/// Many readers rest longer, so that all of them together look only 5,000 times a second.
const REST_PER_READER: Duration = Duration::from_micros(200);

/// A reader's place in some part of history.
trait Cursor: Send + 'static {
    type Page: Send;

    /// Reads on, and moves past what was read.
    fn advance(&mut self, node: &Node)
    -> impl Future<Output = Result<Self::Page, ApiError>> + Send;

    fn is_news(page: &Self::Page) -> bool;
}

impl Cursor for WatchQuery {
    type Page = Vec<RollupEvent>;

    async fn advance(&mut self, node: &Node) -> Result<Vec<RollupEvent>, ApiError> {
        let end = node.replica.market().rollup(self.rollup).map_or(0, |rollup| rollup.next_cursor);
        if self.cursor >= end {
            return Ok(Vec::new());
        }
        let events = node.storage.rollup_events(self.rollup, self.cursor, MAX_PAGE).await?;
        self.cursor = events.last().map_or(self.cursor, |last| last.cursor + 1);
        Ok(events)
    }

    fn is_news(events: &Vec<RollupEvent>) -> bool {
        !events.is_empty()
    }
}

impl Cursor for LedgerQuery {
    type Page = LedgerPage;

    async fn advance(&mut self, node: &Node) -> Result<LedgerPage, ApiError> {
        node.ledger_page(*self).await.inspect(|page| self.from = page.next)
    }

    fn is_news(page: &LedgerPage) -> bool {
        !page.entries.is_empty()
    }
}

impl Node {
    /// A rollup's batches being admitted, marked late and finalized.
    pub async fn watch_rollup(
        self: &Arc<Self>,
        query: WatchQuery,
    ) -> Result<Feed<Vec<RollupEvent>>, ApiError> {
        self.rollup(query.rollup).await?;
        Ok(self.follow(query, self.replica.rollup_news.subscribe()))
    }

    /// The ledger as it grows.
    pub async fn follow_ledger(
        self: &Arc<Self>,
        query: LedgerQuery,
    ) -> Result<Feed<LedgerPage>, ApiError> {
        self.serve(self.barrier()).await?;
        Ok(self.follow(query, self.replica.next_serial.subscribe()))
    }

    fn follow<C: Cursor>(self: &Arc<Self>, cursor: C, news: watch::Receiver<u64>) -> Feed<C::Page> {
        let start = (self.clone(), cursor, news, Duration::ZERO);
        let pages =
            stream::try_unfold(start, |(node, mut cursor, mut news, patience)| async move {
                let page = node.serve(node.next_page(&mut cursor, &mut news, patience)).await?;
                Ok(Some((page, (node, cursor, news, PULSE / 2))))
            });
        pages.boxed()
    }

    /// The next page with something in it, or an empty one when `patience` runs out.
    async fn next_page<C: Cursor>(
        &self,
        cursor: &mut C,
        news: &mut watch::Receiver<u64>,
        patience: Duration,
    ) -> Result<C::Page, ApiError> {
        let deadline = Instant::now() + patience;
        loop {
            news.mark_unchanged();
            let page = cursor.advance(self).await?;
            if C::is_news(&page) || Instant::now() >= deadline {
                return Ok(page);
            }
            let Replica { next_serial, rollup_news, .. } = &*self.replica;
            let readers = next_serial.receiver_count() + rollup_news.receiver_count();
            let rest = REST.max(REST_PER_READER * readers as u32);
            let _ = timeout_at(deadline, futures::future::join(news.changed(), sleep(rest))).await;
        }
    }
}
