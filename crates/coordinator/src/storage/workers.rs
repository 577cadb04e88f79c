//! This coordinator's workers, and which of them has each long proof and witness.
//!
//! The market says only which coordinators hold a blob. Which worker has it is remembered here, in
//! memory, and learnt afresh from each sweep. So nothing is lost with it at a restart.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::{Digest, JobId, SystemName};
use coppice_protocol::{MAX_WORKERS, PlacementKey, WorkerAddress, WorkerStatus};
use coppice_worker::blobs::WHOLE;
use coppice_worker::{Content, Failure, Finding, LocalWorker, Needs, Order, Worker};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future::ready};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::timeouts::SWEEP_TIMEOUT;

/// A worker with less free space than this is given no new blobs while another has more.
const LEAST_FREE_BYTES: u64 = 64 << 20;

/// A long proof or a witness, and the job by which it is placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Placed {
    /// Whose proof or witness it is.
    pub job: JobId,
    /// Its name.
    pub blob: Blob,
}

/// One worker. A remote one gets a new number each time that it connects.
#[derive(Clone)]
pub(crate) struct Handle {
    number: Option<u64>,
    worker: Arc<dyn Worker>,
}

impl Handle {
    pub(super) fn is_remote(&self) -> bool {
        self.number.is_some()
    }

    pub(super) async fn read(&self, blob: Blob) -> Option<Bytes> {
        self.worker.read(blob, WHOLE).await
    }
}

pub(crate) struct Workers {
    /// The built-in one.
    pub(crate) local: Arc<LocalWorker>,
    remote: Mutex<Remote>,
}

#[derive(Default)]
struct Remote {
    workers: BTreeMap<u64, Arc<dyn Worker>>,
    next_number: u64,
    /// The worker that has synced each blob. Nothing depends on this map's order.
    places: HashMap<Digest, u64>,
}

impl Remote {
    fn place(&self, digest: &Digest) -> Option<Handle> {
        let number = *self.places.get(digest)?;
        Some(Handle { number: Some(number), worker: self.workers.get(&number)?.clone() })
    }
}

impl Workers {
    pub(super) fn new(local: Arc<LocalWorker>) -> Workers {
        Workers { local, remote: Mutex::default() }
    }

    pub(crate) fn built_in(&self) -> Handle {
        Handle { number: None, worker: self.local.clone() }
    }

    pub(crate) fn attach(&self, worker: Arc<dyn Worker>) -> Handle {
        let remote = &mut *self.remote.lock();
        remote.next_number += 1;
        remote.workers.insert(remote.next_number, worker.clone());
        Handle { number: Some(remote.next_number), worker }
    }

    /// The blobs that it had count as missing from now on.
    pub(crate) fn detach(&self, handle: &Handle) {
        let _lost = handle.number.and_then(|number| self.remote.lock().workers.remove(&number));
    }

    /// How many remote workers have been detached.
    pub(super) fn departures(&self) -> u64 {
        let remote = self.remote.lock();
        remote.next_number - remote.workers.len() as u64
    }

    fn remote(&self) -> Vec<Handle> {
        let handle = |(&number, worker): (_, &Arc<_>)| Handle {
            number: Some(number),
            worker: Arc::clone(worker),
        };
        self.remote.lock().workers.iter().map(handle).collect()
    }

    /// The remote workers that take new blobs.
    fn open(&self) -> impl Iterator<Item = (Handle, WorkerStatus)> {
        let status = |handle: Handle| (handle.worker.status(), handle);
        let is_open = |it: &WorkerStatus| it.weight > 0 && it.free_bytes >= LEAST_FREE_BYTES;
        let open = self.remote().into_iter().map(status).filter(move |(it, _)| is_open(it));
        open.map(|(status, handle)| (handle, status)).take(MAX_WORKERS)
    }

    /// The free space of the remote workers that take new blobs, if there are any.
    pub(crate) fn remote_free_bytes(&self) -> Option<u64> {
        self.open().map(|(_, status)| status.free_bytes).reduce(u64::saturating_add)
    }

    /// The built-in worker's status, and then the others'.
    pub(crate) fn statuses(&self) -> Vec<WorkerStatus> {
        let all = [self.built_in()].into_iter().chain(self.remote());
        all.map(|handle| handle.worker.status()).collect()
    }

    /// The longest that a call waits for a turn on any worker's threads.
    pub(crate) fn queue_delay(&self) -> Span {
        self.remote().iter().map(|it| it.worker.status().queue_delay).max().unwrap_or_default()
    }

