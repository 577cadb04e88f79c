//! Takes groups to one peer, and bounds what a slow or dead peer can cost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::Address;
use tokio::sync::Semaphore;

use super::Report;
use crate::codec;
use crate::machine::Lane;
use crate::peers::Peers;

/// How long a coordinator is given to report on a group. One that is merely backlogged will, and to
/// give up sooner would waste its work. A client does not wait for this, but tries elsewhere.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// The most that may be on its way to one peer in one lane, or wait there for its report.
const CAPACITY_BYTES: usize = 128 << 20;
/// What the smallest group counts as, which bounds the number of calls as well.
const LEAST_BYTES: usize = CAPACITY_BYTES / 1024;

/// An encoded group.
#[derive(Clone)]
pub(super) struct Message {
    /// Without the bytes that have been sent before, if there are any such. It is tried first.
    pub(super) brief: Option<Bytes>,
    pub(super) full: Bytes,
}

pub(super) struct Courier {
    peers: Arc<Peers>,
    peer: Address,
    lane: Lane,
    capacity: Arc<Semaphore>,
}

/// The couriers of one lane.
pub(super) struct Couriers {
    peers: Arc<Peers>,
    lane: Lane,
    capacities: BTreeMap<Address, Arc<Semaphore>>,
}

impl Couriers {
    pub(super) fn new(peers: Arc<Peers>, lane: Lane) -> Couriers {
        Couriers { peers, lane, capacities: BTreeMap::new() }
    }

    /// One for each of `colleagues`, who change with the membership.
    pub(super) fn to(&mut self, colleagues: &[Address]) -> Vec<Courier> {
        self.capacities.retain(|peer, _| colleagues.contains(peer));
        let courier = |&peer| {
            let unused = || Arc::new(Semaphore::new(CAPACITY_BYTES));
            let capacity = self.capacities.entry(peer).or_insert_with(unused).clone();
            Courier { peers: self.peers.clone(), peer, lane: self.lane, capacity }
        };
        colleagues.iter().map(courier).collect()
    }
}

impl Courier {
    pub(super) fn peer(&self) -> Address {
        self.peer
    }

    /// Delivers a group, and brings the peer's report back.
    ///
    /// A group that has set out is seen through, so that the peer has the bytes too. One that is
    /// still waiting for room when the others have `settled` it is dropped, and left to repair.
    /// One that has had to wait asks to be abridged anew. Its clients have sent copies elsewhere
    /// meanwhile, and a link that carried them all would never catch up.
    pub(super) async fn deliver(
        self,
        mut message: Message,
        abridge: impl FnOnce() -> Option<Bytes>,
        settled: impl Future,
    ) -> Option<Report> {
        let size = message.full.len().clamp(LEAST_BYTES, CAPACITY_BYTES) as u32;
        let _room = match self.capacity.try_acquire_many(size) {
            Ok(room) => room,
            Err(_) => {
                let room = tokio::select! {
                    biased;
                    room = self.capacity.acquire_many(size) => room.ok()?,
                    _ = settled => return None,
                };
                message.brief = abridge();
                room
            }
        };
        let call = async {
            if let Some(brief) = message.brief
                && let Ok(answer) = self.peers.call(self.peer, self.lane, brief).await
            {
                return Ok(answer);
            }
            self.peers.call(self.peer, self.lane, message.full).await
        };
        let answer = tokio::time::timeout(PATIENCE, call).await.ok()?.ok()?;
        codec::decode::<Report>(&[], &answer).filter(|report| report.attestation.fits_a_record())
    }
}
