//! Streams that resume from their cursors.
//!
//! They never end by themselves, except after the network has turned them down. After
//! [`Error::Unreachable`] they go on trying, if they are polled again.

use coppice_market::{BatchRecord, Entry, RollupEvent};
use coppice_proof::{BatchQuery, RollupName};
use coppice_protocol::{ApiError, LedgerPage, LedgerQuery, WatchQuery, Wire, proto};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tonic::Status;

use crate::{
    Client, Error,
    transport::{Feed, Index, Messages, Stub, decode},
};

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
        self.transport.follow(query)
    }

    /// Waits until `batch` is final, even if it has yet to be submitted. It fails with
    /// [`coppice_protocol::ErrorCode::Abandoned`] if the batch is abandoned instead.
    ///
    /// A query without an epoch means the batch that has the number now, or else the next to get it.
    pub async fn wait_final(&self, batch: impl Into<BatchQuery>) -> Result<BatchRecord, Error> {
        let query: BatchQuery = batch.into();
        let rollup = self.rollup(query.rollup).await?;
        let is_from_the_past =
            query.sequence < rollup.next_final || query.epoch.is_some_and(|it| it < rollup.epoch);
        if is_from_the_past && let Some(outcome) = outcome(self.batch(query).await?.record) {
            return outcome;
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
            if let Some(outcome) = outcome(record) {
                return outcome;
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

    fn read(&mut self, message: Self::Message) -> Result<Vec<RollupEvent>, ApiError> {
        let events: Vec<RollupEvent> = decode(message)?;
        if !events.iter().zip(self.cursor..=u64::MAX).all(|(event, due)| event.cursor == due) {
            return Err(out_of_order());
        }
        self.cursor = self.cursor.saturating_add(events.len() as u64);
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
        let LedgerPage { entries, next } = decode(message)?;
        if entries.first().is_some_and(|entry| entry.serial < self.from) {
            return Err(out_of_order());
        }
        self.from = self.from.max(next);
        Ok(entries)
    }
}

fn out_of_order() -> ApiError {
    tracing::warn!("a coordinator broke the order of a stream");
    ApiError::unavailable("the stream skipped or repeated something")
}
