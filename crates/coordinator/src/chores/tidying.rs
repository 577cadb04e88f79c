//! Keeps the bytes that are needed, and lets go of the rest.

use std::sync::Arc;

use coppice_market::Span;
use tokio::time::sleep;

use crate::machine::disk::DiskFailure;
use crate::replica::Replica;
use crate::storage::Upkeep;

/// Writes, prunes and repairs by what the `replica` needs, until the disk fails.
pub(crate) async fn keep_storage(upkeep: Upkeep, replica: Arc<Replica>) -> DiskFailure {
    // A market that is out of date does not know which bytes are needed.
    let needs = move || replica.is_in_service().then(|| replica.needs(&replica.market()));
    upkeep.run(needs).await
}

pub(crate) async fn expire_holdings(replica: Arc<Replica>, verdict_lifetime: Span) {
    loop {
        sleep(verdict_lifetime.scaled(1, 10).into()).await;
        let now = replica.market().lease_time();
        replica.holdings.lock().expire(now);
        replica.reservations.lock().expire(now);
    }
}
