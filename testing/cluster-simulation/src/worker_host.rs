//! The machine of one remote worker: its disk, and a supervisor that restarts it.
//!
//! The worker is a process of its own. Its link, its transfers and its public port are the real ones.

use std::cell::OnceCell;
use std::future::ready;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use coppice_admission::{Limits, http};
use coppice_coordinator::Node;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::MachineName;
use coppice_protocol::NodeStatus;
use coppice_testbed::{MemoryDisk, WorkerLink};
use coppice_worker::link::{PeerName, Peers};
use coppice_worker::{Checkers, LocalWorker, Parts, Port, ThreadPool};
use rand::Rng;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::sync::CancellationToken;

use crate::network::{Network, Place, Stream, Visitor, WorkerDialer, worker_address};
use crate::plot::Plot;
use crate::process::Process;

/// A coordinator starts with fewer workers than this, so that one can be added.
const SEATS: usize = 4;
/// A worker that has not drained in this time is started again, with its disk.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Ample. The space of workers adds up, so their disks need a size.
const DISK_BYTES: u64 = 1 << 40;

type Transport = Arc<Peers<WorkerDialer>>;

/// How far a coordinator has got over a fault of one worker.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    /// The disk is gone, and the coordinator still lists the worker.
    UnnoticedWipe,
    /// The disk is gone, and the coordinator has yet to say that it is whole.
    Wipe,
    /// The same, but the disk is intact.
    Outage,
    Repaired,
}

/// How far the drain of a worker's process has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Leave {
    Unheard,
    /// The coordinator knew of the drain by this time. Any later sweep is its leave to go.
    Heard(LeaseTime),
    /// The disk now counts as deleted, whether or not the worker is more careful than it need be.
    Given,
}

pub(crate) struct WorkerHost {
    node: usize,
    seat: usize,
    name: MachineName,
    /// It has yet to be added, or it has drained.
    pub(crate) is_vacant: bool,
    pub(crate) disk: MemoryDisk,
    loss: Loss,
    leave: Leave,
    /// Until then its process is frozen, or is not started.
    stopped_until: Duration,
    /// No sync ends before then.
    hangs_until: Duration,
    /// Until then it drains whenever it has started, and its reads fail.
    unreadable_until: Duration,
    /// Counts the times that it got leave to go, and that a drain cost it a disk.
    pub(crate) drains: u32,
    plot: Arc<Plot>,
    network: Network,
    /// Its exit says whether it has drained.
    process: Option<Process<bool>>,
    worker: Rc<OnceCell<(Arc<LocalWorker>, Arc<WorkerLink>)>>,
    drain: CancellationToken,
}

impl WorkerHost {
    /// The machines for the workers of one `node`.
    pub(crate) fn all_of(node: usize, plot: &Arc<Plot>, network: &Network) -> Vec<Self> {
        if !plot.has_workers() {
            return Vec::new();
        }
        let count = plot.seed.draws("workers", node as u64).random_range(1..SEATS);
        let host = |seat| Self {
            node,
            seat,
            name: format!("worker-{seat}").parse().expect("that is a name"),
            is_vacant: seat >= count,
            disk: empty_disk(),
            loss: Loss::Repaired,
            leave: Leave::Unheard,
            stopped_until: Duration::ZERO,
            hangs_until: Duration::ZERO,
            unreadable_until: Duration::ZERO,
            drains: 0,
            plot: plot.clone(),
            network: network.clone(),
            process: None,
            worker: Rc::default(),
            drain: CancellationToken::new(),
        };
        (0..SEATS).map(host).collect()
    }

    /// Whether its coordinator counts as failed because of this worker.
    pub(crate) fn is_lost(&self) -> bool {
        self.loss != Loss::Repaired
    }

    /// Whether its coordinator may lack blobs because of this worker.
    pub(crate) fn has_lost_blobs(&self) -> bool {
        matches!(self.loss, Loss::UnnoticedWipe | Loss::Wipe)
    }

    /// Whether its disk is gone, and its coordinator cannot know that yet.
    pub(crate) fn has_unnoticed_loss(&self) -> bool {
        self.loss == Loss::UnnoticedWipe
    }

