//! Streams that follow history from a cursor.
//!
//! A stream holds nothing but its cursor, and reads on whenever there may be more. So a slow
//! reader costs no memory, and any node can take over from any other with no gap and no repeat.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::RollupEvent;
use coppice_protocol::{ApiError, LedgerPage, LedgerQuery, MAX_PAGE, PULSE, WatchQuery};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Reads;
use super::same_members::SameMembers;
use crate::replica::Replica;

/// A reader that finds nothing for itself looks again no sooner than this.
const REST: Duration = Duration::from_millis(2);
/// Many readers rest longer, so that all of them together look only 5,000 times a second.
const REST_PER_READER: Duration = Duration::from_micros(200);
/// A page of so few items takes no more memory than its call does, and so needs no turn.
const FEW: usize = 16;

/// A reader's place in some part of history.
pub trait Cursor: Send + Sync + 'static {
    /// What it reads at a time.
    type Page: Send;

    /// Takes the next page, if that needs no look at history and has at `most` so many items.
    fn at_hand(&mut self, reads: &Reads, most: usize) -> Option<Self::Page>;

    /// Reads on, and moves past what was read.
    fn advance(
        &mut self,
        reads: &Reads,
    ) -> impl Future<Output = Result<Self::Page, ApiError>> + Send;

    /// How many items a `page` has.
    fn count(page: &Self::Page) -> usize;
}

impl Cursor for WatchQuery {
    type Page = Vec<RollupEvent>;

    fn at_hand(&mut self, reads: &Reads, most: usize) -> Option<Vec<RollupEvent>> {
        let recent = reads.replica.recent_events.lock();
        (recent.count_from(*self).min(MAX_PAGE as u64) <= most as u64).then_some(())?;
        recent.page(*self).inspect(|news| self.cursor += news.len() as u64)
    }

    async fn advance(&mut self, reads: &Reads) -> Result<Vec<RollupEvent>, ApiError> {
        let events = reads.storage.rollup_events(self.rollup, self.cursor, MAX_PAGE).await?;
        self.cursor = events.last().map_or(self.cursor, |last| last.cursor + 1);
        Ok(events)
    }

    fn count(events: &Vec<RollupEvent>) -> usize {
        events.len()
    }
}

impl Cursor for LedgerQuery {
    type Page = LedgerPage;

    fn at_hand(&mut self, reads: &Reads, _: usize) -> Option<LedgerPage> {
        let end = *reads.replica.next_serial.borrow();
        (self.from >= end).then(|| LedgerPage { entries: Vec::new(), next: self.from })
    }

    async fn advance(&mut self, reads: &Reads) -> Result<LedgerPage, ApiError> {
        reads.ledger_page(*self).await.inspect(|page| self.from = page.next)
    }

    fn count(page: &LedgerPage) -> usize {
        page.entries.len()
    }
}

/// One reader of one stream.
pub struct Follower<C> {
    reads: Arc<Reads>,
    cursor: C,
    news: watch::Receiver<u64>,
    patience: Duration,
    members: SameMembers,
}

impl Reads {
    /// A rollup's batches being admitted, marked late, finalized and abandoned.
    pub async fn watch_rollup(
        self: &Arc<Self>,
        query: WatchQuery,
    ) -> Result<Follower<WatchQuery>, ApiError> {
        self.insist_on_fresh_news()?;
        self.rollup(query.rollup).await?;
        Ok(self.follow(query, self.replica.rollup_news.subscribe()))
    }

    /// The ledger as it grows.
    pub async fn follow_ledger(
        self: &Arc<Self>,
        query: LedgerQuery,
    ) -> Result<Follower<LedgerQuery>, ApiError> {
        self.log.consult(|_| ()).await?;
        Ok(self.follow(query, self.replica.next_serial.subscribe()))
    }

    /// A straggler's streams would go on pulsing, and their readers would hear everything late.
    pub(super) fn insist_on_fresh_news(&self) -> Result<(), ApiError> {
        match self.replica.is_straggling() {
            true => Err(ApiError::unavailable("this coordinator is behind the others")),
            false => Ok(()),
        }
    }

    /// Rests, and waits for `news`, but not beyond the `deadline`.
    pub(super) async fn until_news(&self, news: &mut watch::Receiver<u64>, deadline: Instant) {
        let Replica { next_serial, rollup_news, .. } = &*self.replica;
        let readers = next_serial.receiver_count() + rollup_news.receiver_count();
        let rest = sleep(REST.max(REST_PER_READER * readers as u32));
        let _ = timeout_at(deadline, futures::future::join(news.changed(), rest)).await;
    }

    fn follow<C>(self: &Arc<Self>, cursor: C, news: watch::Receiver<u64>) -> Follower<C> {
        let members = SameMembers::as_now(&self.replica);
        Follower { reads: self.clone(), cursor, news, patience: Duration::ZERO, members }
    }
}

impl<C: Cursor> Follower<C> {
    /// The next page with something in it, or an empty one in time for the stream's pulse.
    ///
    /// A page that may be long waits for a `turn`, and comes with what that gave.
    pub async fn next_page<Turn: Future>(
        &mut self,
        turn: impl Fn() -> Turn,
    ) -> Result<(C::Page, Option<Turn::Output>), ApiError> {
        let Follower { reads, cursor, news, patience, members } = self;
        members.check(&reads.replica)?;
        let deadline = Instant::now() + std::mem::replace(patience, PULSE / 2);
        reads
            .replica
            .answer(async {
                loop {
                    news.mark_unchanged();
                    let (page, turn) = match cursor.at_hand(reads, FEW) {
                        Some(page) => (page, None),
                        None => {
                            let turn = Some(turn().await);
                            match cursor.at_hand(reads, MAX_PAGE) {
                                Some(page) => (page, turn),
                                None => (cursor.advance(reads).await?, turn),
                            }
                        }
                    };
                    if C::count(&page) > 0 {
                        return Ok((page, turn));
                    }
                    drop(turn);
                    reads.insist_on_fresh_news()?;
                    if Instant::now() >= deadline {
                        return Ok((page, None));
                    }
                    reads.until_news(news, deadline).await;
                }
            })
            .await
    }
}
