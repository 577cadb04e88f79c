//! Remote workers in this process, each with a disk and a core of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::disk::DiskFailure;
use coppice_coordinator::storage::{Attachment, Content};
use coppice_market::{Blob, Delivery, LeaseId, Receipt};
use coppice_proof::{Address, MachineName};
use coppice_protocol::{ApiError, Key};
use coppice_testbed::{MemoryDisk, WorkerLink};
use coppice_worker::blobs::WHOLE;
use coppice_worker::{Checkers, Lane, LocalWorker, Parts, Source, ThreadPool, Transport, Worker};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::network::{Links, ONE_WAY};
use crate::stage::Stage;

/// Each push in the bulk lane, from or to one of these workers, takes its turn on that worker's line.
pub(crate) type SlowWorkers = Mutex<BTreeMap<(Address, MachineName), Arc<tokio::sync::Mutex<()>>>>;

/// How long a push keeps a slow worker's line busy.
pub(crate) const SLOW_PUSH: Duration = Duration::from_millis(200);

/// The remote workers that are running, by their coordinator and name.
pub(crate) type WorkerLinks = Mutex<BTreeMap<(Address, MachineName), Arc<LocalWorker>>>;

/// A worker that is attached to a node. Dropping it cuts its power.
pub(crate) struct WorkerHost {
    pub(crate) node: usize,
    pub(crate) disk: MemoryDisk,
    pub(crate) worker: Arc<LocalWorker>,
    pub(crate) attachment: Attachment,
    pub(crate) link: Arc<WorkerLink>,
    id: (Address, MachineName),
    links: Arc<Links>,
    upkeep: JoinHandle<DiskFailure>,
}

impl Stage {
    /// Starts a worker with an empty disk, and attaches it to a `node`.
    pub(crate) async fn add_worker(&self, node: usize, name: &str) -> WorkerHost {
        self.start_worker(node, name, MemoryDisk::default()).await
    }

    pub(crate) async fn start_worker(
        &self,
        node: usize,
        name: &str,
        disk: MemoryDisk,
    ) -> WorkerHost {
        let (coordinator, links) = (self.nodes[node].address(), self.network.clone());
        let (systems, core) =
            (self.nodes[0].genesis().systems(), ThreadPool::simulated(self.check_time));
        let parts = Parts {
            name: name.parse().unwrap(),
            address: Some(format!("{name}.node-{node}:3")),
            disk: disk.open().segments,
            checkers: Arc::new(Checkers::new(systems, core, &Default::default())),
            hash_pool: ThreadPool::inline(),
            transport: Arc::new(WorkerPlug {
                links: links.clone(),
                coordinator,
                name: name.parse().ok(),
            }),
        };
        let id = (coordinator, parts.name);
        let (worker, upkeep) = LocalWorker::open(parts).await.unwrap();
        links.workers.lock().insert(id, worker.clone());
        let (link, upkeep) = (WorkerLink::to(worker.clone()), tokio::spawn(upkeep));
        let attachment = self.nodes[node].workers().attach(link.clone()).unwrap();
        WorkerHost { node, disk, worker, attachment, link, id, links, upkeep }
    }

    /// Delivers a proof whose bytes go straight to a worker.
    pub(crate) async fn deliver_at(
        &self,
        host: &WorkerHost,
        prover: &Key,
        lease: LeaseId,
        proof: Bytes,
    ) -> Result<Receipt, ApiError> {
        let request = self
            .sign(prover, Delivery { lease, terms: None, proof: Blob::of(&proof), children: None });
        let _staged = host.worker.stage(Content::new(proof));
        self.nodes[host.node].writes.deliver_at(request, host.attachment.handle()).await
    }
}

impl WorkerHost {
    pub(crate) fn slow_down(&self) {
        self.links.slow_workers.lock().insert(self.id, Arc::default());
    }

    /// Whether this worker has synced `blob`.
    pub(crate) fn holds(&self, blob: Blob) -> bool {
        self.worker.blobs.doubtful(&[blob]).is_empty()
    }
}

impl Drop for WorkerHost {
    fn drop(&mut self) {
        self.links.workers.lock().remove(&self.id);
        self.upkeep.abort();
        self.disk.with(|platter| platter.cut_power());
    }
}

/// One worker's way to the others.
pub(crate) struct WorkerPlug {
    pub(crate) links: Arc<Links>,
    pub(crate) coordinator: Address,
    pub(crate) name: Option<MachineName>,
}

impl WorkerPlug {
    async fn reach(&self, other: &Source) -> Option<Arc<LocalWorker>> {
        sleep(ONE_WAY).await;
        match other.worker {
            Some(name) => self.links.workers.lock().get(&(other.coordinator, name)).cloned(),
            None => Some(self.links.reachable(other.coordinator)?.workers().built_in.clone()),
        }
    }
}

#[async_trait]
impl Transport for WorkerPlug {
    async fn push(&self, to: &Source, bytes: Bytes, lane: Lane) -> bool {
        if self.links.stuck_lanes.lock().contains(&lane) {
            return std::future::pending().await;
        }
        for (coordinator, name) in [(self.coordinator, self.name), (to.coordinator, to.worker)] {
            let line =
                name.and_then(|it| self.links.slow_workers.lock().get(&(coordinator, it)).cloned());
            if let Some(line) = line.filter(|_| lane == Lane::Bulk) {
                let _turn = line.lock().await;
                sleep(SLOW_PUSH).await;
            }
        }
        let Some(worker) = self.reach(to).await else { return false };
        worker.take_push(self.coordinator, Vec::from(bytes).into()).await;
        sleep(ONE_WAY).await;
        true
    }

    async fn get(&self, from: &Source, blob: Blob, _: Lane) -> Option<Bytes> {
        let bytes = self.reach(from).await?.read(blob, WHOLE).await.held();
        sleep(ONE_WAY).await;
        bytes
    }
}