    /// Whether it runs, and knows nothing of `blob` or may go. A deleted blob's header stays on the disk.
    pub(crate) fn disowns(&self, blob: Blob) -> bool {
        self.leave == Leave::Given
            || self
                .worker
                .get()
                .is_some_and(|(worker, _)| !worker.blobs.digests().contains(&blob.digest))
    }

    pub(crate) fn stop_until(&mut self, end: Duration) {
        self.stopped_until = self.stopped_until.max(end);
        self.note_outage();
    }

    pub(crate) fn hang_until(&mut self, end: Duration) {
        self.hangs_until = self.hangs_until.max(end);
        self.note_outage();
    }

    pub(crate) fn cut_power(&mut self) {
        self.end_process();
        self.disk.with(|disk| disk.cut_power());
    }

    pub(crate) fn wipe(&mut self) {
        self.end_process();
        (self.disk, self.loss) = (empty_disk(), Loss::UnnoticedWipe);
    }

    pub(crate) fn drain(&self) {
        self.drain.cancel();
    }

    pub(crate) fn drain_unreadable_until(&mut self, end: Duration) {
        self.unreadable_until = self.unreadable_until.max(end);
        self.note_outage();
    }

    /// Runs for one tick. Its `coordinator` may not have started.
    pub(crate) fn run(&mut self, now: Duration, coordinator: Option<&Node>) {
        if self.drain.is_cancelled() {
            self.note_leave(coordinator);
        }
        if self.is_lost() {
            self.note_repair(now, coordinator.map(Node::status));
        }
        // A wiped worker waits until its old link has gone. A second link would be refused anyway.
        if self.is_vacant || now < self.stopped_until || self.loss == Loss::UnnoticedWipe {
            return;
        }
        let sync_time = self.plot.sync_time + self.hangs_until.saturating_sub(now);
        let is_unreadable = now < self.unreadable_until && self.worker.get().is_some();
        self.disk.with(|disk| (disk.sync_delay, disk.fails_to_read) = (sync_time, is_unreadable));
        if is_unreadable {
            self.drain();
        }
        let mut process = self.process.take().unwrap_or_else(|| self.boot(now));
        let exit = process.run(now, self.plot.tick);
        self.process = Some(process);
        let Some(has_drained) = exit else { return };
        tracing::info!("a worker has stopped: drained: {has_drained}");
        self.end_process();
        self.network.switch_on(self.place());
        if has_drained {
            // A drain is no failure, so nothing excuses a blob that goes with this disk.
            (self.is_vacant, self.disk) = (true, empty_disk());
            (self.drains, self.unreadable_until) = (self.drains + 1, Duration::ZERO);
        }
    }

    fn place(&self) -> Place {
        Place::Worker(self.node, self.seat)
    }

    fn note_outage(&mut self) {
        if self.loss == Loss::Repaired {
            self.loss = Loss::Outage;
        }
    }

    fn note_leave(&mut self, coordinator: Option<&Node>) {
        let (Some(node), Some((_, link))) = (coordinator, self.worker.get()) else { return };
        let is_heard =
            || node.workers().statuses().iter().any(|it| it.name == self.name && it.is_draining);
        match self.leave {
            Leave::Unheard if is_heard() => {
                self.leave = Leave::Heard(
                    node.inspect(|market, _| market.lease_time()).max(*link.swept_at.lock()),
                );
            }
            Leave::Heard(by) if *link.swept_at.lock() > by => {
                (self.leave, self.drains) = (Leave::Given, self.drains + 1);
            }
            _ => {}
        }
    }

    fn note_repair(&mut self, now: Duration, status: Option<NodeStatus>) {
        let is_listed = status.iter().flat_map(|it| &it.workers).any(|it| it.name == self.name);
        let is_whole = status.is_some_and(|it| it.ready && it.repairing.is_none());
        let ails_until = self.stopped_until.max(self.hangs_until).max(self.unreadable_until);
        self.loss = match self.loss {
            Loss::UnnoticedWipe if is_listed => Loss::UnnoticedWipe,
            Loss::UnnoticedWipe => Loss::Wipe,
            loss if !is_whole => loss,
            _ if is_listed && now < ails_until => Loss::Outage,
            _ => Loss::Repaired,
        };
    }

