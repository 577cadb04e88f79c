//! The machine of one coordinator: its disks, its clock, and a supervisor that restarts it.

mod clock;
mod generation;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use coppice_consensus::{SimulatedDisk, SimulatedMemory};
use coppice_coordinator::machine::{AnchorStore, MemoryAnchors, ThreadPool};
use coppice_coordinator::{Limits, Machine, Node, NodeError, serve_connections};
use coppice_lab::cast::Draws;
use coppice_market::{BootId, Timestamp};
use coppice_protocol::{Anchor, Generation, NodeStatus};
use coppice_testbed::{EIO, MemoryDisk, THIEF_TERM};
use futures::FutureExt;
use rand::Rng;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::sync::CancellationToken;

use self::clock::MachineClock;
use crate::history_store::Store;
use crate::network::{Caller, Listener, Network, Place};
use crate::plot::{Plot, TIMELINE};
use crate::process::Process;
use crate::worker_host::{WorkerHost, serve_workers, transport};

/// How long the supervisor waits before it restarts a node that has stopped by itself.
const RESTART_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(crate) struct Disks {
    pub(crate) log: SimulatedDisk,
    pub(crate) storage: MemoryDisk,
}

/// What stays behind when a key moves to another machine.
#[derive(Default)]
pub(crate) struct Hardware {
    disks: Disks,
    tmpfs: SimulatedMemory,
}

/// A copy of a whole machine.
pub(crate) struct Backup {
    hardware: Hardware,
    pub(crate) anchor: Anchor,
    generation: Option<Generation>,
}

/// How much a node has made up for the loss of its disks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Memory {
    Lost,
    /// It is through the boot gate, but still repairing.
    LogOnly,
    Whole,
}

/// Faults overlap, so these count the ones that are in force.
#[derive(Default)]
pub(crate) struct Ailments {
    pub(crate) outages: u32,
    pub(crate) pauses: u32,
    pub(crate) full_disks: u32,
    pub(crate) short_disks: u32,
    pub(crate) sync_delay: Duration,
    /// A delay of each sync with which the node still counts as sound.
    pub(crate) slowness: Duration,
    pub(crate) failing_syncs: ByStore,
    pub(crate) failing_reads: ByStore,
}

/// A count for each of the log, the blobs and the history.
pub(crate) type ByStore = [u32; 3];

impl Ailments {
    fn has_failing_disk(&self) -> bool {
        [self.failing_syncs, self.failing_reads] != [ByStore::default(); 2]
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    Spare,
    Enlisted,
    /// It has found out that it was removed.
    Retired,
}

pub(crate) struct Host {
    pub(crate) number: usize,
    pub(crate) duty: Duty,
    pub(crate) disks: Disks,
    /// The history store with which it next starts.
    pub(crate) store: Option<Store>,
    /// The machines of its remote workers, which no fault of this machine touches.
    pub(crate) workers: Vec<WorkerHost>,
    /// Holds the watermark, until the power is cut.
    tmpfs: SimulatedMemory,
    pub(crate) memory: Memory,
    /// Nothing says when rot has all been found, so such a node is never again counted on.
    pub(crate) has_rot: bool,
    /// It has failed for good, and counts towards the minority.
    pub(crate) is_casualty: bool,
    /// It was given an old or empty disk, and has not yet made up for that.
    pub(crate) has_old_disk: bool,
    /// It has been in service since it last started.
    has_served: bool,
    /// It has been in service since the machine last rebooted or was given other disks.
    pub(crate) has_served_since_reboot: bool,
    /// It has had a true leader since then, and so has been past its boot gate.
    pub(crate) has_been_led: bool,
    /// It has rebooted, and has neither served nor had its operator's word since.
    pub(crate) may_get_word: bool,
    pub(crate) has_had_wrong_clock: bool,
    /// A write may have failed with no warning since it last started.
    pub(crate) has_had_full_disk: bool,
    /// A read or a sync may have failed since it last started.
    pub(crate) has_had_failing_disk: bool,
    /// It is on neither of the disks.
    pub(crate) anchor: Arc<dyn AnchorStore>,
    ailments: Ailments,
    /// Added to the wall clock, in milliseconds.
    skew: Arc<AtomicI64>,
    plot: Arc<Plot>,
    network: Network,
    draws: Draws,
    process: Option<Process<Result<(), NodeError>>>,
    /// Asks the process to stop in good order.
    stop: CancellationToken,
    has_to_found: bool,
    /// How often its process has started.
    pub(crate) starts: u64,
    pub(crate) reboots: u64,
    /// Whether the last of those has erased the watermark.
    pub(crate) has_lost_tmpfs: bool,
    /// Its memory is from a backup or another machine, so its watermark may be as old as its disk.
    pub(crate) has_old_tmpfs: bool,
    pub(crate) restarts_at: Duration,
    /// The longest ledger with which its node has failed. Such a node is gone before the next inspection.
    pub(crate) last_ledger: Arc<AtomicU64>,
}

impl Host {
    pub(crate) fn new(number: usize, plot: &Arc<Plot>, network: &Network) -> Self {
        let is_founder = number < plot.size();
        let mut host = Self {
            number,
            duty: if is_founder { Duty::Enlisted } else { Duty::Spare },
            disks: Disks::default(),
            store: Store::first_of(number, plot),
            workers: WorkerHost::all_of(number, plot, network),
            memory: if is_founder { Memory::Whole } else { Memory::Lost },
            has_rot: false,
            is_casualty: false,
            has_old_disk: false,
            has_served: false,
            has_served_since_reboot: false,
            has_been_led: false,
            may_get_word: false,
            has_had_wrong_clock: false,
            tmpfs: SimulatedMemory::default(),
            has_had_full_disk: false,
            has_had_failing_disk: false,
            anchor: Arc::new(MemoryAnchors::founded(&plot.genesis)),
            ailments: Ailments::default(),
            skew: Arc::default(),
            plot: plot.clone(),
            network: network.clone(),
            draws: plot.seed.draws("host", number as u64),
            process: None,
            stop: CancellationToken::new(),
            has_to_found: is_founder,
            starts: 0,
            reboots: 0,
            has_lost_tmpfs: false,
            has_old_tmpfs: false,
            restarts_at: Duration::ZERO,
            last_ledger: Arc::default(),
        };
        host.ail(|_| {});
        host.give_word(Duration::ZERO);
        host
    }

