//! Takes groups to one peer, and bounds what a slow or dead peer can cost.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::Report;
use crate::machine::Lane;
use crate::peers::Peers;
use crate::strain::Strain;

/// How long a coordinator is given to report on a group. One that is merely backlogged will, and to
/// give up sooner would waste its work. A client does not wait for this, but tries elsewhere.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// The most that may be on its way to one peer in one lane, or wait there for its report.
const CAPACITY_BYTES: usize = 128 << 20;
/// What the smallest group counts as, which bounds the number of calls as well.
const LEAST_BYTES: usize = CAPACITY_BYTES / 1024;
/// Too little changes in less time than this to be worth encoding a group again.
const STALE: Duration = Duration::from_millis(100);

/// An encoded group.
#[derive(Clone)]
pub(super) struct Message {
    /// Without the bytes that have been sent before, if there are any such. It is tried first.
    pub(super) brief: Option<Bytes>,
    pub(super) full: Bytes,
}

/// A message that keeps its place on the link until the network has sent it.
struct Unsent {
    message: Bytes,
    _place: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

#[derive(Clone)]
pub(super) struct Courier {
    peers: Arc<Peers>,
    strain: Arc<Strain>,
    peer: Address,
    lane: Lane,
    capacity: Arc<Semaphore>,
    /// Groups queue here and not in the network, where they could no longer be abridged.
    link: Arc<Semaphore>,
}

/// The couriers of one lane.
pub(super) struct Couriers {
    peers: Arc<Peers>,
    strain: Arc<Strain>,
    lane: Lane,
    couriers: BTreeMap<Address, Courier>,
}

impl Couriers {
    pub(super) fn new(peers: Arc<Peers>, strain: Arc<Strain>, lane: Lane) -> Couriers {
        Couriers { peers, strain, lane, couriers: BTreeMap::new() }
    }

    /// One for each of `colleagues`, who change with the membership.
    pub(super) fn to(&mut self, colleagues: &[Address]) -> Vec<Courier> {
        self.couriers.retain(|peer, _| colleagues.contains(peer));
        let courier = |&peer| {
            let unused = || Courier {
                peers: self.peers.clone(),
                strain: self.strain.clone(),
                peer,
                lane: self.lane,
                capacity: Arc::new(Semaphore::new(CAPACITY_BYTES)),
                link: Arc::new(Semaphore::new(self.peers.unsent_limit().unwrap_or(0) as usize)),
            };
            self.couriers.entry(peer).or_insert_with(unused).clone()
        };
        colleagues.iter().map(courier).collect()
    }
}

impl Courier {
    pub(super) fn peer(&self) -> Address {
        self.peer
    }

    pub(super) fn is_for_proofs(&self) -> bool {
        self.lane == Lane::Proofs
    }

    /// Delivers a group, and brings the peer's report back.
    ///
    /// A group that has found room is seen through, so that the peer has the bytes too. One that is
    /// still waiting for it when the others have `settled` it is dropped, and left to repair.
    /// One that has had to wait asks to be abridged anew. Its clients have sent copies elsewhere
    /// meanwhile, and a link that carried them all would never catch up.
    pub(super) async fn deliver(
        self,
        Message { brief, full }: Message,
        abridge: impl FnOnce() -> Option<Bytes>,
        settled: impl Future,
    ) -> Option<Report> {
        let (since, mut settled) = (Instant::now(), pin!(settled));
        let size = full.len().clamp(LEAST_BYTES, CAPACITY_BYTES) as u32;
        let _room = tokio::select! {
            biased;
            room = self.capacity.acquire_many(size) => room,
            _ = &mut settled => return None,
        };
        let (queued, mut waited) = (Instant::now(), Duration::ZERO);
        let call = async {
            let place = self.place_for(&full).await;
            waited = queued.elapsed();
            let brief = if since.elapsed() < STALE { brief } else { abridge() };
            match (self.send(brief.clone().unwrap_or(full.clone()), place).await, brief) {
                (None, Some(_)) => self.send(full, None).await,
                (answer, _) => answer,
            }
        };
        let answer = tokio::time::timeout(PATIENCE, call).await.ok()??;
        if self.is_for_proofs() && settled.now_or_never().is_none() {
            self.strain.note_link(self.peer, waited);
        }
        codec::decode::<Report>(&answer).filter(|report| report.attestation.fits_a_record())
    }

    async fn place_for(&self, message: &Bytes) -> Option<OwnedSemaphorePermit> {
        let size = message.len().min(self.peers.unsent_limit()? as usize);
        self.link.clone().acquire_many_owned(size as u32).await.ok()
    }

    async fn send(&self, message: Bytes, place: Option<OwnedSemaphorePermit>) -> Option<Bytes> {
        let message = match place {
            Some(_place) => Bytes::from_owner(Unsent { message, _place }),
            None => message,
        };
        self.peers.call(self.peer, self.lane, message).await.ok()
    }
}
