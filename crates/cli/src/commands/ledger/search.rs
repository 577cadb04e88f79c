//! Finding a time in the ledger.

use coppice_client::Client;
use coppice_market::Timestamp;
use coppice_protocol::LedgerQuery;

use crate::failure::Outcome;

/// The first serial whose time is `since` or later, or else `end`. An entry's time never goes back,
/// so a binary search finds it.
pub(super) async fn first_serial_since(
    client: &Client,
    since: Timestamp,
    end: u64,
) -> Outcome<u64> {
    let (mut low, mut high) = (0, end);
    while low < high {
        let middle = low.midpoint(high);
        let page = client.ledger(LedgerQuery { from: middle, account: None, limit: 1 }).await?;
        match page.entries.first() {
            Some(entry) if entry.time < since => low = middle + 1,
            _ => high = middle,
        }
    }
    Ok(low)
}
