//! Streams that resume from their cursors.
//!
//! They never end by themselves, except after the network has turned them down. After
//! [`Error::Unreachable`] they go on trying, if they are polled again.

use std::time::Duration;

use coppice_market::{BatchRecord, Entry, RollupEvent};
use coppice_proof::{BatchId, BatchQuery, RollupName};
use coppice_protocol::{ApiError, LedgerPage, LedgerQuery, MAX_PAGE, WatchQuery, Wire, proto};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::{
    Client, Error,
    transport::{Feed, Index, Messages, Stub, decode},
};

/// The longest for which one coordinator can hide a batch's end from somebody who waits for it.
const LONGEST_TRUST: Duration = Duration::from_secs(10);
/// The liar may be the only coordinator that answers.
const PAUSE_AFTER_A_LIE: Duration = Duration::from_millis(100);

impl Client {
    /// A rollup's events, from `cursor` on.
    pub fn watch_rollup(
        &self,
        rollup: RollupName,
        cursor: u64,
    ) -> BoxStream<'static, Result<RollupEvent, Error>> {
        self.transport.follow(WatchQuery { rollup, cursor })
    }

    /// The ledger's entries, from the query's serial on.
    pub fn follow_ledger(&self, query: LedgerQuery) -> BoxStream<'static, Result<Entry, Error>> {
        match query.account {
            None => self.transport.follow(query),
            Some(_) => self.clone().follow_account(query),
        }
    }

    /// One account's serials have gaps, so nothing would show that a coordinator has left an entry
    /// out. Its stream therefore only says how far to read, and the entries come from a majority.
    fn follow_account(self, mut query: LedgerQuery) -> BoxStream<'static, Result<Entry, Error>> {
        Box::pin(async_stream::stream! {
            let mut news = self.transport.follow(query).ready_chunks(MAX_PAGE);
            while let Some(told) = news.next().await {
                let last = told.iter().flatten().last();
                let end = last.map_or(query.from, |entry| entry.serial.saturating_add(1));
                while query.from < end {
                    match self.agreed_entries(query, end).await {
                        Ok(entries) if entries.is_empty() => break,
                        Ok(entries) => for entry in entries {
                            query.from = entry.serial + 1;
                            yield Ok(entry);
                        },
                        Err(error) => yield Err(error),
                    }
                }
                if query.from < end {
                    self.move_on();
                    news = self.transport.follow(query).ready_chunks(MAX_PAGE);
                } else if let Some(error) = told.into_iter().find_map(Result::err) {
                    yield Err(error);
                }
            }
        })
    }

    /// Waits until a majority says that `batch` is final, even if it has yet to be submitted. It
    /// fails with [`coppice_protocol::ErrorCode::Abandoned`] if the batch is abandoned instead.
    ///
    /// A query without an epoch means the batch that has the number now, or else the next to get it.
    pub async fn wait_final(&self, batch: impl Into<BatchQuery>) -> Result<BatchRecord, Error> {
        let mut query: BatchQuery = batch.into();
        let next = self.agreed_rollup(query.rollup).await?.next;
        if query.epoch.is_none() && query.sequence < next.sequence {
            query = self.agreed_batch(query).await?.admission.batch.into();
        }
        loop {
            // An earlier batch may have had the number, and been abandoned.
            let is_meant = move |batch: BatchId| {
                query.matches(batch) && (query.epoch.is_some() || batch.epoch >= next.epoch)
            };
            let told = timeout(LONGEST_TRUST, self.hear_of_end(query)).await.ok();
            let named = told.iter().flatten().copied().find(|&batch| is_meant(batch));
            match (self.agreed_batch(named.map_or(query, Into::into)).await, &told) {
                (Ok(record), _) if is_meant(record.admission.batch) => match outcome(record) {
                    Some(outcome) => return outcome,
                    None => query = record.admission.batch.into(),
                },
                (Err(error @ Error::Unreachable { .. }), _) => return Err(error),
                (Err(error), Some(Err(refusal))) if error.code() == refusal.code() => {
                    return Err(error);
                }
                _ => {}
            }
            if told.is_some() {
                self.move_on();
                sleep(PAUSE_AFTER_A_LIE).await;
            }
        }
    }

    /// Waits until one coordinator says that the batch is final or abandoned, and names that batch.
    async fn hear_of_end(&self, query: BatchQuery) -> Result<BatchId, Error> {
        let rollup = self.rollup(query.rollup).await?;
        let is_from_the_past =
            query.sequence < rollup.next_final || query.epoch.is_some_and(|it| it < rollup.epoch);
        if is_from_the_past {
            let record = self.batch(query).await?.record;
            if !record.is_open() {
                return Ok(record.admission.batch);
            }
        }
        let mut events = self.watch_rollup(query.rollup, rollup.next_cursor);
        loop {
            let event = events.try_next().await?.expect("a stream ends only after an error");
            let record = if query.matches(event.batch.admission.batch) {
                event.batch
            } else if event.sequence() == query.sequence && event.batch.finality.is_some() {
                // A batch of another epoch has taken the number for good.
                self.batch(query).await?.record
            } else {
                continue;
            };
            if !record.is_open() {
                return Ok(record.admission.batch);
            }
        }
    }
}

/// How waiting for a batch ends, unless the batch is still open.
fn outcome(record: BatchRecord) -> Option<Result<BatchRecord, Error>> {
    match record.abandonment {
        Some(_) => Some(Err(ApiError::abandoned(record.admission.batch).into())),
        None => record.finality.map(|_| Ok(record)),
    }
}

impl Feed for WatchQuery {
    type Message = proto::RollupEvents;
    type Item = RollupEvent;

    async fn open(&self, _: Index, mut stub: Stub) -> Result<Messages<Self>, Status> {
        let query: proto::WatchQuery = self.to_wire();
        Ok(stub.watch_rollup(query).await?.into_inner().boxed())
    }

    fn read(&mut self, mut message: Self::Message) -> Result<Vec<RollupEvent>, ApiError> {
        let (count, told) = (message.events.len() as u64, &mut message.events);
        if !told.iter().zip(self.cursor..=u64::MAX).all(|(event, due)| event.cursor == due) {
            return Err(out_of_order());
        }
        // An event from a later version is passed over.
        told.retain(|event| proto::BatchChange::try_from(event.change).is_ok());
        let events = decode(message)?;
        self.cursor = self.cursor.saturating_add(count);
        Ok(events)
    }
}

impl Feed for LedgerQuery {
    type Message = proto::LedgerPage;
    type Item = Entry;

    async fn open(&self, _: Index, mut stub: Stub) -> Result<Messages<Self>, Status> {
        let query: proto::LedgerQuery = self.to_wire();
        Ok(stub.follow_ledger(query).await?.into_inner().boxed())
    }

    fn read(&mut self, message: Self::Message) -> Result<Vec<Entry>, ApiError> {
        // Its `next` is ignored: to believe a false one would be to skip entries for good.
        let LedgerPage { entries, .. } = decode(message)?;
        let mut from = self.from;
        for entry in &entries {
            if entry.serial < from || (entry.serial > from && self.account.is_none()) {
                return Err(out_of_order());
            }
            from = entry.serial.saturating_add(1);
        }
        self.from = from;
        Ok(entries)
    }
}

fn out_of_order() -> ApiError {
    tracing::warn!("a coordinator broke the order of a stream");
    ApiError::unavailable("the stream skipped or repeated something")
}
