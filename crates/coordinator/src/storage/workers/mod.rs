//! This coordinator's workers, and which of them has each *placed* blob.
//!
//! A placed blob, such as a long inner proof, has copies on a majority only. The market says which
//! coordinators hold it. Which worker has it is known only here, in memory, and every [`sweep`]
//! learns that afresh. All other blobs are on the coordinator's own disk, with the built-in worker.

mod capacity;
mod directory;
mod drain;
mod roll;
mod space;
mod status;
mod sweep;
mod transport;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Rules, Span};
use coppice_proof::{Digest, MachineName, SpanTask};
use coppice_worker::blobs::Lookup;
use coppice_worker::blobs::{Content, WHOLE};
use coppice_worker::link::MAX_WORKERS;
use coppice_worker::{
    Abstention, Checked, Hops, Lane, LocalWorker, Origin, Source, Worker, WorkerStatus,
};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use self::capacity::Shares;
pub use self::directory::{Booking, Directory};
pub(crate) use self::roll::Roll;
pub(crate) use self::status::Referral;
pub(super) use self::sweep::Memory;
pub(super) use self::transport::BuiltInTransport;

/// A worker with less free space than the longest placed blob is given no new blobs.
const LEAST_FREE_BYTES: u64 = 64 << 20;
/// A worker whose read or write has waited this long for the disk counts as lost, until that ends.
const HUNG_DISK: Span = Span::seconds(10);
/// The longest wait for a remote worker's disk. A gateway waits no longer for a verdict.
const DISK_PATIENCE: Duration = Duration::from_secs(30);

/// One worker of this coordinator.
#[derive(Clone)]
pub struct WorkerHandle {
    /// A remote worker gets a new number each time that it attaches. The built-in worker has none.
    number: Option<u64>,
    pub(crate) worker: Arc<dyn Worker>,
}

/// Lists a remote worker until it is dropped. That worker's blobs count as missing from then on.
pub struct Attachment {
    workers: Arc<Workers>,
    handle: WorkerHandle,
}

/// Where this coordinator has the bytes of an upload, which match their digest.
#[derive(Clone)]
pub(crate) enum Body {
    /// In this process.
    Here(Content),
    /// On a remote worker.
    At(WorkerHandle, Blob),
}

/// The built-in worker, and the remote workers that are attached.
pub struct Workers {
    /// The worker inside this process, on the coordinator's own disk.
    pub built_in: Arc<LocalWorker>,
    /// The workers of every member.
    pub directory: Directory,
    /// Fires when a worker has come or gone.
    pub(crate) changed: Notify,
    roll: Roll,
    state: Mutex<State>,
    shares: Mutex<Shares>,
    pool: Mutex<space::Pool>,
}

#[derive(Default)]
struct State {
    remote: BTreeMap<u64, Remote>,
    last_number: u64,
    /// Counts the blobs that were placed, so that the workers take turns.
    turn: usize,
    /// Counts the work streams, for the same reason.
    streams: usize,
    places: BTreeMap<Digest, Place>,
    /// The blobs of workers that are gone, until each is stored again or is not needed.
    lost: BTreeSet<Blob>,
    /// Those of the lost blobs that their worker has failed to give. Its reads may work again.
    unread: BTreeSet<Blob>,
    /// The latest list of all workers, whether to keep warm, and the last number of those that were told so.
    introduced: (Vec<Source>, bool, u64),
}

struct Remote {
    name: MachineName,
    worker: Arc<dyn Worker>,
    told: sweep::Told,
}

struct Place {
    number: u64,
    size: u64,
    is_synced: bool,
    /// How many sweeps have set out since this was noted.
    age: u32,
}

impl WorkerHandle {
    /// What tells one attachment of a remote worker from every other.
    pub(crate) fn number(&self) -> Option<u64> {
        self.number
    }

    pub(crate) fn is_remote(&self) -> bool {
        self.number.is_some()
    }
}

impl Attachment {
    /// The worker that is attached.
    pub fn handle(&self) -> WorkerHandle {
        self.handle.clone()
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        let (mut state, number) = (self.workers.state.lock(), self.handle.number);
        let number = number.expect("only a remote worker is attached");
        state.remote.remove(&number);
        state.lose_blobs_of(number);
        self.workers.changed.notify_one();
    }
}

