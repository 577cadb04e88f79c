//! The memory for the uploads that a gateway has in hand while they are vetted.
//!
//! Proofs have a room of their own, since one that is turned away may cost a bond. Copies of a request
//! share one place, and no account takes more than it leaves free.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use coppice_proof::{Address, Digest};
use coppice_protocol::ApiError;
use coppice_protocol::log::Request;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Case;

/// The bytes of batches that a gateway holds, and the same again of proofs.
const ROOM_BYTES: u64 = 512 << 20;
/// How many copies of a request go round at once. A proof's resend need not wait for a stuck original.
const BATCH_COPIES: usize = 1;
const PROOF_COPIES: usize = 2;

#[derive(Default)]
pub(crate) struct Rooms {
    batches: Arc<Mutex<Room>>,
    proofs: Arc<Mutex<Room>>,
}

#[derive(Default)]
struct Room {
    taken: u64,
    accounts: BTreeMap<Address, u64>,
    /// By the digest of the request.
    places: BTreeMap<Digest, Weak<Place>>,
}

/// One request's part of a room, until its last copy has been answered.
pub(crate) struct Place {
    pub(crate) case: Arc<Case>,
    turns: Arc<Semaphore>,
    room: Arc<Mutex<Room>>,
}

/// One copy's right to go round. It outlives a client that gives up.
pub(crate) struct Turn {
    _place: Arc<Place>,
    _permit: OwnedSemaphorePermit,
}

impl Rooms {
    /// Room is given to bytes that have come. Promises of bytes could take all of it for nothing.
    pub(crate) fn enter(&self, case: Case) -> Result<Arc<Place>, ApiError> {
        let (shared, copies) = match case.request {
            Request::Submit(_) => (&self.batches, BATCH_COPIES),
            _ => (&self.proofs, PROOF_COPIES),
        };
        let (mut room, request) = (shared.lock(), case.request.digest());
        if let Some(place) = room.places.get(&request).and_then(Weak::upgrade) {
            return Ok(place);
        }
        if !room.take(case.request.account(), case.content.blob().size) {
            return Err(ApiError::busy("this coordinator has too many uploads in hand"));
        }
        let turns = Arc::new(Semaphore::new(copies));
        let place = Arc::new(Place { case: Arc::new(case), turns, room: shared.clone() });
        room.places.insert(request, Arc::downgrade(&place));
        Ok(place)
    }
}

impl Room {
    fn take(&mut self, account: Address, bytes: u64) -> bool {
        let own = self.accounts.get(&account).copied().unwrap_or(0) + bytes;
        let fits = own <= ROOM_BYTES - self.taken;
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
        let has_waited = self.turns.available_permits() == 0;
        let permit = self.turns.clone().acquire_owned().await.expect("nothing closes it");
        (Arc::new(Turn { _place: self, _permit: permit }), has_waited)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (mut room, request) = (self.room.lock(), &self.case.request);
        room.give_back(request.account(), self.case.content.blob().size);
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
        let (mut room, proof) = (Room::default(), 4 << 20);
        let [greedy, honest] = [1, 2].map(|number| Address([number; 20]));
        let taken = (0..1_000).take_while(|_| room.take(greedy, proof)).count();
        assert_eq!(taken, 64);
        assert!(room.take(honest, proof));

        room.give_back(honest, proof);
        (0..taken).for_each(|_| room.give_back(greedy, proof));
        assert!(room.taken == 0 && room.accounts.is_empty());
    }
}
