//! The bounds on the writes that a gateway has in hand, for all its clients together.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_admission::{Bucket, Rate};
use coppice_proof::{BatchId, RollupName};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The most bytes of batches and proofs that a gateway holds in memory.
const UPLOAD_ROOM: usize = 512 << 20;
/// The most orders and announcements that a gateway has on their way through the log.
const ORDER_ROOM: usize = 256;
/// How often one batch is checked, resends included. A batch pays only once it is accepted, so one
/// that is always refused could otherwise fill the queue of every other rollup's batches for nothing.
const CHECKS_OF_A_BATCH: Rate = Rate { per_second: 1, burst: 8 };

pub(crate) struct Room {
    uploads: Arc<Semaphore>,
    orders: Semaphore,
    /// For each rollup, the latest batch that was checked.
    checks: Mutex<BTreeMap<RollupName, (BatchId, Bucket)>>,
}

impl Default for Room {
    fn default() -> Room {
        let (uploads, orders) = (Arc::new(Semaphore::new(UPLOAD_ROOM)), Semaphore::new(ORDER_ROOM));
        Room { uploads, orders, checks: Mutex::default() }
    }
}

impl Room {
    /// Counts `bytes` for as long as anything refers to them, which may be longer than their call.
    /// Room is given to bytes that have come. Promises of bytes could take all of it for nothing.
    pub(super) fn keep(&self, bytes: Bytes) -> Result<Bytes, ApiError> {
        let size = u32::try_from(bytes.len()).unwrap_or(u32::MAX);
        match self.uploads.clone().try_acquire_many_owned(size) {
            Ok(_room) => Ok(Bytes::from_owner(InRoom { _room, bytes })),
            Err(_) => Err(ApiError::busy("this coordinator has too many uploads in hand")),
        }
    }

    /// Orders and announcements cost nothing to make, so they get only so much of the log at once.
    /// Claims and give-backs are as many as the market's offers, and never wait behind them.
    pub(super) async fn turn_for(&self, request: &Request) -> Option<SemaphorePermit<'_>> {
        match request {
            Request::Claim(_) | Request::GiveBack(_) | Request::Consent(_) => None,
            _ => self.orders.acquire().await.ok(),
        }
    }

    /// Takes a token for a `batch` that the market has a place for, if there is one.
    pub(super) fn may_check(&self, batch: BatchId) -> bool {
        let (mut checks, full) = (self.checks.lock(), || (batch, Bucket::new(CHECKS_OF_A_BATCH)));
        let latest = checks.entry(batch.rollup).or_insert_with(full);
        if (batch.epoch, batch.sequence) > (latest.0.epoch, latest.0.sequence) {
            *latest = full();
        }
        latest.1.take_one(Instant::now())
    }
}

/// Bytes that take up their room for as long as anything refers to them.
struct InRoom {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for InRoom {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use coppice_protocol::ErrorCode;

    use super::*;

    #[test]
    fn an_upload_takes_up_room_until_its_last_copy_is_dropped() {
        let (room, batch) = (Room::default(), Bytes::from(vec![0; UPLOAD_ROOM / 8]));
        let mut kept = Vec::from_iter((0..8).map(|_| room.keep(batch.clone()).unwrap()));
        let on_its_way_to_a_peer = kept.pop().unwrap().slice(..1);
        assert!(room.keep(batch.clone()).is_err_and(|error| error.is(ErrorCode::Busy)));
        drop(on_its_way_to_a_peer);
        assert!(room.keep(batch).is_ok());
    }
}
