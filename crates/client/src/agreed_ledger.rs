//! The ledger, on a majority's word.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use coppice_market::{Entry, Slash};
use coppice_protocol::{
    ApiError, LedgerPage, LedgerQuery, MarketStatus, RecentQuery, SlashPage, Wire,
};

use crate::transport::{Haste, Stub, decode, no_answer};
use crate::{Client, Error};

impl Client {
    /// The ledger's entries that `query` asks for, among those whose serial is below `end`. Fewer
    /// than a page's worth means that there are no more.
    pub async fn agreed_entries(&self, query: LedgerQuery, end: u64) -> Result<Vec<Entry>, Error> {
        self.agreed(0, |stub, _| entries(stub, query, end)).await
    }

    /// A page of the ledger as long as it was at some moment of the call.
    pub(crate) async fn agreed_page(&self, query: LedgerQuery) -> Result<LedgerPage, Error> {
        let end = self.agreed_count(ledger_length).await?;
        let entries = self.agreed_entries(query, end).await?;
        let next = entries.last().map_or(end.max(query.from), |last| last.serial + 1);
        Ok(LedgerPage { entries, next })
    }

    /// The entries with these `serials`, a page at most. Nothing if the coordinator that answers this
    /// client's plain reads differs from a majority. Its vote serves as its answer, so it is asked once.
    pub async fn entries_if_agreed(
        &self,
        serials: Range<u64>,
    ) -> Result<Option<Vec<Entry>>, Error> {
        let Range { start: from, end } = serials;
        let limit = end.saturating_sub(from).try_into().unwrap_or(u32::MAX);
        let query = LedgerQuery { from, limit, account: None };
        let (gateway, vote) = (self.transport.preferred(), &OnceLock::new());
        let ask = |index, _| async move {
            let page = entries(self.transport.stub(index), query, end).await?;
            if index == gateway {
                vote.get_or_init(|| page.clone());
            }
            Ok(page)
        };
        let agreed = self.poll((Haste::Usual, 0), ask).await?;
        let is_same = match vote.get() {
            Some(own) => *own == agreed,
            None => {
                self.transport.hedge(0, |_, stub, _| entries(stub, query, end)).await?.1 == agreed
            }
        };
        Ok(is_same.then_some(agreed))
    }

    /// A page of slashes, newest first.
    pub async fn agreed_slashes(&self, query: RecentQuery) -> Result<Vec<Slash>, Error> {
        self.agreed(0, |mut stub, _| async move {
            let answer = stub.list_slashes(tonic::Request::new(query.to_wire())).await;
            Ok(decode::<SlashPage, _>(answer.map_err(no_answer)?.into_inner())?.slashes)
        })
        .await
    }

    /// How many entries the ledger has, or had at some moment of the call. A busy ledger's length
    /// is never the same twice, so this asks whether it has reached the greatest that a majority names.
    pub async fn agreed_ledger_length(&self) -> Result<u64, Error> {
        let greatest = &AtomicU64::new(0);
        let has_reached = |length| {
            self.agreed(0, move |stub, _| async move {
                let named = ledger_length(stub).await?;
                greatest.fetch_max(named, Ordering::Relaxed);
                Ok(named >= length)
            })
        };
        has_reached(0).await?;
        let (mut reached, mut unreached) = (0u64, greatest.load(Ordering::Relaxed));
        if has_reached(unreached).await? {
            return Ok(unreached);
        }
        // A coordinator has overstated the length.
        while reached + 1 < unreached {
            let middle = reached.midpoint(unreached);
            *(if has_reached(middle).await? { &mut reached } else { &mut unreached }) = middle;
        }
        Ok(reached)
    }
}

/// One coordinator's word for how many entries there are.
pub(crate) async fn ledger_length(mut stub: Stub) -> Result<u64, ApiError> {
    let answer = stub.get_market(()).await.map_err(no_answer)?;
    Ok(decode::<MarketStatus, _>(answer.into_inner())?.supply.next_serial)
}

/// One coordinator's entries. Coordinators need not cut their pages at the same places.
async fn entries(mut stub: Stub, query: LedgerQuery, end: u64) -> Result<Vec<Entry>, ApiError> {
    let (mut entries, mut rest) = (Vec::new(), query);
    while rest.from < end && entries.len() < query.page_size() {
        let answer = stub.get_ledger(tonic::Request::new(rest.to_wire())).await;
        let page: LedgerPage = decode(answer.map_err(no_answer)?.into_inner())?;
        rest.from = page.entries.last().map_or(end, |last| last.serial.saturating_add(1));
        entries.extend(page.entries);
    }
    entries.retain(|entry| entry.serial < end);
    entries.truncate(query.page_size());
    Ok(entries)
}
