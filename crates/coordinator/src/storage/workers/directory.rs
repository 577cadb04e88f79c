//! The workers of every member, as each member has announced them.
//!
//! The directory is advice, and stays outside the log. A wrong entry costs a push or a pull its time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use coppice_proof::{Address, MachineName};
use coppice_worker::Source;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{MAX_WORKERS, WorkerHandle, Workers, is_open};

/// No worker of a member is pushed to once that member's announcement is this old.
const FRESH: Duration = Duration::from_secs(3);
/// A host's name has at most 253 bytes.
const MAX_ADDRESS_BYTES: usize = 260;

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
    /// Counts the pushes, so that the member's workers take turns.
    turn: usize,
}

impl Entry {
    fn source(&self, coordinator: Address, listing: Option<&Listing>) -> Source {
        let address = listing.map_or(&self.peer, |it| &it.address).clone();
        Source { coordinator, worker: listing.map(|it| it.name), address }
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

    /// The worker of `member` to which the next placed blob goes.
    pub fn next(&self, member: Address) -> Option<Source> {
        let mut members = self.0.lock();
        let entry = members.entries.get_mut(&member)?;
        entry.turn += 1;
        let is_fresh = entry.heard_at.is_some_and(|at| at.elapsed() < FRESH);
        let open = Vec::from_iter(entry.workers.iter().filter(|it| is_fresh && it.is_open));
        Some(entry.source(member, entry.turn.checked_rem(open.len()).map(|seat| open[seat])))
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

    /// The workers that have yet to be told that `peers` are all the workers. Each is given only once.
    pub(crate) fn not_introduced_to(&self, peers: &[Source]) -> Vec<WorkerHandle> {
        let state = &mut *self.state.lock();
        let (known, last) =
            mem::replace(&mut state.introduced, (peers.to_vec(), state.last_number));
        let all = state.handles().into_iter().chain([self.built_in_handle()]);
        all.filter(|at| known != peers || at.number > Some(last)).collect()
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
