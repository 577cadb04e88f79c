//! The link to a remote worker, which a test can slow down and listen to.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::SpanTask;
use coppice_worker::blobs::Lookup;
use coppice_worker::{
    Abstention, Checked, Lane, LocalWorker, Origin, Source, Sweep, Worker, WorkerStatus,
};
use parking_lot::Mutex;
use tokio::time::sleep;

/// Passes a coordinator's calls on to a worker.
pub struct WorkerLink {
    worker: Arc<LocalWorker>,
    /// How long a store takes to arrive, and its answer to come back.
    pub store_delays: Mutex<[Duration; 2]>,
    /// The lease time at which the latest sweep set out.
    pub swept_at: Mutex<LeaseTime>,
}

impl WorkerLink {
    /// With no delay.
    pub fn to(worker: Arc<LocalWorker>) -> Arc<WorkerLink> {
        let (store_delays, swept_at) = Default::default();
        Arc::new(WorkerLink { worker, store_delays, swept_at })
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

    async fn check(&self, blob: Blob, origin: Origin, task: Box<SpanTask>) -> Checked {
        self.worker.check(blob, origin, task).await
    }

    async fn push(&self, blob: Blob, to: Source, lane: Lane) -> Result<Span, Abstention> {
        self.worker.push(blob, to, lane).await
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        self.worker.read(blob, range).await
    }

    async fn sweep(&self, sweep: Sweep) -> Result<Vec<bool>, Abstention> {
        *self.swept_at.lock() = sweep.needs.now;
        self.worker.sweep(sweep).await
    }

    async fn introduce(&self, peers: Vec<Source>) {
        self.worker.introduce(peers).await;
    }

    async fn keep_warm(&self) {
        self.worker.keep_warm().await;
    }

    fn status(&self) -> WorkerStatus {
        self.worker.status()
    }
}