    pub(crate) fn place(&self) -> Place {
        Place::Node(self.number)
    }

    /// The node, if it has started. It may be frozen.
    pub(crate) fn node(&self) -> Option<Arc<Node>> {
        self.network.listener(self.place()).map(|listener| listener.node)
    }

    pub(crate) fn has_everything(&self) -> bool {
        self.memory == Memory::Whole
            && !self.has_rot
            && !self.workers.iter().any(WorkerHost::has_lost_blobs)
    }

    /// Whether it counts towards the majority that has not failed.
    pub(crate) fn is_reliable(&self) -> bool {
        self.has_everything() && !self.is_casualty && !self.has_lost_worker()
    }

    /// Whether it has lost a worker, and has not repaired since.
    pub(crate) fn has_lost_worker(&self) -> bool {
        self.workers.iter().any(WorkerHost::is_lost)
    }

    /// Whether its process has started, and is not frozen.
    pub(crate) fn is_running(&self) -> bool {
        self.node().is_some() && self.ailments.outages + self.ailments.pauses == 0
    }

    /// Whether it has passed the boot gate, and nothing is holding it back.
    pub(crate) fn is_sound(&self) -> bool {
        self.has_served && self.should_serve()
    }

    /// The same, or its process has restarted since, and has its watermark to pass the gate by.
    pub(crate) fn should_serve(&self) -> bool {
        let Ailments { pauses, full_disks, sync_delay, .. } = self.ailments;
        self.has_served_since_reboot
            && self.node().is_some()
            && !self.stop.is_cancelled()
            && pauses + full_disks == 0
            && sync_delay.is_zero()
            && !self.ailments.has_failing_disk()
    }

    pub(crate) fn slowness(&self) -> Duration {
        self.ailments.slowness
    }

    /// Runs for one tick. It is an error for the node to stop without good reason.
    pub(crate) fn run(&mut self, now: Duration) -> Result<(), NodeError> {
        self.run_workers(now);
        if self.ailments.outages + self.ailments.pauses > 0 || now < self.restarts_at {
            return Ok(());
        }
        let mut process = self.process.take().unwrap_or_else(|| self.boot(now));
        let exit = process.run(now, self.plot.tick);
        self.process = Some(process);
        self.note_recovery();
        let Some(exit) = exit else { return Ok(()) };
        self.kill();
        if let Err(NodeError::RolledBack(generation)) = exit {
            self.follow(*generation);
            return Ok(());
        }
        self.restarts_at = now + RESTART_PAUSE;
        let is_excused = |error: &_| {
            self.has_had_full_disk
                && is_caused_by(error, "a full disk", io::ErrorKind::StorageFull.into())
                || self.has_had_failing_disk
                    && is_caused_by(error, "a failing disk", io::Error::from_raw_os_error(EIO))
        };
        exit.or_else(|error| is_excused(&error).then_some(()).ok_or(error))
    }

    fn run_workers(&mut self, now: Duration) {
        let node = self.node();
        for worker in &mut self.workers {
            worker.run(now, node.as_deref());
        }
    }

