//! The machine of one remote worker: its disk, and a supervisor that restarts it.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use coppice_coordinator::serve_worker;
use coppice_lab::cast::Draws;
use coppice_proof::MachineName;
use coppice_testbed::MemoryDisk;
use coppice_worker::blobs::Blobs;
use coppice_worker::{Backends, Checkers, Listing, LocalWorker, Pool};
use rand::Rng;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::sync::CancellationToken;

use crate::faults::workers::lie::{self, Lie};
use crate::host::RESTART_PAUSE;
use crate::network::{Network, Place, Stream};
use crate::plot::Plot;
use crate::process::Process;

/// Shorter than the program's default, so that a drain ends within a run.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// A 32nd of it is below the lowest watermark.
const SHORT_DISK_BYTES: u64 = 16 << 20;

/// How a worker's process ended by itself.
enum Exit {
    /// It says that its coordinator needs nothing that is on its disk.
    Drained,
    /// Its drain timed out, or its disk failed.
    Failed,
}

pub(crate) struct WorkerHost {
    pub(crate) node: usize,
    index: usize,
    /// Whether it is meant to be running: it has been added, and has not drained.
    pub(crate) is_enlisted: bool,
    pub(crate) disk: MemoryDisk,
    /// Faults overlap, so these count the ones that are in force.
    pub(crate) outages: u32,
    pub(crate) pauses: u32,
    pub(crate) full_disks: u32,
    pub(crate) short_disks: u32,
    pub(crate) sync_delay: Duration,
    /// What its next process does wrong.
    pub(crate) lie: Option<Lie>,
    plot: Arc<Plot>,
    network: Network,
    draws: Draws,
    process: Option<Process<Exit>>,
    /// Asks the process to drain.
    stop: CancellationToken,
    restarts_at: Duration,
}

impl WorkerHost {
    pub(crate) fn new(node: usize, index: usize, plot: &Arc<Plot>, network: &Network) -> Self {
        Self {
            node,
            index,
            is_enlisted: index < plot.workers[node],
            disk: MemoryDisk::default(),
            outages: 0,
            pauses: 0,
            full_disks: 0,
            short_disks: 0,
            sync_delay: Duration::ZERO,
            lie: None,
            plot: plot.clone(),
            network: network.clone(),
            draws: plot.seed.draws(&format!("worker of {node}"), index as u64),
            process: None,
            stop: CancellationToken::new(),
            restarts_at: Duration::ZERO,
        }
    }

    pub(crate) fn place(&self) -> Place {
        Place::Worker(self.node, self.index)
    }

    pub(crate) fn name(&self) -> MachineName {
        format!("worker-{}", self.index).parse().expect("it is a valid name")
    }

    /// Whether it is serving, honest, and has clear links to and from its coordinator.
    pub(crate) fn is_sound(&self) -> bool {
        let ends = (self.place(), Place::Node(self.node));
        self.network.has_port(ends.0)
            && self.pauses == 0
            && self.lie.is_none()
            && self.network.is_clear(ends)
            && self.network.is_clear((ends.1, ends.0))
    }

    /// Runs for one tick. A worker that has drained is scrapped at once, to test its word.
    pub(crate) fn run(&mut self, now: Duration) {
        if !self.is_enlisted || self.outages + self.pauses > 0 || now < self.restarts_at {
            return;
        }
        self.disk.with(|disk| {
            disk.sync_delay = self.plot.sync_time + self.sync_delay;
            disk.is_full = self.full_disks > 0;
            match (self.short_disks, disk.size) {
                (0, _) => disk.size = None,
                (_, None) => disk.leave_free(SHORT_DISK_BYTES / 32, SHORT_DISK_BYTES),
                (_, Some(_)) => {}
            }
        });
        let mut process = self.process.take().unwrap_or_else(|| self.boot(now));
        let exit = process.run(now, self.plot.tick);
        self.process = Some(process);
        match exit {
            None => {}
            Some(Exit::Failed) => {
                self.kill();
                self.restarts_at = now + RESTART_PAUSE;
            }
            Some(Exit::Drained) => {
                tracing::info!(place = ?self.place(), "a worker has drained");
                self.swap_disk(MemoryDisk::default());
                self.is_enlisted = false;
            }
        }
    }

    pub(crate) fn ask_to_drain(&self) {
        self.stop.cancel();
    }

    /// Ends the process. Unsynced writes are still in memory.
    pub(crate) fn kill(&mut self) {
        self.end_process();
        self.network.switch_on(self.place());
    }

    pub(crate) fn cut_power(&mut self) {
        self.end_process();
        self.disk.with(|disk| disk.cut_power());
    }

    pub(crate) fn swap_disk(&mut self, disk: MemoryDisk) {
        self.end_process();
        self.disk = disk;
    }

    /// Tokio drops tasks in an order that no seed decides, so they get no last words.
    fn end_process(&mut self) {
        self.network.switch_off(self.place());
        self.process = None;
    }

    fn boot(&mut self, now: Duration) -> Process<Exit> {
        self.network.switch_on(self.place());
        self.stop = CancellationToken::new();
        let (plot, network, stop) = (self.plot.clone(), self.network.clone(), self.stop.clone());
        let (disk, lie, name) = (self.disk.clone(), self.lie, self.name());
        let link = (self.place(), Place::Node(self.node));
        let address = Some(format!("worker-{}-{}:1", self.node, self.index));
        let listing = Listing { name, address, weight: self.draws.random_range(1..=4) };
        Process::start(now, self.draws.random(), async move {
            let (blobs, writers) =
                Blobs::open(Arc::new(disk.clone())).await.expect("its disk is sound");
            let pool = Pool::simulated(plot.check_time);
            let checkers = Checkers::new(plot.genesis.systems(), pool, &Backends::default());
            let worker = LocalWorker::new(listing, blobs, checkers);
            let process = coppice_worker::Process::new(worker, plot.genesis.id(), Pool::inline());

            let (connections, incoming) = mpsc::unbounded_channel();
            network.open_port(link.0, connections);
            let incoming = UnboundedReceiverStream::new(incoming);
            let garble = move |it: Stream| it.garbling(lie == Some(Lie::Bytes));
            let incoming = futures::StreamExt::map(incoming, garble);
            tokio::spawn(process.clone().serve_connections(incoming));

            let accept = move |network: &Network, stream| {
                let Some(listener) = network.listener(link.1) else { return };
                match lie {
                    None => listener.runtime.spawn(serve_worker(listener.node, name, stream)),
                    Some(lie) => {
                        listener.runtime.spawn(lie::serve(lie, listener.node, name, stream))
                    }
                };
            };
            let drain = async {
                stop.cancelled().await;
                timeout(DRAIN_TIMEOUT, process.drain()).await == Ok(true)
            };
            tokio::select! {
                biased;
                is_empty = drain => if is_empty { Exit::Drained } else { Exit::Failed },
                ended = writers => {
                    let is_full = disk.with(|it| it.is_full || it.size.is_some());
                    assert!(ended.is_err() && is_full, "{ended:?}");
                    tracing::info!("a worker is stopped by a full disk");
                    Exit::Failed
                }
                never = process.link(|| ready(Ok(network.connect(link, accept)))) => match never {},
            }
        })
    }
}

impl Drop for WorkerHost {
    fn drop(&mut self) {
        self.end_process();
    }
}
