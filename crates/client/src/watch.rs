//! Streams that resume from their cursors.
//!
//! They never end by themselves, except after the network has turned them down. After
//! [`Error::Unreachable`] they go on trying, if they are polled again.

use coppice_market::{Entry, RollupEvent, RollupView};
use coppice_proof::RollupName;
use coppice_protocol::{ApiError, LedgerPage, LedgerQuery, MAX_PAGE, WatchQuery, Wire, proto};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tonic::Status;

use crate::{
    Client, Error,
    agreed_ledger::ledger_length,
    news::News,
    transport::{Feed, Index, Messages, Stub, decode},
};

impl Client {
    /// A rollup's events, from `cursor` on.
    pub fn watch_rollup(
        &self,
        rollup: RollupName,
        cursor: u64,
    ) -> BoxStream<'static, Result<RollupEvent, Error>> {
        match self.trusts_one {
            true => self.transport.follow(WatchQuery { rollup, cursor }),
            false => self.clone().watch_agreed(WatchQuery { rollup, cursor }),
        }
    }

    /// The [`News`] only says how far to read, and the events come from a majority.
    fn watch_agreed(self, mut query: WatchQuery) -> BoxStream<'static, Result<RollupEvent, Error>> {
        Box::pin(async_stream::stream! {
            let rollup = query.rollup;
            let length = move |mut stub: Stub| async move {
                let answer = stub.get_rollup(tonic::Request::new(rollup.to_wire())).await?;
                Ok(decode::<RollupView, _>(answer.into_inner())?.next_cursor)
            };
            let follow = |cursor| {
                let events = self.transport.follow(WatchQuery { rollup, cursor });
                events.map_ok(|event| event.cursor).boxed()
            };
            let mut news = News::new(&self, query.cursor, follow, length);
            while let Some(end) = news.next(query.cursor).await {
                let end = match end {
                    Ok(end) => end,
                    Err(error) => {
                        yield Err(error);
                        continue;
                    }
                };
                match self.agreed(0, |stub, _| events(stub, query, end)).await {
                    Ok(events) => for event in events {
                        query.cursor = event.cursor + 1;
                        yield Ok(event);
                    },
                    Err(error @ Error::Unreachable { .. }) => yield Err(error),
                    Err(refusal) => return yield Err(refusal),
                }
            }
        })
    }

    /// The ledger's entries, from the query's serial on.
    pub fn follow_ledger(&self, query: LedgerQuery) -> BoxStream<'static, Result<Entry, Error>> {
        match query.account {
            None if self.trusts_one => self.transport.follow(query),
            _ => self.clone().follow_agreed(query),
        }
    }

    /// The [`News`] only says how far to read, and the entries come from a majority. One account's
    /// always do: its serials have gaps, so nothing would show that an entry was left out.
    fn follow_agreed(self, mut query: LedgerQuery) -> BoxStream<'static, Result<Entry, Error>> {
        Box::pin(async_stream::stream! {
            // An idle account's part of the ledger is searched only once.
            let (first, mut searched) = (query, 0);
            let follow = |from| {
                let entries = self.transport.follow(LedgerQuery { from, ..first });
                entries.map_ok(|entry| entry.serial).boxed()
            };
            let mut news = News::new(&self, query.from, follow, ledger_length);
            while let Some(end) = news.next(query.from).await {
                let end = match end {
                    Ok(end) => end,
                    Err(error) => {
                        yield Err(error);
                        continue;
                    }
                };
                while query.from < end {
                    let rest = LedgerQuery { from: query.from.max(searched), ..query };
                    match self.agreed_entries(rest, end).await {
                        Ok(entries) if entries.is_empty() => {
                            searched = if news.was_check() { end } else { searched };
                            break;
                        }
                        Ok(entries) => for entry in entries {
                            query.from = entry.serial + 1;
                            yield Ok(entry);
                        },
                        Err(error) => yield Err(error),
                    }
                }
            }
        })
    }
}

/// One coordinator's events before the cursor `end`, as far as they have happened, and a page at most.
async fn events(stub: Stub, mut query: WatchQuery, end: u64) -> Result<Vec<RollupEvent>, ApiError> {
    let (mut pages, mut events) = (query.open(0, stub).await?, Vec::new());
    while query.cursor < end && events.len() < MAX_PAGE {
        let page =
            pages.next().await.ok_or_else(|| ApiError::unavailable("the stream ended"))??;
        if page.events.is_empty() {
            break;
        }
        events.extend(query.read(page)?);
    }
    events.retain(|event| event.cursor < end);
    events.truncate(MAX_PAGE);
    Ok(events)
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