impl Body {
    /// Whether this body is as safe as `other`, which has the same bytes. Another worker may be gone.
    pub(crate) fn can_stand_for(&self, other: &Body) -> bool {
        match (self, other) {
            (Body::At(own, _), Body::At(others, _)) => own.number == others.number,
            (own, _) => matches!(own, Body::Here(_)),
        }
    }

    /// The bytes, if they are in this process.
    pub(crate) fn bytes(&self) -> Option<&Bytes> {
        match self {
            Body::Here(content) => Some(content.bytes()),
            Body::At(..) => None,
        }
    }

    /// How long the oldest check has waited at the remote worker that has the bytes.
    pub(crate) fn check_backlog(&self) -> Duration {
        let Body::At(at, _) = self else { return Duration::ZERO };
        at.worker.status().checks.iter().map(|load| load.backlog).max().unwrap_or_default()
    }

    pub(crate) fn blob(&self) -> Blob {
        match self {
            Body::Here(content) => content.blob(),
            Body::At(_, blob) => *blob,
        }
    }
}

impl State {
    fn handle(&self, number: u64) -> Option<WorkerHandle> {
        Some(WorkerHandle {
            number: Some(number),
            worker: self.remote.get(&number)?.worker.clone(),
        })
    }

    fn handles(&self) -> Vec<WorkerHandle> {
        self.remote.keys().filter_map(|number| self.handle(*number)).collect()
    }

    fn lose_blobs_of(&mut self, number: u64) {
        let places = self.places.extract_if(.., |_, place| place.number == number);
        self.lost.extend(places.map(|(digest, it)| Blob { digest, size: it.size }));
    }

    /// Forgets that `blob` is with the worker `at`. If it was synced there, it is now lost.
    fn forget(&mut self, at: &WorkerHandle, blob: Digest) {
        if let Entry::Occupied(place) = self.places.entry(blob)
            && Some(place.get().number) == at.number
        {
            let (digest, Place { size, is_synced, .. }) = place.remove_entry();
            self.lost.extend(is_synced.then_some(Blob { digest, size }));
            self.unread.extend(is_synced.then_some(Blob { digest, size }));
        }
    }

    /// Notes that a worker has `blob`. Fails if that worker has gone meanwhile.
    fn note(&mut self, at: &WorkerHandle, blob: Blob, is_synced: bool) -> Result<(), Abstention> {
        if let Some(number) = at.number {
            self.remote.contains_key(&number).then_some(()).ok_or(Abstention::Unreachable)?;
            if is_synced || !self.places.get(&blob.digest).is_some_and(|it| it.is_synced) {
                self.places
                    .insert(blob.digest, Place { number, size: blob.size, is_synced, age: 0 });
            }
        }
        if is_synced {
            self.stop_missing(blob);
        }
        Ok(())
    }

    fn stop_missing(&mut self, blob: Blob) {
        self.lost.remove(&blob);
        self.unread.remove(&blob);
    }
}

impl Workers {
    pub(super) fn new(built_in: Arc<LocalWorker>, roll: Roll) -> Arc<Workers> {
        let (directory, changed, state, shares, pool) = Default::default();
        Arc::new(Workers { built_in, directory, changed, roll, state, shares, pool })
    }

    /// Puts a remote worker to use, or says why not.
    pub fn attach(self: &Arc<Self>, worker: Arc<dyn Worker>) -> Result<Attachment, String> {
        let (name, state) = (worker.status().name, &mut *self.state.lock());
        if state.remote.values().any(|other| other.name == name) {
            return Err(format!(
                "another worker called {name} is attached; give each its own name"
            ));
        }
        if state.remote.len() >= MAX_WORKERS {
            return Err(format!("a coordinator takes at most {MAX_WORKERS} workers"));
        }
        state.last_number += 1;
        let handle = WorkerHandle { number: Some(state.last_number), worker: worker.clone() };
        state.remote.insert(state.last_number, Remote { name, worker, told: Default::default() });
        self.changed.notify_one();
        Ok(Attachment { workers: self.clone(), handle })
    }

