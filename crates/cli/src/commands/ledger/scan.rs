//! Reading all of one account's entries, page by page.

use coppice_client::Client;
use coppice_market::Entry;
use coppice_proof::Address;
use coppice_protocol::LedgerQuery;

use crate::failure::Outcome;

/// A coordinator charges as much for one account's entry as for so many of the whole ledger. So an
/// account with a larger share of the entries reads them all.
const LOOKUP_COST: u64 = 8;

pub(super) struct Scan<'a> {
    client: &'a Client,
    account: Address,
    from: u64,
    end: u64,
    is_sparse: bool,
}

impl<'a> Scan<'a> {
    /// From the serial `from`, to `end` at least.
    pub(super) fn new(client: &'a Client, account: Address, from: u64, end: u64) -> Self {
        Scan { client, account, from, end, is_sparse: true }
    }

    pub(super) async fn next_page(&mut self) -> Outcome<Option<Vec<Entry>>> {
        let Scan { client, account, from, end, is_sparse } = *self;
        if from >= end {
            return Ok(None);
        }
        let query =
            LedgerQuery { from, account: is_sparse.then_some(account), ..LedgerQuery::default() };
        let mut page = client.ledger(query).await?;
        page.entries.retain(|it| [it.from.account(), it.to.account()].contains(&Some(account)));
        self.is_sparse = page.entries.len() as u64 * LOOKUP_COST < page.next.saturating_sub(from);
        self.from = page.next;
        Ok(Some(page.entries))
    }
}
