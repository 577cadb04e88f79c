//! The link to a remote worker, which a test can slow down and listen to.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::Task;
use coppice_worker::blobs::Lookup;
use coppice_worker::{
    Abstention, Checked, Lane, LocalWorker, Origin, Source, Sweep, Worker, WorkerStatus,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

/// Passes a coordinator's calls on to a worker.
pub struct WorkerLink {
    worker: Arc<LocalWorker>,
    /// How long a store takes to arrive, and its answer to come back.
    pub store_delays: Mutex<[Duration; 2]>,
    /// How many sweeps in a row have found no named blob that the worker has read.
    fruitless_sweeps: watch::Sender<u32>,
    /// The lease time at which the latest sweep set out.
    pub swept_at: Mutex<LeaseTime>,
}

impl WorkerLink {
    /// With no delay.
    pub fn to(worker: Arc<LocalWorker>) -> Arc<WorkerLink> {
        let (store_delays, fruitless_sweeps, swept_at) = Default::default();
        Arc::new(WorkerLink { worker, store_delays, fruitless_sweeps, swept_at })
    }

    /// Waits for so many more sweeps in a row that find nothing. They end a drain of release 0.2.0.
    pub async fn until_sweeps_find_nothing(&self, count: u32) {
        self.fruitless_sweeps.send_replace(0);
        _ = self.fruitless_sweeps.subscribe().wait_for(|sweeps| *sweeps >= count).await;
    }
}

async fn delay(time: Duration) {
    if !time.is_zero() {
        sleep(time).await;
    }
}

#[async_trait]
impl Worker for WorkerLink {
    async fn fetch(&self, blob: Blob, origin: Origin) -> Result<(), Abstention> {
        self.worker.fetch(blob, origin).await
    }

    async fn store(&self, blob: Blob, origin: Origin, until: LeaseTime) -> Result<(), Abstention> {
        let [there, back] = *self.store_delays.lock();
        delay(there).await;
        let stored = self.worker.store(blob, origin, until).await;
        delay(back).await;
        stored
    }

    async fn check(&self, blob: Blob, origin: Origin, task: Box<Task>) -> Checked {
        self.worker.check(blob, origin, task).await
    }

    async fn push(&self, blob: Blob, to: Source, lane: Lane) -> Result<Span, Abstention> {
        self.worker.push(blob, to, lane).await
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        self.worker.read(blob, range).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<Vec<bool>, Abstention> {
        let vouched =
            Vec::from_iter(sweep.needs.vouched.iter().map(|&digest| Blob { digest, size: 0 }));
        *self.swept_at.lock() = sweep.needs.now;
        let held = self.worker.sweep(sweep).await?;
        let is_fruitless = !held.contains(&true) && self.worker.blobs.doubtful(&vouched) == vouched;
        self.fruitless_sweeps.send_modify(|it| *it = if is_fruitless { *it + 1 } else { 0 });
        Ok(held)
    }

    async fn introduce(&self, peers: Vec<Source>) {
        self.worker.introduce(peers).await;
    }

    fn status(&self) -> WorkerStatus {
        self.worker.status()
    }
}