    /// Where clients should send bytes. The built-in worker is listed only while no other is.
    pub(crate) fn listed(&self) -> Vec<WorkerAddress> {
        let mut listed: Vec<_> = self.open().map(|(_, status)| address(status)).collect();
        listed.sort_by_key(|worker| worker.name);
        if listed.is_empty() { vec![address(self.local.status())] } else { listed }
    }

    /// The worker that clients would choose for a blob, among those that can check `system`.
    pub(crate) fn choose(&self, placed: Placed, system: Option<SystemName>) -> Handle {
        let key = PlacementKey::of(placed.job);
        let can_check = |status: &WorkerStatus| system.is_none_or(|system| !status.is_out(system));
        let score = |it: WorkerStatus| key.score(it.name.as_str().as_bytes(), it.weight.into());
        let able = self.open().filter(|(_, status)| can_check(status));
        let scored = able.map(|(handle, status)| (score(status), handle));
        scored.max_by_key(|(score, _)| *score).map_or_else(|| self.built_in(), |(_, best)| best)
    }

    /// Has a worker carry out `order`, and remembers that it has the blob.
    pub(crate) async fn store(
        &self,
        handle: &Handle,
        order: Order,
        content: Option<Content>,
    ) -> Result<Finding, Failure> {
        let digest = order.blob.digest;
        let finding = handle.worker.store(order, content).await?;
        if let Some(number) = handle.number {
            self.remote.lock().places.insert(digest, number);
        }
        Ok(finding)
    }

    pub(crate) async fn read_whole(&self, blob: Blob) -> Option<Bytes> {
        self.read(blob, WHOLE).await
    }

    /// As much of `range` as the blob has, if any of these workers has it, synced or not.
    pub(crate) async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        if let Some(bytes) = self.local.read(blob, range.clone()).await {
            return Some(bytes);
        }
        let known = self.remote.lock().place(&blob.digest);
        let candidates = known.map_or_else(|| self.remote(), |known| vec![known]);
        let reads = candidates.iter().map(|handle| handle.worker.read(blob, range.clone()));
        std::pin::pin!(reads.collect::<FuturesUnordered<_>>().filter_map(ready)).next().await
    }

    /// Those of `placed` that are on no remote worker, or only on one that is draining.
    pub(super) fn not_remote(&self, placed: &[Placed]) -> Vec<Placed> {
        let stays = |handle: &Handle| handle.worker.status().weight > 0;
        let staying: Vec<_> = self.remote().into_iter().filter(stays).map(|it| it.number).collect();
        let places = &self.remote.lock().places;
        let is_away = |it: &&Placed| !staying.contains(&places.get(&it.blob.digest).copied());
        placed.iter().filter(is_away).copied().collect()
    }

    /// Tells each remote worker what to keep, and learns what it has.
    ///
    /// An `undecided` blob, or one whose place is unknown, is kept wherever it is.
    pub(super) async fn sweep(&self, now: LeaseTime, placed: &[Placed], undecided: &[Digest]) {
        let workers = self.remote();
        let places: Vec<_> = {
            let remote = &mut *self.remote.lock();
            let needed = placed.iter().map(|it| &it.blob.digest).chain(undecided);
            let needed: HashSet<_> =
                if workers.is_empty() { HashSet::new() } else { needed.collect() };
            // A blob that was synced after the market was read is found again by the next sweep.
            remote
                .places
                .retain(|digest, at| needed.contains(digest) && remote.workers.contains_key(at));
            placed
                .iter()
                .map(|it| (it.blob.digest, remote.places.get(&it.blob.digest).copied()))
                .collect()
        };
        let sweep = async |Handle { number, worker }: Handle| {
            let number = number.expect("it is remote");
            let here = places.iter().filter(|(_, at)| at.is_none_or(|at| at == number));
            let decided: Vec<_> = here.map(|(digest, _)| *digest).collect();
            let needs = Needs { now, blobs: [&decided, undecided].concat() };
            let Ok(Ok(held)) = timeout(SWEEP_TIMEOUT, worker.sweep(needs)).await else { return };
            let worker_stays = worker.status().weight > 0;
            let places = &mut self.remote.lock().places;
            for (digest, is_held) in decided.into_iter().zip(held) {
                if is_held {
                    // One that drains gives way to any other that has the blob.
                    if worker_stays || !places.contains_key(&digest) {
                        places.insert(digest, number);
                    }
                } else if places.get(&digest) == Some(&number) {
                    places.remove(&digest);
                }
            }
        };
        join_all(workers.into_iter().map(sweep)).await;
    }
}

fn address(WorkerStatus { name, address, weight, .. }: WorkerStatus) -> WorkerAddress {
    WorkerAddress { name, address, weight }
}
