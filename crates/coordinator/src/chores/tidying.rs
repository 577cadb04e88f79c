//! Keeps the bytes that are needed, and lets go of the rest.

use std::sync::Arc;

use coppice_market::Span;
use tokio::time::sleep;

use crate::machine::disk::DiskFailure;
use crate::replica::Replica;
use crate::storage::{Needs, Upkeep};

/// Writes, prunes and repairs by what the `replica` needs, until the disk fails.
pub(crate) async fn keep_storage(upkeep: Upkeep, replica: Arc<Replica>) -> DiskFailure {
    // A market that is out of date does not know which bytes are needed.
    let needs = move || {
        replica.is_in_service().then_some(())?;
        // Blobs pass from the holdings to the market, so the holdings are read first.
        let (now, recalled, vouched) = {
            let (market, holdings) = (replica.market(), replica.holdings.lock());
            let now = market.lease_time();
            (now, Vec::from_iter(holdings.recalled_proofs(&market)), holdings.vouched(now))
        };
        let (blobs, mut placed) = replica.blobs_to_hold(&replica.checked(&replica.copy_market()));
        placed.extend(recalled);
        (!replica.damage.initialized()).then_some(Needs { now, blobs, placed, vouched })
    };
    upkeep.run(needs).await
}

pub(crate) async fn expire_holdings(replica: Arc<Replica>, verdict_lifetime: Span) {
    loop {
        sleep(verdict_lifetime.scaled(1, 10).into()).await;
        let market = replica.market();
        let is_awaited = |lease, kind| market.awaits(lease, kind).is_some();
        replica.holdings.lock().release_witnesses(&market);
        replica.holdings.lock().expire(market.lease_time(), is_awaited);
        replica.reservations.lock().expire(market.lease_time());
        replica.forgeries.lock().expire(market.lease_time());
    }
}
