//! A stream that waits for one batch's end.
//!
//! An end is never undone, so a confirmed replica that shows one is right however far it lags. The
//! stream therefore needs no read barrier, and a batch that is final already costs one round trip.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{BatchChange, BatchRecord, RollupEvent};
use coppice_protocol::{ApiError, FinalityQuery, PULSE, WatchQuery};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Reads;

/// One reader's wait for one batch.
pub(crate) struct FinalityWatch {
    reads: Arc<Reads>,
    query: FinalityQuery,
    /// None of the rollup's events before this cursor ends the wait. Nothing before the first look.
    cursor: Option<u64>,
    news: watch::Receiver<u64>,
}

impl Reads {
    pub(crate) fn watch_finality(self: &Arc<Self>, query: FinalityQuery) -> FinalityWatch {
        let news = self.replica.rollup_news.subscribe();
        FinalityWatch { reads: self.clone(), query, cursor: None, news }
    }
}

impl FinalityWatch {
    /// The batch's record once it has ended, or nothing in time for the stream's pulse.
    pub(crate) async fn next(&mut self) -> Result<Option<BatchRecord>, ApiError> {
        let (reads, is_first) = (self.reads.clone(), self.cursor.is_none());
        let deadline = Instant::now() + if is_first { Duration::ZERO } else { PULSE / 2 };
        let wait = async {
            loop {
                self.news.mark_unchanged();
                if !self.skip_other_news()
                    && let Some(record) = self.look().await?
                {
                    if self.query.with_proof && record.finality.is_some() && !is_first {
                        // The proof is assembled while the majority confirms its finality.
                        let (storage, batch) = (reads.storage.clone(), record.admission.batch);
                        reads.tasks.spawn(async move { _ = storage.final_proof(batch).await });
                    }
                    return Ok(Some(record));
                }
                reads.insist_on_fresh_news()?;
                if Instant::now() >= deadline {
                    return Ok(None);
                }
                reads.until_news(&mut self.news, deadline).await;
            }
        };
        reads.replica.answer(wait).await
    }

    /// Moves past the latest events if they are in memory and none can end the wait. Says if it did.
    fn skip_other_news(&mut self) -> bool {
        let (batch, Some(cursor)) = (self.query.batch, &mut self.cursor) else { return false };
        let may_end = |event: &RollupEvent| match event.change {
            BatchChange::Final => event.sequence() == batch.sequence,
            change => change == BatchChange::Abandoned,
        };
        let since = WatchQuery { rollup: batch.rollup, cursor: *cursor };
        let events = self.reads.replica.recent_events.lock().page(since);
        let others = events.filter(|events| !events.iter().any(may_end));
        others.inspect(|events| *cursor += events.len() as u64).is_some()
    }

    async fn look(&mut self) -> Result<Option<BatchRecord>, ApiError> {
        let (reads, batch) = (&self.reads, self.query.batch);
        let rollup = match reads.replica.look(|market| market.rollup(batch.rollup)).await {
            Some(rollup) => rollup,
            None => reads.rollup(batch.rollup).await?,
        };
        self.cursor = Some(rollup.next_cursor);
        FinalityQuery::end_of(batch, &rollup, reads.accepted_batch(batch).await)
    }
}
