//! A cluster in one process, with a hand on every disk and link.

pub(crate) mod journal;
mod load;
mod network;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::{
    Config, Disk, Gate, Members, NodeId, Replica, SimulatedDisk, SimulatedMemory, Status,
};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use tokio::runtime::{Builder, RngSeed};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::journal::Journal;
use self::load::Record;
pub(crate) use self::network::signature;
use self::network::{Network, Socket};

pub(crate) const LAN: Duration = Duration::from_millis(2);
pub(crate) const WAN: Duration = Duration::from_millis(150);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
const SYNC_TIME: Duration = Duration::from_millis(3);
const PATIENCE: Duration = Duration::from_secs(60);

/// Runs on one thread and a paused clock, the same way every time.
pub(crate) fn simulate<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = Builder::new_current_thread();
    runtime.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(b"coppice"));
    runtime.build().unwrap().block_on(test)
}

pub(crate) fn members(ids: impl IntoIterator<Item = u64>) -> Members {
    ids.into_iter().map(|id| (NodeId(id), format!("node-{id}"))).collect()
}

pub(crate) struct Running {
    pub(crate) replica: Arc<Replica<usize>>,
    pub(crate) journal: Journal,
    stopped: CancellationToken,
    _stop: DropGuard,
}

pub(crate) struct Cluster {
    pub(crate) running: BTreeMap<u64, Running>,
    pub(crate) disks: BTreeMap<u64, SimulatedDisk>,
    memories: BTreeMap<u64, SimulatedMemory>,
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) record: Arc<Mutex<Record>>,
    /// These three apply to nodes started afterwards.
    pub(crate) config: Config,
    pub(crate) ballast: usize,
    pub(crate) load_every: Option<Duration>,
}

impl Cluster {
    /// Nodes 1 to `size`, with nothing founded or started.
    pub(crate) fn new(size: u64, round_trip: Duration, seed: u64) -> Self {
        Self {
            running: BTreeMap::new(),
            disks: BTreeMap::new(),
            memories: BTreeMap::new(),
            network: Arc::new(Mutex::new(Network::new(seed, round_trip))),
            record: Arc::default(),
            config: Config::new(NodeId(0), members(1..=size), 0),
            ballast: 0,
            load_every: None,
        }
    }

    pub(crate) async fn started(size: u64) -> Self {
        Self::new(size, LAN, 0).launch().await
    }

    pub(crate) async fn launch(mut self) -> Self {
        for NodeId(id) in self.config.peers.clone().into_keys() {
            self.found(id).await;
            self.start(id).await;
        }
        self.settle().await;
        self
    }

    pub(crate) fn disk(&mut self, id: u64) -> SimulatedDisk {
        self.disks.entry(id).or_insert_with(|| SimulatedDisk::new(SYNC_TIME)).clone()
    }

    pub(crate) async fn found(&mut self, id: u64) {
        self.disk(id).open().found(&self.config.peers).await.expect("the disk is empty");
    }

    pub(crate) async fn start(&mut self, id: u64) {
        let disk = self.disk(id).open_with_watermark(self.memories.entry(id).or_default());
        self.start_on(id, disk).await;
    }

    pub(crate) async fn start_on(&mut self, id: u64, disk: Disk) {
        let seed = self.network.lock().chance.random();
        let config = Config { id: NodeId(id), seed, ..self.config.clone() };
        let stopped = CancellationToken::new();
        let socket =
            Socket { network: self.network.clone(), owner: config.id, stopped: stopped.clone() };
        let journal = Journal::with_ballast(self.ballast);
        let replica = Replica::start(config, disk, Arc::new(socket), journal.clone()).await;
        let replica = Arc::new(replica.expect("the replica starts"));
        self.network
            .lock()
            .listening
            .insert(NodeId(id), (Arc::downgrade(&replica), stopped.clone()));
        if let Some(tick) = self.load_every {
            let load = load::run(replica.clone(), journal.clone(), self.record.clone(), tick);
            tokio::spawn(stopped.clone().run_until_cancelled_owned(load));
        }
        self.running
            .insert(id, Running { replica, journal, _stop: stopped.clone().drop_guard(), stopped });
    }

    /// Cuts the node's power.
    pub(crate) fn kill(&mut self, id: u64) {
        self.kill_process(id);
        self.memories.remove(&id);
    }

    /// The machine keeps its memory, though not its unsynced writes.
    pub(crate) fn kill_process(&mut self, id: u64) {
        self.disk(id).cut_power();
        self.network.lock().listening.remove(&NodeId(id));
        self.running.remove(&id);
    }

    /// Cuts the power of a running node. One that is down keeps whatever memory it has left.
    fn take_down(&mut self, id: u64) {
        if self.running.contains_key(&id) { self.kill(id) } else { self.kill_process(id) }
    }

    pub(crate) fn wipe(&mut self, id: u64) {
        self.take_down(id);
        self.disks.remove(&id);
    }

