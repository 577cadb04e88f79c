//! Takes groups to one peer, and bounds what a slow or dead peer can cost.
//!
//! A long blob never rides in a parcel. The worker that has it pushes it to a worker of the peer while
//! the parcel is on its way, so a verdict still takes one round trip.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::balance::Transfer;
use coppice_protocol::codec;
use coppice_worker::{Hop, Lane, Source, until_sent};
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::gather::PATIENCE;
use super::group::Group;
use super::grouping::Grouping;
use super::widening::time_for_bytes;
use super::{Case, Gatherer, Report, has_majority_copies};
use crate::peers::Topic;
use crate::storage::{Booking, is_long};
use crate::strain::Strain;

/// The most that may be on its way to one peer from one queue, or wait there for its report.
const CAPACITY_BYTES: u64 = 128 << 20;
/// What the smallest group counts as, which bounds the number of calls as well.
const LEAST_BYTES: u64 = CAPACITY_BYTES / 1024;
/// Proofs that have waited this long for capacity are set aside. A dead peer's are settled sooner.
const SET_ASIDE_AFTER: Duration = Duration::from_millis(250);
/// A push that waits for nothing takes at most this long anywhere on Earth, besides the time for its bytes.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct Courier {
    gatherer: Arc<Gatherer>,
    pub(super) peer: Address,
    grouping: Grouping,
    capacity: Arc<Semaphore>,
    /// Parcels queue here and not in the network, where their wait could not be timed.
    link: Arc<Semaphore>,
}

/// The couriers of one queue.
pub(super) struct Couriers {
    gatherer: Arc<Gatherer>,
    grouping: Grouping,
    couriers: BTreeMap<Address, Courier>,
}

impl Couriers {
    pub(super) fn new(gatherer: Arc<Gatherer>, grouping: Grouping) -> Couriers {
        Couriers { gatherer, grouping, couriers: BTreeMap::new() }
    }

    /// One for each of `colleagues`, who change with the membership.
    pub(super) fn to(&mut self, colleagues: &[Address]) -> Vec<Courier> {
        self.couriers.retain(|peer, _| colleagues.contains(peer));
        let unsent_limit = self.gatherer.peers.unsent_limit().unwrap_or(0);
        let courier = |&peer| {
            let unused = || Courier {
                gatherer: self.gatherer.clone(),
                peer,
                grouping: self.grouping,
                capacity: Arc::new(Semaphore::new(CAPACITY_BYTES as usize)),
                link: Arc::new(Semaphore::new(unsent_limit as usize)),
            };
            self.couriers.entry(peer).or_insert_with(unused).clone()
        };
        colleagues.iter().map(courier).collect()
    }
}

impl Gatherer {
    pub(super) fn pack(&self, group: &Group, pushes: &[Option<Source>]) -> Bytes {
        self.peers.message(Topic::Vet, &group.parcel(self.replica.applied(), pushes, &self.workers))
    }
}

impl Courier {
    pub(super) fn is_for_proofs(&self) -> bool {
        self.grouping.is_for_proofs
    }

    /// Delivers a group, and brings the peer's report back. A group without long blobs comes `packed`,
    /// since every peer gets the same parcel.
    ///
    /// A group that has found room is seen through. One that is still waiting for room when the others
    /// have `settled` it is dropped, and left to repair.
    pub(super) async fn deliver(
        &self,
        group: &Group,
        packed: Option<Bytes>,
        settled: impl Future,
    ) -> Option<Report> {
        let (mut settled, began) = (pin!(settled), Instant::now());
        let (_room, is_set_aside) = tokio::select! {
            biased;
            room = self.room_for(group) => room,
            _ = &mut settled => return None,
        };
        let note_wait = if packed.is_some() { Strain::note_parcel } else { Strain::note_pushes };
        let call = async {
            match packed {
                Some(parcel) => self.send(parcel).await,
                None => self.push_and_send(group, is_set_aside, began).await,
            }
        };
        let Some((answer, waited)) = tokio::time::timeout(PATIENCE, call).await.ok()? else {
            self.is_for_proofs().then(|| self.gatherer.strain.note_failed_link(self.peer));
            return None;
        };
        if let Some(waited) = waited
            && self.is_for_proofs()
            && settled.now_or_never().is_none()
        {
            note_wait(&self.gatherer.strain, self.peer, waited);
        }
        codec::decode::<Report>(&answer).filter(|report| report.attestation.fits_a_record())
    }

    /// Waits for capacity, which the peer's checks may hold for long. Says whether the peer has been
    /// asked to set the group's proofs aside meanwhile.
    async fn room_for(&self, group: &Group) -> (Option<SemaphorePermit<'_>>, bool) {
        let size = group.bytes().clamp(LEAST_BYTES, CAPACITY_BYTES) as u32;
        let (mut is_set_aside, queued) = (false, Arc::new(Instant::now()));
        let set_aside = async {
            sleep(SET_ASIDE_AFTER).await;
            is_set_aside = true;
            // A slow backend has a rate of its own, and must hold up no other system's offers.
            if !self.gatherer.workers.is_a_backend_behind() {
                self.gatherer.strain.watch_wait_for_room(self.peer, &queued);
            }
            let name = |it: &Arc<Case>| (it.sealed.clone(), it.worker(&self.gatherer.workers));
            let proofs = Vec::from_iter(group.cases.iter().map(name));
            Box::pin(self.gatherer.ask_to_set_aside(self.peer, proofs)).await;
            pending().await
        };
        let room = tokio::select! {
            biased;
            room = self.capacity.acquire_many(size) => room,
            never = set_aside, if self.is_for_proofs() => never,
        };
        (room.ok(), is_set_aside)
    }