    /// Starts or ends a fault.
    pub(crate) fn ail(&mut self, change: impl FnOnce(&mut Ailments)) {
        change(&mut self.ailments);
        let (is_full, Disks { log, storage }) = (self.ailments.full_disks > 0, &self.disks);
        let sync_time = self.plot.sync_time + self.ailments.sync_delay + self.ailments.slowness;
        log.set_full(is_full);
        log.set_sync_time(sync_time);
        storage.with(|disk| (disk.is_full, disk.sync_delay) = (is_full, sync_time));
        self.has_had_full_disk |= is_full;
        let [log_syncs, blob_syncs, row_syncs] = self.ailments.failing_syncs.map(|it| it > 0);
        let [log_reads, blob_reads, row_reads] = self.ailments.failing_reads.map(|it| it > 0);
        log.fail_syncs(log_syncs);
        log.fail_reads(log_reads);
        storage.with(|disk| {
            (disk.fails_to_sync, disk.fails_to_sync_rows) = (blob_syncs, row_syncs);
            (disk.fails_to_read, disk.fails_to_read_rows) = (blob_reads, row_reads);
        });
        self.has_had_failing_disk |= self.ailments.has_failing_disk();
        if self.ailments.short_disks == 0 {
            storage.with(|disk| disk.size = None);
        }
    }

    pub(crate) fn give_word(&self, now: Duration) {
        let skew = self.skew.load(Ordering::Relaxed);
        let time = Timestamp(TIMELINE.timestamp(now).0.saturating_add_signed(skew));
        self.anchor.stamp(Some(time)).now_or_never();
    }

    pub(crate) fn step_clock(&mut self, milliseconds: i64) {
        self.skew.fetch_add(milliseconds, Ordering::Relaxed);
        self.has_had_wrong_clock = true;
    }

    pub(crate) fn ask_to_stop(&self) {
        self.stop.cancel();
    }

    /// Ends the process. The watermark, and unsynced writes to storage, are still in memory.
    pub(crate) fn kill(&mut self) {
        self.end_process();
        self.network.switch_on(self.place());
    }

    pub(crate) fn cut_power(&mut self) {
        self.end_process();
        // No stamp outlasts a reboot.
        self.anchor.save(&self.anchor.saved()).now_or_never();
        self.disks.log.cut_power();
        self.disks.storage.with(|disk| disk.cut_power());
        (self.reboots, self.has_been_led) = (self.reboots + 1, false);
        (self.tmpfs, self.has_served_since_reboot) = (SimulatedMemory::default(), false);
        (self.has_lost_tmpfs, self.may_get_word) = (true, true);
    }

    /// Puts in other disks. Half the time the machine stays up, with the last disk's watermark.
    pub(crate) fn swap_disks(&mut self, disks: Disks) {
        let tmpfs = self.tmpfs.clone();
        self.cut_power();
        if self.plot.seed.draws("stays up", self.reboots).random() {
            (self.tmpfs, self.has_lost_tmpfs) = (tmpfs, false);
        }
        (self.disks, self.memory, self.has_old_disk) = (disks, Memory::Lost, true);
        self.ail(|_| {});
    }

    /// Puts the key on `hardware`, and gives back the machine that it leaves, which stays up.
    pub(crate) fn move_to(&mut self, hardware: Hardware) -> Hardware {
        let left = Hardware { disks: self.disks.clone(), tmpfs: self.tmpfs.clone() };
        self.swap_disks(hardware.disks);
        (self.tmpfs, self.has_lost_tmpfs, self.has_old_tmpfs) = (hardware.tmpfs, false, true);
        left
    }

    pub(crate) fn back_up(&self) -> Backup {
        let disks = Disks { log: self.disks.log.backup(), storage: self.disks.storage.backup() };
        let hardware = Hardware { disks, tmpfs: self.tmpfs.backup() };
        Backup { hardware, anchor: self.anchor.saved(), generation: self.anchor.generation() }
    }

    /// Puts the machine back as it was. Its process starts anew, even if it `has_memory`.
    pub(crate) fn restore(
        &mut self,
        Backup { hardware, anchor, generation }: Backup,
        has_memory: bool,
    ) {
        self.move_to(hardware);
        self.anchor = Arc::new(
            generation.into_iter().fold(MemoryAnchors::new(anchor), MemoryAnchors::in_generation),
        );
        if !has_memory {
            self.cut_power();
        }
    }

    /// Whether the last entry that it has applied is on its disk, and not in `backup`.
    pub(crate) fn has_synced_since(&self, backup: &Backup) -> bool {
        let Some(applied) = self.node().map(|node| node.inspect(|_, applied| applied)) else {
            return false;
        };
        let has = |log: &SimulatedDisk| {
            log.synced_term(applied).is_some() || log.has_snapshot_of(applied)
        };
        has(&self.disks.log) && !has(&backup.hardware.disks.log)
    }