    pub(crate) fn roll_back(&mut self, id: u64, backup: &SimulatedDisk) {
        self.take_down(id);
        self.disks.insert(id, backup.backup());
    }

    /// Stops the node's process, and takes away its machine, which stays up.
    pub(crate) fn take_machine(&mut self, id: u64) -> (SimulatedDisk, SimulatedMemory) {
        self.kill_process(id);
        (self.disks.remove(&id).expect("it ran"), self.memories.remove(&id).expect("it ran"))
    }

    /// A copy of the node's machine, with its memory.
    pub(crate) fn snapshot_machine(&mut self, id: u64) -> (SimulatedDisk, SimulatedMemory) {
        (self.disk(id).backup(), self.memories[&id].backup())
    }

    /// Stops the node's process, and starts it on this machine.
    pub(crate) async fn move_to(&mut self, id: u64, machine: (SimulatedDisk, SimulatedMemory)) {
        self.kill_process(id);
        self.disks.insert(id, machine.0);
        self.memories.insert(id, machine.1);
        self.start(id).await;
    }

    /// Unplugs the node's machine from the network, and leaves its process running.
    pub(crate) fn set_aside(&mut self, id: u64) -> (Running, SimulatedDisk, SimulatedMemory) {
        self.network.lock().listening.remove(&NodeId(id));
        let (disk, memory) = (self.disk(id), self.memories.remove(&id).expect("it ran"));
        self.disks.remove(&id);
        (self.running.remove(&id).expect("it runs"), disk, memory)
    }

    pub(crate) fn bring_back(
        &mut self,
        id: u64,
        machine: (Running, SimulatedDisk, SimulatedMemory),
    ) {
        let (running, disk, memory) = machine;
        let listener = (Arc::downgrade(&running.replica), running.stopped.clone());
        self.network.lock().listening.insert(NodeId(id), listener);
        self.running.insert(id, running);
        self.disks.insert(id, disk);
        self.memories.insert(id, memory);
    }

    /// To its peers, an isolated node is no different from a frozen one.
    pub(crate) fn isolate(&self, id: u64) {
        let links = self.disks.keys().flat_map(|&other| [(id, other), (other, id)]);
        self.network.lock().cut.extend(links.map(|(from, to)| (NodeId(from), NodeId(to))));
    }

    pub(crate) fn heal(&self) {
        self.network.lock().cut.clear();
    }

    pub(crate) fn replica(&self, id: u64) -> &Replica<usize> {
        &self.running[&id].replica
    }

    pub(crate) fn status(&self, id: u64) -> Status {
        self.replica(id).status().borrow().clone()
    }

    pub(crate) fn is_open(&self, id: u64) -> bool {
        self.running.contains_key(&id) && self.status(id).gate == Gate::Open
    }

    pub(crate) async fn leader(&self) -> u64 {
        let leads = |id: &&u64| self.status(**id).leader == Some(NodeId(**id));
        for _ in 0..PATIENCE.as_millis() / 10 {
            if let Some(leader) =
                self.running.keys().filter(leads).max_by_key(|id| self.status(**id).term)
            {
                return *leader;
            }
            sleep(Duration::from_millis(10)).await;
        }
        panic!("no leader: {:#?}", self.statuses());
    }

    pub(crate) async fn followers(&self) -> Vec<u64> {
        let leader = self.leader().await;
        self.running.keys().copied().filter(|id| *id != leader).collect()
    }

    /// Proposes `count` new numbers at once, and expects every one to be acknowledged.
    pub(crate) async fn write(&self, id: u64, count: usize) {
        let written =
            join_all((0..count).map(|_| load::write(self.replica(id), &self.record))).await;
        assert!(written.into_iter().all(|written| written), "{:#?}", self.statuses());
    }

    /// Proposes one new number, and says whether it was acknowledged.
    pub(crate) async fn try_write(&self, id: u64) -> bool {
        load::write(self.replica(id), &self.record).await
    }

    /// Waits for every running node to serve, and checks that each holds all that was acknowledged.
    pub(crate) async fn settle(&self) {
        let acknowledged = self.record.lock().acknowledged.clone();
        for (id, node) in &self.running {
            let ready = timeout(PATIENCE, node.replica.ready()).await;
            assert!(ready.is_ok(), "node {id} never served: {:#?}", self.statuses());
            let numbers = node.journal.numbers.lock();
            let lost =
                acknowledged.iter().filter(|(place, number)| numbers.get(**place) != Some(number));
            assert_eq!(lost.count(), 0, "node {id} lost acknowledged commands");
        }
        assert_eq!(self.record.lock().violations, Vec::<String>::new());
    }

    pub(crate) fn statuses(&self) -> Vec<String> {
        let describe = |id: &u64| {
            let Status { gate, leader, term, .. } = self.status(*id);
            format!(
                "{id}: {gate}, leader {leader:?}, term {term}, applied {}",
                self.replica(*id).applied()
            )
        };
        self.running.keys().map(describe).collect()
    }
}
