//! The workers of every member, as each member has announced them.
//!
//! The directory is advice, and stays outside the log. A wrong entry costs a push or a pull its time.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use coppice_proof::{Address, MachineName};
use coppice_protocol::balance::{self, Load, Transfer};
use coppice_worker::{Lane, Source};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::{MAX_WORKERS, WorkerHandle, Workers, is_open};

/// No worker of a member is pushed to once that member's announcement is this old.
const FRESH: Duration = Duration::from_secs(3);
/// A host's name has at most 253 bytes.
const MAX_ADDRESS_BYTES: usize = 260;
/// The most that may be on its way to one worker in the bulk lane. That is half of what it keeps for one sender.
const BULK_BYTES_PER_WORKER: u64 = 128 << 20;

/// One remote worker, as its coordinator announces it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    name: MachineName,
    address: String,
    is_open: bool,
}

/// The workers of every member.
#[derive(Default)]
pub struct Directory(Mutex<Members>);

#[derive(Default)]
struct Members {
    own: Option<Address>,
    entries: BTreeMap<Address, Entry>,
}

#[derive(Default)]
struct Entry {
    /// The member's peer port, where its built-in worker is reached.
    peer: String,
    workers: Vec<Listing>,
    heard_at: Option<Instant>,
    /// The workers to which this coordinator pushes, in each lane.
    targets: BTreeMap<Lane, Vec<(Target, Load)>>,
}

/// A worker that takes pushes, and the room that is left for them.
struct Target {
    source: Source,
    room: Arc<Semaphore>,
}

/// Some bytes on their way to one worker, until this is dropped.
pub struct Booking {
    pub(crate) to: Source,
    pub(crate) transfer: Transfer,
    _room: Option<OwnedSemaphorePermit>,
}

impl Entry {
    fn source(&self, coordinator: Address, listing: Option<&Listing>) -> Source {
        let address = listing.map_or(&self.peer, |it| &it.address).clone();
        Source { coordinator, worker: listing.map(|it| it.name), address }
    }

    /// The open workers, or else the built-in worker. Each keeps its load for as long as it stays among them.
    fn targets(&mut self, member: Address, lane: Lane) -> &mut [(Target, Load)] {
        let is_fresh = self.heard_at.is_some_and(|at| at.elapsed() < FRESH);
        let listings = self.workers.iter().filter(|it| is_fresh && it.is_open);
        let mut open = Vec::from_iter(listings.map(|it| self.source(member, Some(it))));
        if open.is_empty() {
            open.push(self.source(member, None));
        }
        let targets = self.targets.entry(lane).or_default();
        targets.retain(|(it, _)| open.contains(&it.source));
        open.retain(|source| targets.iter().all(|(it, _)| it.source != *source));
        let room = || Arc::new(Semaphore::new(BULK_BYTES_PER_WORKER as usize));
        targets.extend(
            open.into_iter().map(|source| (Target { source, room: room() }, Load::default())),
        );
        targets
    }
}

impl Directory {
    /// Lists just these `members`, each at its peer port. The workers of a member that has left lose
    /// their rights with it.
    pub(crate) fn set_members(&self, own: Address, members: BTreeMap<Address, String>) {
        let known = &mut *self.0.lock();
        known.own = Some(own);
        known.entries.retain(|address, _| members.contains_key(address));
        for (address, peer) in members {
            known.entries.entry(address).or_default().peer = peer;
        }
    }

    /// Takes in a member's announcement.
    pub(crate) fn hear(&self, member: Address, mut workers: Vec<Listing>) {
        workers.retain(|worker| worker.address.len() <= MAX_ADDRESS_BYTES);
        workers.truncate(MAX_WORKERS);
        if let Some(entry) = self.0.lock().entries.get_mut(&member) {
            (entry.workers, entry.heard_at) = (workers, Some(Instant::now()));
        }
    }

    /// Forgets the workers that a `member` has `revoked`.
    pub(crate) fn delist(&self, member: Address, revoked: &BTreeSet<MachineName>) {
        if let Some(entry) = self.0.lock().entries.get_mut(&member) {
            entry.workers.retain(|worker| !revoked.contains(&worker.name));
        }
    }

    /// Every worker of every member. Those of a member that is down stay listed, as they serve pulls.
    pub fn all(&self) -> Vec<Source> {
        let of = |(&member, entry): (_, &Entry)| {
            let listings = entry.workers.iter().map(Some).chain([None]);
            Vec::from_iter(listings.map(|listing| entry.source(member, listing)))
        };
        self.0.lock().entries.iter().flat_map(of).collect()
    }

    /// A member's remote worker with this name, or without a name its built-in worker.
    pub(crate) fn find(&self, member: Address, name: Option<MachineName>) -> Option<Source> {
        let members = self.0.lock();
        let entry = members.entries.get(&member)?;
        let listing = entry.workers.iter().find(|worker| Some(worker.name) == name);
        (listing.is_some() == name.is_some()).then(|| entry.source(member, listing))
    }

    /// Chooses the worker of `member` for so many `bytes` of placed blobs, by [its pace](balance).
    /// In the bulk lane it waits until that worker has room.
    pub(crate) async fn book(&self, member: Address, lane: Lane, bytes: u64) -> Option<Booking> {
        let (to, room, transfer) = {
            let mut members = self.0.lock();
            let targets = members.entries.get_mut(&member)?.targets(member, lane);
            let (Target { source, room }, transfer) = balance::choose(targets, bytes)?;
            (source.clone(), room.clone(), transfer)
        };
        let share = if lane == Lane::Bulk { bytes.min(BULK_BYTES_PER_WORKER) } else { 0 };
        Some(Booking { to, transfer, _room: room.acquire_many_owned(share as u32).await.ok() })
    }
}

impl Workers {
    /// What this coordinator announces.
    pub(crate) fn listings(&self) -> Vec<Listing> {
        let listings = self.remote().filter_map(|(_, status)| {
            Some(Listing { name: status.name, is_open: is_open(&status), address: status.address? })
        });
        listings.collect()
    }

    /// The workers that have yet to be told that `peers` are all the workers, and whether to `keep_warm`. Each is given only once.
    pub(crate) fn not_introduced_to(&self, peers: &[Source], keep_warm: bool) -> Vec<WorkerHandle> {
        let state = &mut *self.state.lock();
        let (known, kept_warm, last) =
            mem::replace(&mut state.introduced, (peers.to_vec(), keep_warm, state.last_number));
        let all = state.handles().into_iter().chain([self.built_in_handle()]);
        all.filter(|at| known != peers || kept_warm != keep_warm || at.number > Some(last))
            .collect()
    }

    /// How other workers reach one worker of this coordinator.
    pub(crate) fn source(&self, at: &WorkerHandle) -> Option<Source> {
        let coordinator = self.directory.0.lock().own?;
        if !at.is_remote() {
            return self.directory.find(coordinator, None);
        }
        let status = at.worker.status();
        Some(Source { coordinator, worker: Some(status.name), address: status.address? })
    }
}