    /// Tokio drops tasks in an order that no seed decides, so they get no last words.
    fn end_process(&mut self) {
        self.network.switch_off(self.place());
        self.disks.log.end_process();
        (self.process, self.has_served) = (None, false);
    }

    fn note_recovery(&mut self) {
        let is_led = |status: NodeStatus| status.leader.is_some() && status.term != THIEF_TERM;
        self.has_been_led = self.has_been_led || self.node().is_some_and(|it| is_led(it.status()));
        if (!self.has_served || self.memory != Memory::Whole)
            && let Some(status) = self.node().map(|node| node.status())
            && status.ready
        {
            (self.has_served, self.has_served_since_reboot) = (true, true);
            (self.has_old_tmpfs, self.may_get_word) = (false, false);
            let reached = if status.repairing.is_some() { Memory::LogOnly } else { Memory::Whole };
            self.memory = self.memory.max(reached);
            self.has_old_disk &= self.memory != Memory::Whole;
        }
    }

    fn boot(&mut self, now: Duration) -> Process<Result<(), NodeError>> {
        self.enter_generation();
        self.network.switch_on(self.place());
        (self.stop, self.starts) = (CancellationToken::new(), self.starts + 1);
        self.has_had_full_disk = self.ailments.full_disks > 0;
        self.has_had_failing_disk = self.ailments.has_failing_disk();
        let (plot, network, place) = (self.plot.clone(), self.network.clone(), self.place());
        let (key, stop) = (plot.keys[self.number].clone(), self.stop.clone());
        let (log, mut disk) = (self.disks.log.clone(), self.disks.storage.open());
        disk.history_store = self.store.as_ref().map(|store| store.open(self.number, &plot));
        let (tmpfs, number) = (self.tmpfs.clone(), self.number);
        let has_to_found = std::mem::take(&mut self.has_to_found);
        let (time, skew) = (TIMELINE.timestamp(now), self.skew.clone());
        let (anchor, last_ledger) = (self.anchor.clone(), self.last_ledger.clone());
        let boot = BootId(self.draws.random());
        Process::start(now, boot.0, async move {
            let wall_clock = Arc::new(MachineClock { said: time, at: Instant::now(), skew });
            if has_to_found {
                Node::found(&plot.genesis, key.address(), log.open()).await?;
            }
            let directory = plot.keys.iter().map(|key| key.address()).collect();
            let peers =
                plot.has_workers().then(|| transport(&network, place, (key.address(), None)));
            let machine = Machine {
                boot,
                network: Arc::new(Caller {
                    network: network.clone(),
                    place,
                    address: key.address(),
                    directory,
                    transport: peers.clone().map(|peers| peers as _),
                }),
                log_disk: log.open_with_watermark(&tmpfs),
                disk,
                anchor,
                wall_clock,
                heavy_runtime: tokio::runtime::Handle::current(),
                log_pool: ThreadPool::inline(),
                quick_pool: ThreadPool::inline(),
                check_pool: ThreadPool::simulated(plot.check_time),
                ethereum: plot.ethereum.as_ref().map(|it| it.nodes[number].clone() as _),
                backends: Default::default(),
            };
            let node = Node::start(plot.genesis.clone(), key, plot.settings, machine).await?;
            if let Some(peers) = peers {
                serve_workers(node.clone(), peers, &network, place);
            }
            serve(node.clone(), &network, place, stop).await.inspect_err(|_| {
                let length = node.inspect(|market, _| market.supply().next_serial);
                last_ledger.fetch_max(length, Ordering::Relaxed);
            })
        })
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.end_process();
    }
}

async fn serve(
    node: Arc<Node>,
    network: &Network,
    place: Place,
    stop: CancellationToken,
) -> Result<(), NodeError> {
    let (connections, incoming) = mpsc::unbounded_channel();
    tokio::spawn(serve_connections(
        node.clone(),
        UnboundedReceiverStream::new(incoming),
        Limits::default(),
    ));
    network.listen(place, Listener { node: node.clone(), runtime: Handle::current(), connections });
    tokio::select! {
        biased;
        failure = node.failed() => return Err(failure),
        () = stop.cancelled() => node.leave().await,
    }
    node.stop().await;
    Ok(())
}

/// Whether `error` quotes the `cause` that this `fault` gives.
fn is_caused_by(error: &NodeError, fault: &str, cause: io::Error) -> bool {
    let is_so = error.to_string().contains(&cause.to_string());
    if is_so {
        tracing::info!("stopped by {fault}");
    }
    is_so
}
