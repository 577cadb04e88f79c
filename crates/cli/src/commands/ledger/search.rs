//! Finding a time in the ledger.

use coppice_client::Client;
use coppice_market::Timestamp;
use coppice_protocol::LedgerQuery;

use crate::failure::Outcome;

/// The first serial whose time is `since` or later, or else `end`. An entry's time never goes back.
pub(super) async fn first_serial_since(
    client: &Client,
    since: Timestamp,
    end: u64,
) -> Outcome<u64> {
    let is_earlier = async |from| {
        let page = client.ledger(LedgerQuery { from, account: None, limit: 1 }).await?;
        Ok(page.entries.first().is_some_and(|entry| entry.time < since))
    };
    partition_point(end, is_earlier).await
}

/// The first serial that is not earlier. The search goes back from the `end` in steps that grow by a
/// quarter, so it reads little that is older than its answer. Old history may be out of reach.
async fn partition_point(end: u64, is_earlier: impl AsyncFn(u64) -> Outcome<bool>) -> Outcome<u64> {
    let (mut low, mut high) = (0, end);
    while low < high {
        let serial = low.midpoint(high).max(high.saturating_sub((end - high) / 4 + 1));
        match is_earlier(serial).await? {
            true => low = serial + 1,
            false => high = serial,
        }
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_search_reads_little_that_is_older_than_its_answer() {
        for (end, answer) in (0..200).flat_map(|end| (0..=end).map(move |answer| (end, answer))) {
            let is_earlier = async |serial| {
                assert!(serial < end && serial + (end - answer) / 4 + 1 >= answer);
                Ok(serial < answer)
            };
            assert_eq!(partition_point(end, is_earlier).await.ok(), Some(answer));
        }
    }
}
