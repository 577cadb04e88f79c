//! How often one place in a rollup's sequence may be vetted.
//!
//! A batch is paid for only once it is accepted, and whether it can be proved is known only
//! after every coordinator has checked it. One that is always refused would cost its
//! sender nothing, and could fill the queue that every other rollup's batches wait in.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::{BatchId, RollupName};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each batch has so many tries at once, which leaves room for resends, and then one each interval.
const FREE_TRIES: u32 = 8;
const INTERVAL: Duration = Duration::from_secs(1);

/// For each rollup, the latest batch that was tried, and when it will have all its tries again.
#[derive(Default)]
pub(super) struct VettingLimit(Mutex<BTreeMap<RollupName, (BatchId, Instant)>>);

impl VettingLimit {
    /// Takes one of the tries of a `batch` that the market has a place for, if any is left.
    pub(super) fn take(&self, batch: BatchId) -> bool {
        let (mut rollups, now) = (self.0.lock(), Instant::now());
        let (latest, rested_at) = rollups.entry(batch.rollup).or_insert((batch, now));
        if (batch.epoch, batch.sequence) > (latest.epoch, latest.sequence) {
            (*latest, *rested_at) = (batch, now);
        }
        let is_left = *rested_at < now + INTERVAL * FREE_TRIES;
        if is_left {
            *rested_at = now.max(*rested_at) + INTERVAL;
        }
        is_left
    }
}
