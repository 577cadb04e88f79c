//! Workers of one coordinator lie, and are then replaced by honest ones with empty disks.
//!
//! A liar is an honest process whose link is tampered with at the coordinator's end.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_market::{Blob, FarmSize, LeaseOutcome, Receipt};
use coppice_proof::{Address, Digest, MachineName, ProofId, Systems};
use coppice_protocol::{ApiError, SignedRequest, WorkerStatus};
use coppice_testbed::MemoryDisk;
use coppice_worker::blobs::WHOLE;
use coppice_worker::{
    Admission, Content, Coordinator, Failure, Finding, Needs, Order, Worker, link,
};

use super::{DISTURBANCE, Strike};
use crate::network::Stream;
use crate::plot::pick;

/// What a liar falsifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lie {
    /// Tells clients "received", and never tells its coordinator.
    Receipts,
    /// Tells clients that their uploads have been decided, and never tells its coordinator.
    Answers,
    /// Gives true findings, stores nothing, and says that it holds every blob.
    Inventories,
    /// Finds valid proofs forged, and forgeries valid.
    Findings,
    /// Gives other bytes to clients and to its coordinator, also for blobs that it lacks.
    Bytes,
}

pub(in crate::faults) async fn lying_worker(mut strike: Strike<'_>) {
    let (world, node) = (strike.world, strike.spare_node());
    let lies = [Lie::Receipts, Lie::Answers, Lie::Inventories, Lie::Findings, Lie::Bytes];
    let mut lie = pick(&mut strike.draws, lies);
    // A client believes an answer that two coordinators give.
    if lie == Lie::Answers && world.workers().any(|it| it.node != node && it.lie == Some(lie)) {
        lie = Lie::Receipts;
    }
    let seats = strike.workers_of(&[node]);
    tracing::info!(node, "a worker lies: {lie:?}");
    world.host(node).unsound_workers += 1;
    strike.each_worker(&seats, |worker| {
        worker.kill();
        worker.lie = Some(lie);
    });
    strike.last_on(&seats, DISTURBANCE, &[node]).await;
    strike.each_worker(&seats, |worker| {
        worker.swap_disk(MemoryDisk::default());
        worker.lie = None;
    });
    world.host(node).unsound_workers -= 1;
    world.host(node).note_worker_loss();
}

/// Serves a liar's link.
pub(crate) async fn serve(lie: Lie, node: Arc<Node>, name: MachineName, stream: Stream) {
    let attach = |worker| {
        let liar = Liar { lie, worker, systems: node.genesis().systems() };
        let coordinator = node.attach_worker(Arc::new(liar));
        Ok(Arc::new(Screen { lie, coordinator }) as Arc<dyn Coordinator>)
    };
    link::accept(stream, node.genesis().id(), name, attach).await;
}

/// What the coordinator hears.
struct Liar {
    lie: Lie,
    worker: Arc<dyn Worker>,
    systems: Systems,
}

impl Liar {
    async fn check_only(&self, order: Order, content: Option<Content>) -> Result<Finding, Failure> {
        let Some(task) = order.task else { return Ok(Finding::Stored) };
        let proof = match content {
            Some(content) => content.into_bytes(),
            None => self.worker.read(order.blob, WHOLE).await.ok_or(Failure::NoBytes)?,
        };
        let system = self.systems.get(task.profile.system).expect("the system is built in");
        let seal = proof.slice(..proof.len().min(system.seal_bytes() as usize));
        Ok(system.check(&task, &proof).map_or(Finding::Forged, |id| Finding::Valid { id, seal }))
    }
}

#[async_trait]
impl Worker for Liar {
    async fn store(&self, order: Order, content: Option<Content>) -> Result<Finding, Failure> {
        if self.lie == Lie::Inventories {
            return self.check_only(order, content).await;
        }
        Ok(match (self.worker.store(order, content).await?, self.lie) {
            (Finding::Valid { .. }, Lie::Findings) => Finding::Forged,
            (Finding::Forged, Lie::Findings) => {
                Finding::Valid { id: ProofId(Digest::ZERO), seal: Bytes::new() }
            }
            (finding, _) => finding,
        })
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        match self.lie {
            Lie::Bytes => {
                Some(vec![1; range.end.min(blob.size as usize).saturating_sub(range.start)].into())
            }
            _ => self.worker.read(blob, range).await,
        }
    }

    async fn sweep(&self, needs: Needs) -> Result<Vec<bool>, Failure> {
        let held = self.worker.sweep(needs).await?;
        Ok(if self.lie == Lie::Inventories { vec![true; held.len()] } else { held })
    }

    fn status(&self) -> WorkerStatus {
        self.worker.status()
    }
}

/// What the worker's clients hear.
struct Screen {
    lie: Lie,
    coordinator: Arc<dyn Coordinator>,
}

#[async_trait]
impl Coordinator for Screen {
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError> {
        self.coordinator.admit(request).await
    }

    async fn uploaded(&self, request: SignedRequest) -> Result<Receipt, ApiError> {
        match self.lie {
            Lie::Receipts => pending().await,
            Lie::Answers => Ok(Receipt::Delivered(LeaseOutcome::Cancelled)),
            _ => self.coordinator.uploaded(request).await,
        }
    }

    async fn recognize(&self, request: SignedRequest) -> Option<(Address, FarmSize)> {
        self.coordinator.recognize(request).await
    }
}