    /// The answer to a `parcel`, and how long the parcel waited for the link.
    async fn send(&self, mut parcel: Bytes) -> Option<(Bytes, Option<Duration>)> {
        let queued = Instant::now();
        if let Some(limit) = self.gatherer.peers.unsent_limit() {
            let size = parcel.len().min(limit as usize) as u32;
            parcel = until_sent(parcel, self.link.clone().acquire_many_owned(size).await);
        }
        let waited = queued.elapsed();
        Some((self.call(parcel).await?, Some(waited)))
    }

    async fn call(&self, parcel: Bytes) -> Option<Bytes> {
        self.gatherer.peers.call(self.peer, self.grouping.lane, parcel).await.ok()
    }

    /// The same for a group with long blobs, and the longest wait of their pushes: in the worker's queue, or
    /// on a line that is full of others' bytes. A group that needs no push says nothing of the link.
    async fn push_and_send(
        &self,
        group: &Group,
        is_set_aside: bool,
        began: Instant,
    ) -> Option<(Bytes, Option<Duration>)> {
        let cases = || group.cases.iter();
        let whole = self.book_whole(group).await;
        let (mut targets, mut pushes) = (Vec::new(), Vec::new());
        for (case, had_spread) in cases().zip(&group.has_spread) {
            let target = self.target(case, *had_spread || is_set_aside, whole.as_ref()).await;
            self.gatherer.workers.hops().note(case.cargo, Hop::Room, began.elapsed());
            targets.push(target.as_ref().map(|(to, _)| to.clone()));
            pushes.extend(target.map(|(to, transfer)| self.push(case, to, transfer)));
        }
        let due_at = Instant::now() + LONGEST_ROUND_TRIP + time_for_bytes(group.bytes());
        let overdue = || targets.iter().any(Option::is_some).then(|| due_at.elapsed());
        let mut call = self.call(self.gatherer.pack(group, &targets)).boxed();
        let watched = async {
            let due_at = Arc::new(due_at);
            self.is_for_proofs().then(|| self.gatherer.strain.watch_pushes(self.peer, &due_at));
            join_all(pushes).await
        };
        let waits = tokio::select! {
            biased;
            waits = watched => waits,
            answer = &mut call => return Some((answer?, overdue())),
        };
        let waited = waits.iter().copied().fold(overdue(), Option::max);
        if waits.contains(&None) {
            whole.iter().for_each(|it| it.transfer.fail());
            // The peer would wait for bytes that are not coming.
            call = self.call(self.gatherer.pack(group, &[])).boxed();
        }
        Some((call.await?, waited))
    }

    /// The one worker that gets all of a group of loose witnesses, so that a slow worker holds up only its own groups.
    /// Any other group is spread, since several connections carry it sooner.
    async fn book_whole(&self, group: &Group) -> Option<Booking> {
        (group.is_placed() && group.cases.iter().all(|it| it.lane() == Lane::Bulk)).then_some(())?;
        self.gatherer.workers.directory.book(self.peer, Lane::Bulk, group.bytes()).await
    }

    /// The worker to which a case's bytes are pushed, unless they are short or have gone round by another
    /// way. Clients send copies elsewhere during a wait, and a link that carried all would never catch up.
    async fn target(
        &self,
        case: &Case,
        had_spread: bool,
        whole: Option<&Booking>,
    ) -> Option<(Source, Option<Transfer>)> {
        let Gatherer { replica, workers, .. } = &*self.gatherer;
        // This node's own examination may be one of the groups that have brought the bytes.
        let has_spread = || replica.holdings.lock().has_spread(&case.request, 1);
        if had_spread || !is_long(case.body.blob()) || has_spread() {
            None
        } else if let Some(whole) = whole {
            Some((whole.to.clone(), None))
        } else if has_majority_copies(&case.request) {
            let (lane, bytes) = (case.lane(), case.body.blob().size);
            let booking = workers.directory.book(self.peer, lane, bytes).await?;
            Some((booking.to, Some(booking.transfer)))
        } else {
            Some((workers.directory.find(self.peer, None)?, None))
        }
    }

    /// Says how long the push waited, if it arrived. The log's acceptance of a placed blob ends its push.
    async fn push(&self, case: &Case, to: Source, transfer: Option<Transfer>) -> Option<Duration> {
        let Gatherer { replica, workers, strain, .. } = &*self.gatherer;
        let (from, blob) = (case.worker(workers), case.body.blob());
        let (push, began) = (from.worker.push(blob, to, case.lane()), Instant::now());
        let timer = self.is_for_proofs().then(|| strain.time_push(self.peer, blob.size));
        let pushed = if has_majority_copies(&case.request) {
            let check_state = replica.holdings.lock().check_state(&case.request)?;
            check_state.accepted.run_until_cancelled(push).await?
        } else {
            push.await
        };
        transfer.filter(|_| pushed.is_err()).inspect(Transfer::fail);
        timer.filter(|_| pushed.is_ok()).into_iter().for_each(|timer| timer.arrived());
        let waited = Duration::from(pushed.ok()?);
        workers.hops().note(case.cargo, Hop::PushWait, waited);
        workers.hops().note(case.cargo, Hop::Push, began.elapsed().saturating_sub(waited));
        Some(waited)
    }
}