    fn end_process(&mut self) {
        self.network.switch_off(self.place());
        (self.process, self.worker, self.leave) = (None, Rc::default(), Leave::Unheard);
    }

    fn boot(&mut self, now: Duration) -> Process<bool> {
        self.network.switch_on(self.place());
        self.drain = CancellationToken::new();
        let (Self { node, seat, name, .. }, place) = (&*self, self.place());
        let (node, name, address) = (*node, *name, worker_address(*node, *seat));
        let (plot, network, disk) = (self.plot.clone(), self.network.clone(), self.disk.open());
        let (opened, drain) = (self.worker.clone(), self.drain.clone());
        let seed = plot.seed.draws(&address, now.as_millis() as u64).random();
        Process::start(now, seed, async move {
            let peers = transport(&network, place, (plot.address(node), Some(name)));
            let (systems, core) = (plot.genesis.systems(), ThreadPool::simulated(plot.check_time));
            let parts = Parts {
                name,
                address: Some(address),
                disk: disk.segments,
                checkers: Arc::new(Checkers::new(systems, core, &Default::default())),
                hash_pool: ThreadPool::inline(),
                transport: peers.clone(),
            };
            let (worker, upkeep) = LocalWorker::open(parts).await.expect("its disk never fails");
            let process = coppice_worker::Process::new(worker.clone(), plot.genesis.clone());
            let relay = WorkerLink::to(worker.clone());
            opened.get_or_init(|| (worker.clone(), relay.clone()));
            let (provers, incoming) = mpsc::unbounded_channel();
            let incoming = UnboundedReceiverStream::new(incoming);
            tokio::spawn(http::serve_connections(
                Port::new(process.clone()),
                incoming,
                Limits::default(),
            ));
            let visits = network.open_worker_port(place);
            tokio::spawn(accept(visits, peers, worker, move |_, it| drop(provers.send(it))));
            let link = (place, Place::Node(node));
            let dial = || ready(Ok(network.visit(link, Visitor::Worker(name))));
            let leave = async {
                drain.cancelled().await;
                timeout(DRAIN_TIMEOUT, process.drain()).await == Ok(true)
            };
            tokio::select! {
                biased;
                has_drained = leave => has_drained,
                failure = upkeep => panic!("a worker has stopped: {failure}"),
                never = process.link_through(relay.clone(), dial) => match never {},
            }
        })
    }
}

impl Drop for WorkerHost {
    fn drop(&mut self) {
        self.end_process();
    }
}

fn empty_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    disk.with(|disk| disk.size = Some(DISK_BYTES));
    disk
}

/// The connections of the worker called `name`, which is in the calling process.
pub(crate) fn transport(network: &Network, place: Place, name: PeerName) -> Transport {
    Peers::new(name, WorkerDialer { network: network.clone(), place, name }, Handle::current())
}

/// Serves the links of a coordinator's own workers, and the peers of its built-in worker.
pub(crate) fn serve_workers(node: Arc<Node>, peers: Transport, network: &Network, place: Place) {
    let built_in = node.workers().built_in.clone();
    tokio::spawn(accept(
        network.open_worker_port(place),
        peers,
        built_in,
        move |visitor, stream| {
            if let Visitor::Worker(name) = visitor {
                let node = node.clone();
                tokio::spawn(async move { node.serve_worker(name, stream).await });
            }
        },
    ));
}

/// Serves `worker` to its peers, and passes on the `other` visitors.
async fn accept(
    mut visits: mpsc::UnboundedReceiver<(Visitor, Stream)>,
    peers: Transport,
    worker: Arc<LocalWorker>,
    other: impl Fn(Visitor, Stream),
) {
    while let Some((visitor, stream)) = visits.recv().await {
        let Visitor::Peer(caller) = visitor else {
            other(visitor, stream);
            continue;
        };
        let (peers, worker) = (peers.clone(), worker.clone());
        tokio::spawn(async move {
            if peers.admits(caller).await {
                peers.serve(worker, caller, stream).await;
            }
        });
    }
}
