//! The memory that one coordinator's messages, and the answers to them, may take on another.
//!
//! What does not fit is refused and not kept waiting, since a message that waited would use up its
//! connection's window and so stop those that have room.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::MAX_MESSAGE_BYTES;
use crate::machine::Unreachable;

/// An honest sender has one longest message on its way, one longest download, and proofs beside them.
const ROOM_BYTES: usize = 1 << 30;
const _: () = assert!(ROOM_BYTES >= 3 * MAX_MESSAGE_BYTES);
/// Votes and heartbeats must pass however full the room is. The number of calls bounds their memory.
const UNCOUNTED_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct PeerQuotas(Mutex<BTreeMap<Address, Weak<Semaphore>>>);

impl PeerQuotas {
    /// The room that all the connections of `sender` share.
    pub(super) fn of(&self, sender: Address) -> PeerQuota {
        let mut rooms = self.0.lock();
        rooms.retain(|_, room| room.strong_count() > 0);
        let known = rooms.get(&sender).and_then(Weak::upgrade);
        let room = known.unwrap_or_else(|| Semaphore::new(ROOM_BYTES).into());
        rooms.insert(sender, Arc::downgrade(&room));
        PeerQuota(room)
    }
}

#[derive(Clone)]
pub(super) struct PeerQuota(Arc<Semaphore>);

impl PeerQuota {
    /// Takes so many `bytes`, until the permit is dropped.
    pub(super) fn take(&self, bytes: u64) -> Result<OwnedSemaphorePermit, Unreachable> {
        let counted =
            if bytes > UNCOUNTED_BYTES { bytes.try_into().unwrap_or(u32::MAX) } else { 0 };
        let permit = self.0.clone().try_acquire_many_owned(counted);
        permit.map_err(|_| Unreachable("it has too many of this sender's bytes in hand".into()))
    }

    /// Counts an answer for as long as HTTP/2 keeps it.
    pub(super) fn keep(&self, bytes: Bytes) -> Result<Bytes, Unreachable> {
        let _share = self.take(bytes.len() as u64)?;
        Ok(Bytes::from_owner(Unsent { bytes, _share }))
    }
}

struct Unsent {
    bytes: Bytes,
    _share: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
