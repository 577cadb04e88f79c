//! The memory for the uploads that a gateway has in hand while they are vetted.
//!
//! Proofs have a room of their own, since one that is turned away has to be set aside. Copies of a request
//! share one place, and no account takes more than it leaves free.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use coppice_proof::{Address, Digest};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Case;

/// The bytes of batches that a gateway holds, and the same again of proofs and of witnesses.
const ROOM_BYTES: u64 = 512 << 20;
/// A proof's resend need not wait for an original that may be stuck, while the room is less full
/// than this. Each copy that goes round is encoded anew, and so takes memory of its own.
const SPARE_BELOW_BYTES: u64 = ROOM_BYTES / 4;
/// The same for witnesses that are in the memory of remote workers, each of which has a bound of its own.
const REMOTE_ROOM_BYTES: u64 = 4 * ROOM_BYTES;

pub(crate) struct UploadPools {
    batches: Arc<Mutex<UploadPool>>,
    proofs: Arc<Mutex<UploadPool>>,
    /// For programs and witnesses, so that they crowd out neither batches nor proofs.
    uploads: Arc<Mutex<UploadPool>>,
    remote_witnesses: Arc<Mutex<UploadPool>>,
}

impl Default for UploadPools {
    fn default() -> UploadPools {
        let [batches, proofs, uploads, remote_witnesses] =
            [ROOM_BYTES, ROOM_BYTES, ROOM_BYTES, REMOTE_ROOM_BYTES]
                .map(|size| Arc::new(Mutex::new(UploadPool { size, ..UploadPool::default() })));
        UploadPools { batches, proofs, uploads, remote_witnesses }
    }
}

#[derive(Default)]
struct UploadPool {
    size: u64,
    taken: u64,
    accounts: BTreeMap<Address, u64>,
    /// By the digest of the request.
    places: BTreeMap<Digest, Weak<Place>>,
}

/// One request's part of a room, until its last copy has been answered.
pub(crate) struct Place {
    pub(crate) case: Arc<Case>,
    turns: Arc<Semaphore>,
    room: Arc<Mutex<UploadPool>>,
}

/// One copy's right to go round. It outlives a client that gives up.
pub(crate) struct Turn {
    place: Arc<Place>,
    /// Without it, the copy has taken spare room.
    permit: Option<OwnedSemaphorePermit>,
}

impl UploadPools {
    /// UploadPool is given to bytes that have come. Promises of bytes could take all of it for nothing.
    pub(crate) fn enter(&self, case: Arc<Case>) -> Result<Arc<Place>, ApiError> {
        let shared = match case.request {
            Request::Submit(_) => &self.batches,
            Request::Upload(_) if case.body.bytes().is_none() => &self.remote_witnesses,
            Request::Upload(_) => &self.uploads,
            _ => &self.proofs,
        };
        let (mut room, request) = (shared.lock(), case.request.digest());
        if let Some(place) = room.places.get(&request).and_then(Weak::upgrade)
            && place.case.body.can_stand_for(&case.body)
        {
            return Ok(place);
        }
        if !room.take(case.request.account(), case.body.blob().size) {
            return Err(ApiError::busy("this coordinator has too many uploads in hand"));
        }
        let turns = Arc::new(Semaphore::new(1));
        let place = Arc::new(Place { case, turns, room: shared.clone() });
        room.places.insert(request, Arc::downgrade(&place));
        Ok(place)
    }
}

impl UploadPool {
    fn take(&mut self, account: Address, bytes: u64) -> bool {
        let own = self.accounts.get(&account).copied().unwrap_or(0) + bytes;
        let fits = own <= self.size - self.taken;
        if fits {
            self.accounts.insert(account, own);
            self.taken += bytes;
        }
        fits
    }

    fn give_back(&mut self, account: Address, bytes: u64) {
        self.taken -= bytes;
        let own = self.accounts.remove(&account).unwrap_or(0) - bytes;
        self.accounts.extend((own > 0).then_some((account, own)));
    }
}

impl Place {
    /// Waits until this copy may go round, and says whether others were ahead of it.
    pub(crate) async fn turn(self: Arc<Self>) -> (Arc<Turn>, bool) {
        let permit = self.turns.clone().try_acquire_owned().ok();
        if permit.is_some() || self.take_spare_room() {
            return (Arc::new(Turn { place: self, permit }), false);
        }
        let permit = self.turns.clone().acquire_owned().await.expect("nothing closes it");
        (Arc::new(Turn { place: self, permit: Some(permit) }), true)
    }

    fn take_spare_room(&self) -> bool {
        let (mut room, Case { request, body, .. }) = (self.room.lock(), &*self.case);
        matches!(request, Request::Deliver(_))
            && room.taken < SPARE_BELOW_BYTES
            && room.take(request.account(), body.blob().size)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.permit.is_none() {
            let Case { request, body, .. } = &*self.place.case;
            self.place.room.lock().give_back(request.account(), body.blob().size);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (mut room, request) = (self.room.lock(), &self.case.request);
        room.give_back(request.account(), self.case.body.blob().size);
        // A copy may have taken a new place since this one lost its last holder.
        if room.places.get(&request.digest()).is_some_and(|place| place.strong_count() == 0) {
            room.places.remove(&request.digest());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_account_leaves_room_for_others() {
        let (mut room, proof) = (UploadPool { size: ROOM_BYTES, ..UploadPool::default() }, 4 << 20);
        let [greedy, honest] = [1, 2].map(|number| Address([number; 20]));
        let taken = (0..1_000).take_while(|_| room.take(greedy, proof)).count();
        assert_eq!(taken, 64);
        assert!(room.take(honest, proof));

        room.give_back(honest, proof);
        (0..taken).for_each(|_| room.give_back(greedy, proof));
        assert!(room.taken == 0 && room.accounts.is_empty());
    }
}