    /// The times that this process has taken.
    pub(crate) fn hops(&self) -> &Hops {
        &self.built_in.hops
    }

    pub(crate) fn built_in_handle(&self) -> WorkerHandle {
        WorkerHandle { number: None, worker: self.built_in.clone() }
    }

    fn remote(&self) -> impl Iterator<Item = (WorkerHandle, WorkerStatus)> + use<> {
        let handles = self.state.lock().handles();
        handles.into_iter().map(|handle| (handle.clone(), handle.worker.status()))
    }

    /// Whether the remote worker with this [number](WorkerHandle::number) is still attached.
    pub(crate) fn is_attached(&self, number: u64) -> bool {
        self.state.lock().remote.contains_key(&number)
    }

    /// The status of each remote worker.
    pub fn statuses(&self) -> Vec<WorkerStatus> {
        self.remote().map(|(_, status)| status).collect()
    }

    /// The remote workers that take new blobs.
    pub fn open(&self) -> Vec<(WorkerHandle, WorkerStatus)> {
        self.remote().filter(|(_, status)| is_open(status)).collect()
    }

    /// Whether a remote worker's disk hangs.
    pub(super) fn has_hung_disk(&self) -> bool {
        self.remote().any(|(_, status)| status.disk_delay >= HUNG_DISK)
    }

    /// The remote worker with this name, or without a name the built-in worker.
    pub fn named(&self, name: Option<MachineName>) -> Option<WorkerHandle> {
        let Some(name) = name else { return Some(self.built_in_handle()) };
        let state = self.state.lock();
        state.handle(*state.remote.iter().find(|(_, remote)| remote.name == name)?.0)
    }

    /// The worker for the next placed blob. That is the built-in worker only if no other is open.
    pub(crate) fn next(&self) -> WorkerHandle {
        self.next_besides(&self.built_in_handle())
    }

    /// The same, if the remote worker `failed` is not open, whatever its latest status says.
    fn next_besides(&self, failed: &WorkerHandle) -> WorkerHandle {
        let (mut open, mut state) = (self.open(), self.state.lock());
        open.retain(|(at, _)| at.number != failed.number);
        state.turn += 1;
        let seat = state.turn.checked_rem(open.len());
        seat.map_or_else(|| self.built_in_handle(), |seat| open.swap_remove(seat).0)
    }

    /// The worker that is known to have `blob`.
    pub(crate) fn holder(&self, blob: Blob) -> Option<WorkerHandle> {
        let state = self.state.lock();
        let remote = state.places.get(&blob.digest).and_then(|place| state.handle(place.number));
        drop(state);
        let is_here = || self.built_in.blobs.doubtful(&[blob]).is_empty();
        remote.or_else(|| is_here().then(|| self.built_in_handle()))
    }

    /// Has the worker `at` get all the bytes of `blob`.
    pub(crate) async fn fetch(&self, at: WorkerHandle, blob: Blob, from: Origin) -> Option<Body> {
        if !at.is_remote() {
            return self.built_in.content(blob, from).await.ok().map(Body::Here);
        }
        timeout(DISK_PATIENCE, at.worker.fetch(blob, from)).await.ok()?.ok()?;
        self.state.lock().note(&at, blob, false).ok()?;
        Some(Body::At(at, blob))
    }

    /// Hands a placed blob that came to this process to a remote worker, if one takes it.
    pub(crate) async fn place(&self, body: &Body) -> Option<Body> {
        let (Body::Here(content), blob) = (body, body.blob()) else { return None };
        let at = Some(self.holder(blob).unwrap_or_else(|| self.next()));
        self.fetch(at.filter(WorkerHandle::is_remote)?, blob, Origin::Given(content.clone())).await
    }

    /// Syncs `body` where it is, or with another worker if that one will not. See [`Worker::store`].
    pub(crate) async fn store(
        &self,
        body: &Body,
        lane: Lane,
        until: LeaseTime,
    ) -> Result<(), Abstention> {
        let held = Origin::Pulled(Vec::new(), lane);
        let (at, content) = match body {
            Body::Here(content) => {
                (self.built_in_handle(), content.clone().urgent_if(lane == Lane::Tight))
            }
            Body::At(at, blob) => match self.store_at(at, *blob, held, until).await {
                Ok(()) => return Ok(()),
                Err(failure) => {
                    let content = self.content(body).await.ok_or(failure)?;
                    let fits = blob.size <= Rules::MOST_PLACED_BYTES;
                    (if fits { self.next_besides(at) } else { self.built_in_handle() }, content)
                }
            },
        };
        self.store_at(&at, body.blob(), Origin::Given(content), until).await
    }

    /// Nothing counts as stored on a worker that drains: see [`drain`].
    pub(super) async fn store_at(
        &self,
        at: &WorkerHandle,
        blob: Blob,
        origin: Origin,
        until: LeaseTime,
    ) -> Result<(), Abstention> {
        at.stays()?;
        if at.is_remote() {
            self.roll.set(&*at.worker, true).await;
        }
        let stored = at.worker.store(blob, origin, until);
        match at.is_remote() {
            true => timeout(DISK_PATIENCE, stored).await.or(Err(Abstention::Unreachable))??,
            false => stored.await?,
        }
        let mut state = self.state.lock();
        at.stays()?;
        state.note(at, blob, true)
    }

    /// Checks `body` where it is, unless that worker's backend is out. This node checks a `share` of
    /// all such proofs. See [`Worker::check`].
    pub(crate) async fn check(
        &self,
        body: &Body,
        task: Box<SpanTask>,
        share: f64,
        is_tight: bool,
    ) -> Checked {
        let system = task.top.profile.system;
        let backend = self.built_in.checkers.backends().find(|backend| *backend == system);
        let remote = match body {
            Body::At(at, _)
                if backend.is_none() || !capacity::is_out(&at.worker.status(), system) =>
            {
                Some(at)
            }
            _ => None,
        };
        self.shares.lock().note(backend, remote.is_some(), share, body.blob());
        if let Some(at) = remote {
            let lane =
                if is_tight { coppice_worker::Lane::Proofs } else { coppice_worker::Lane::Bulk };
            return at.worker.check(body.blob(), Origin::Pulled(Vec::new(), lane), task).await;
        }
        let content = self.content(body).await.ok_or(Abstention::NoBytes)?;
        self.built_in.checkers.check(task, content.into_bytes(), is_tight).await
    }

    /// The bytes of `body`, in this process.
    pub(crate) async fn content(&self, body: &Body) -> Option<Content> {
        match body {
            Body::Here(content) => Some(content.clone()),
            Body::At(at, blob) => {
                let bytes =
                    timeout(DISK_PATIENCE, at.worker.read(*blob, WHOLE)).await.ok()?.held()?;
                Some(Content::new(bytes)).filter(|content| content.blob() == *blob)
            }
        }
    }

    /// As much of `range` as the blob has, if a remote worker has it. After a restart, the place of an
    /// undecided blob is unknown, so every worker is asked. A holder that cannot give it is none.
    pub(super) async fn read_remote(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        let known = self.holder(blob).filter(WorkerHandle::is_remote);
        let asked = known.clone().map_or_else(|| self.state.lock().handles(), |known| vec![known]);
        let reads = asked.iter().map(|at| at.worker.read(blob, range.clone()));
        let search = async {
            let (mut reads, mut otherwise) = (FuturesUnordered::from_iter(reads), Lookup::Absent);
            while let Some(answer) = reads.next().await {
                match answer {
                    Lookup::Held(_) => return answer,
                    Lookup::Absent => {}
                    Lookup::Unknown => otherwise = answer,
                }
            }
            otherwise
        };
        let found = timeout(HUNG_DISK.into(), search).await.unwrap_or(Lookup::Unknown);
        if let (false, Some(holder)) = (found.is_held(), &known) {
            self.state.lock().forget(holder, blob.digest);
        }
        found
    }
}

fn is_open(status: &WorkerStatus) -> bool {
    !status.is_draining && status.free_bytes >= LEAST_FREE_BYTES && status.disk_delay < HUNG_DISK
}
