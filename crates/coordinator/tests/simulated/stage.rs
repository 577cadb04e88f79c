//! A cluster with one rollup, and the steps by which a test plays its clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coppice_chain_model::Chain;
use coppice_consensus::{SimulatedDisk, SimulatedMemory};
use coppice_coordinator::machine::MemoryAnchors;
use coppice_coordinator::machine::disk::{Disk, HistoryStore};
use coppice_coordinator::machine::{AnchorStore, ThreadPool, WallClock};
use coppice_coordinator::{Machine, Node, Settings};
use coppice_market::*;
use coppice_proof::{
    BatchId, Capabilities, Depth, Digest, Sequence, StandIn, StandInConfig, StandInSettings, State,
    Transactions, Work,
};
use coppice_protocol::{Action, ApiError, GenesisFile, Key, Member, ProofUpload, SignedRequest};
use coppice_testbed::{Entrance, EthereumNode, FUNDS, MemoryDisk, enter_generation, eventually};
use futures::future::join_all;
use futures::stream;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::chain::start_chain;
use crate::network::{Links, Manner, Plug, Tamper};

pub(crate) const PROOF_BYTES: u32 = 50_000;
pub(crate) const SHORT_PROOF_BYTES: u32 = 8_000;
/// Long enough that no lease falls due unless a test waits for it.
pub(crate) const WORK: Work = Work(60_000);

const NOON: Timestamp = Timestamp(1_800_014_400_000);

/// A wall clock that showed noon when the stage was set, and that a test may step.
pub(crate) struct StageClock {
    noon: Instant,
    skew_ms: AtomicI64,
}

impl StageClock {
    pub(crate) fn true_time(&self) -> Timestamp {
        NOON + self.noon.elapsed().into()
    }

    pub(crate) fn set_skew(&self, milliseconds: i64) {
        self.skew_ms.store(milliseconds, Ordering::Relaxed);
    }
}

impl WallClock for StageClock {
    fn now(&self) -> Timestamp {
        Timestamp(self.true_time().0.saturating_add_signed(self.skew_ms.load(Ordering::Relaxed)))
    }
}

pub(crate) struct Stage {
    pub(crate) nodes: Vec<Arc<Node>>,
    pub(crate) disks: Vec<MemoryDisk>,
    pub(crate) clocks: Vec<Arc<StageClock>>,
    pub(crate) network: Arc<Links>,
    pub(crate) operator: Key,
    /// That of the nodes that boot from now on.
    pub(crate) heavy_runtime: Handle,
    pub(crate) retention: Duration,
    pub(crate) history_store: Option<HistoryStore>,
    /// Whether they are told to trust their disks.
    pub(crate) trusts_disks: bool,
    genesis: GenesisFile,
    pub(crate) log_disks: Vec<SimulatedDisk>,
    /// They hold the watermarks.
    pub(crate) memories: Vec<SimulatedMemory>,
    pub(crate) anchors: Vec<Arc<dyn AnchorStore>>,
    boots: u64,
    pub(crate) check_time: Duration,
    /// If the network has a bridge: its chain, and each coordinator's node of that.
    pub(crate) chain: Option<Arc<Mutex<Chain>>>,
    pub(crate) ethereum: Vec<Arc<EthereumNode>>,
}

pub(crate) fn proof_for(assignment: &Assignment) -> Bytes {
    StandIn::new(StandInConfig::default()).solve(&assignment.task, &|| false).unwrap()
}

pub(crate) fn transactions() -> Transactions {
    Transactions::new(["alice pays bob"]).unwrap()
}

/// A sound batch of so many `bytes`.
pub(crate) fn batch_of(bytes: u64, fill: u8) -> Bytes {
    Transactions::new([vec![fill; bytes as usize - size_of::<u32>()]]).unwrap().bytes().clone()
}

pub(crate) fn first_batch() -> BatchId {
    BatchId::new("kestrel".parse().unwrap(), Sequence(0))
}

pub(crate) fn key(node: usize) -> Key {
    Key::from_seed(&[node as u8])
}

/// The expiry is the last moment for a proof, unless a test sets `make_good`. So one that finds no slash
/// has waited long enough for it.
fn founded_by(size: usize) -> GenesisFile {
    let mut genesis = GenesisFile::new("stage", (0..size).map(member).collect());
    genesis.rules.make_good = Span::ZERO;
    genesis
}

pub(crate) fn member(node: usize) -> Member {
    let (rpc_url, peer) = (format!("http://node-{node}:1"), format!("node-{node}:2"));
    Member { address: key(node).address(), rpc_url, peer }
}

impl Stage {
    pub(crate) async fn new(size: usize, depth: u8, edit: impl FnOnce(&mut Rules)) -> Stage {
        Stage::with_checks_of(Duration::ZERO, size, depth, edit).await
    }

    /// Each node has one core, which a proof's check keeps busy for `check_time`.
    pub(crate) async fn with_checks_of(
        check_time: Duration,
        size: usize,
        depth: u8,
        edit: impl FnOnce(&mut Rules),
    ) -> Stage {
        let mut genesis = founded_by(size);
        genesis.faucet = Some(FUNDS);
        edit(&mut genesis.rules);
        Stage::of(genesis, check_time, depth).await
    }

    /// A network that release 0.3 founded, so that it may grow from one or two.
    pub(crate) async fn released(size: usize) -> Stage {
        Stage::released_allowing_for(None, size).await
    }

    pub(crate) async fn released_allowing_for(old_disks: Option<u8>, size: usize) -> Stage {
        let mut genesis = founded_by(size);
        (genesis.version, genesis.faucet, genesis.old_disks) = (3, Some(FUNDS), old_disks);
        Stage::of(genesis, Duration::ZERO, 0).await
    }

    /// Five nodes that allow for one old disk, and so take fences.
    pub(crate) async fn with_partial_surveys() -> Stage {
        Stage::allowing_for(Some(1), 5).await
    }

    /// Three nodes that may grow to seven, as those of any earlier release could.
    pub(crate) async fn free_to_grow() -> Stage {
        Stage::allowing_for(Some(2), 3).await
    }

    pub(crate) async fn allowing_for(old_disks: Option<u8>, size: usize) -> Stage {
        let mut genesis = founded_by(size);
        (genesis.faucet, genesis.old_disks) = (Some(FUNDS), old_disks);
        Stage::of(genesis, Duration::ZERO, 0).await
    }

    pub(crate) async fn of(genesis: GenesisFile, check_time: Duration, depth: u8) -> Stage {
        Stage::with_proofs_of(PROOF_BYTES, genesis, check_time, depth).await
    }

    /// Its proofs are short enough to go to every node.
    pub(crate) async fn with_short_proofs(
        size: usize,
        depth: u8,
        edit: impl FnOnce(&mut Rules),
    ) -> Stage {
        let mut genesis = founded_by(size);
        genesis.faucet = Some(FUNDS);
        edit(&mut genesis.rules);
        Stage::with_proofs_of(SHORT_PROOF_BYTES, genesis, Duration::ZERO, depth).await
    }

    pub(crate) async fn with_proofs_of(
        proof_bytes: u32,
        genesis: GenesisFile,
        check_time: Duration,
        depth: u8,
    ) -> Stage {
        let size = genesis.coordinators.len();
        let mut stage = Stage {
            chain: genesis.bridge.map(|_| start_chain(&genesis, NOON)),
            ethereum: Vec::new(),
            nodes: Vec::new(),
            disks: Vec::new(),
            clocks: Vec::new(),
            network: Arc::default(),
            operator: Key::from_seed(b"operator"),
            genesis,
            log_disks: Vec::new(),
            memories: Vec::new(),
            anchors: Vec::new(),
            trusts_disks: false,
            boots: 0,
            check_time,
            heavy_runtime: Handle::current(),
            retention: Duration::ZERO,
            history_store: None,
        };
        for number in 0..size {
            stage.start(number).await;
        }
        let all_serve = async || stage.nodes.iter().all(|node| node.status().ready).then_some(());
        eventually("every node to serve", all_serve).await;

        let settings = StandInSettings { proof_bytes, ..StandInSettings::new(WORK, WORK) };
        let registration = Registration {
            name: first_batch().rollup,
            profile: settings.profile(Depth::new(depth).unwrap()),
            start: State(Digest::ZERO),
            window: Span::seconds(36_000),
            backlog_limit: 1,
            thrifty: false,
        };
        stage.open_account(&stage.operator, Instruction::Register(registration)).await;
        stage
    }

    /// Starts the next node for the first time: a founder, or else a newcomer.
    pub(crate) async fn start(&mut self, number: usize) {
        let log_disk = SimulatedDisk::new(Duration::from_millis(1));
        if number < self.genesis.coordinators.len() {
            Node::found(&self.genesis, key(number).address(), log_disk.open()).await.unwrap();
        }
        let noon = self.clocks.first().map_or_else(Instant::now, |clock| clock.noon);
        self.clocks.push(Arc::new(StageClock { noon, skew_ms: AtomicI64::new(0) }));
        self.ethereum.extend(self.chain.iter().map(EthereumNode::of));
        self.log_disks.push(log_disk);
        self.memories.push(SimulatedMemory::default());
        self.anchors.push(Arc::new(MemoryAnchors::founded(&self.genesis)));
        self.disks.push(MemoryDisk::default());
        let node = self.boot(number).await;
        self.nodes.push(node);
    }

    /// The nodes lose what they had not synced, and start again. No stamp outlasts that. Only in a
    /// small era do the operators give their word, at once, and only for an anchor that had a stamp.
    pub(crate) async fn cut_power(&mut self, numbers: &[usize]) {
        numbers.iter().for_each(|number| self.memories[*number] = SimulatedMemory::default());
        self.crash(numbers).await;
        for &number in numbers {
            let store = &self.anchors[number];
            let gets_word = store.read_stamp().await.is_intact && self.is_in_small_era(number);
            store.save(&store.saved()).await.unwrap();
            if gets_word {
                self.give_word(&[number]);
            }
        }
        self.boot_each(numbers).await;
    }

    /// The same, but their machines keep their watermarks and their stamps.
    pub(crate) async fn restart_processes(&mut self, numbers: &[usize]) {
        self.crash(numbers).await;
        self.boot_each(numbers).await;
    }

    /// Whether the era of the node's anchor is small, or the one that it changes to.
    fn is_in_small_era(&self, number: usize) -> bool {
        let anchor = self.anchors[number].saved();
        anchor.present().members.len().min(anchor.latest().members.len()) <= Membership::SMALL_ERA
    }

    async fn crash(&self, numbers: &[usize]) {
        numbers.iter().for_each(|number| self.behave(*number, Manner::CutOff));
        for &number in numbers {
            self.log_disks[number].cut_power();
            self.nodes[number].stop().await;
            self.disks[number].with(|platter| platter.cut_power());
        }
    }

    async fn boot_each(&mut self, numbers: &[usize]) {
        for &number in numbers {
            self.nodes[number] = self.boot(number).await;
        }
    }

    /// The process starts again, with its log and its watermark.
    pub(crate) async fn restart(&mut self, number: usize, loses_storage: bool) {
        self.nodes[number].stop().await;
        if loses_storage {
            self.disks[number] = MemoryDisk::default();
        }
        self.nodes[number] = self.boot(number).await;
    }

    /// A copy of a node's log.
    pub(crate) fn back_up(&self, number: usize) -> SimulatedDisk {
        self.log_disks[number].backup()
    }

    /// The machine reboots with empty storage, and the log of a `backup` or none.
    pub(crate) async fn swap_disks(&mut self, number: usize, backup: Option<SimulatedDisk>) {
        self.memories[number] = SimulatedMemory::default();
        self.restart_on(number, backup).await;
    }

    /// The same, but the machine stays up and keeps its watermark.
    pub(crate) async fn restart_on(&mut self, number: usize, backup: Option<SimulatedDisk>) {
        self.nodes[number].stop().await;
        self.log_disks[number] = backup.unwrap_or_default();
        self.disks[number] = MemoryDisk::default();
        self.nodes[number] = self.boot(number).await;
    }

    async fn boot(&mut self, number: usize) -> Arc<Node> {
        let key = key(number);
        let (anchors, log) = (&*self.anchors[number], &mut self.log_disks[number]);
        if let Some(entrance) = enter_generation(&self.genesis, key.address(), anchors, log) {
            self.memories[number] = SimulatedMemory::default();
            if entrance == Entrance::SetAside {
                self.disks[number] = MemoryDisk::default();
            }
        }
        let machine = Machine {
            boot: BootId(self.boots),
            network: Arc::new(Plug { links: self.network.clone(), owner: key.address() }),
            log_disk: self.log_disks[number].open_with_watermark(&self.memories[number]),
            disk: Disk { history_store: self.history_store.clone(), ..self.disks[number].open() },
            anchor: self.anchors[number].clone(),
            wall_clock: self.clocks[number].clone(),
            heavy_runtime: self.heavy_runtime.clone(),
            log_pool: ThreadPool::inline(),
            quick_pool: ThreadPool::inline(),
            check_pool: ThreadPool::simulated(self.check_time),
            ethereum: self.ethereum.get(number).map(|it| it.clone() as _),
            backends: Default::default(),
        };
        self.boots += 1;
        let settings = Settings {
            retention: self.retention,
            snapshot_after_bytes: 1 << 20,
            trust_disk: self.trusts_disks,
        };
        let node = Node::start(self.genesis.clone(), key, settings, machine).await.unwrap();
        self.network.attach(&node, Manner::Sound);
        node
    }

    pub(crate) fn behave(&self, node: usize, manner: Manner) {
        self.network.attach(&self.nodes[node], manner);
    }

    pub(crate) fn tamper(&self, node: usize, tamper: Arc<dyn Tamper>) {
        self.network.tampers.lock().insert(self.nodes[node].address(), tamper);
    }

    pub(crate) fn leader(&self) -> usize {
        self.nodes.iter().position(|node| node.status().leader == Some(node.address())).unwrap()
    }

    pub(crate) fn follower(&self) -> usize {
        (self.leader() + 1) % self.nodes.len()
    }

    pub(crate) fn sign(&self, key: &Key, action: impl Into<Action>) -> SignedRequest {
        SignedRequest::new(key, self.nodes[0].genesis().id(), key.address(), action)
    }

    pub(crate) async fn send(&self, key: &Key, action: impl Into<Action>) {
        self.nodes[0].writes.send(self.sign(key, action)).await.unwrap();
    }

    pub(crate) async fn open_account(&self, key: &Key, instruction: Instruction) {
        if self.chain.is_some() {
            self.deposit(key.address()).await;
            return self.send(key, Order { nonce: 0, id: None, instruction }).await;
        }
        self.send(key, Order { nonce: 0, id: None, instruction: Instruction::Faucet }).await;
        self.send(key, Order { nonce: 1, id: None, instruction }).await;
    }

    pub(crate) async fn hire(&self, name: &str, slots: u32) -> Key {
        let prover = Key::from_seed(name.as_bytes());
        self.open_account(&prover, Instruction::Stake(FUNDS)).await;
        let systems = self.nodes[0].genesis().market().systems.into_iter().collect();
        self.send(
            &prover,
            Announcement {
                serial: 1,
                slots,
                systems,
                machine: None,
                instance: 0,
                capabilities: Capabilities::ALL,
                conditions: Default::default(),
            },
        )
        .await;
        prover
    }

    pub(crate) async fn submit(&self, key: &Key, data: Bytes) -> Result<Receipt, ApiError> {
        self.submit_as(first_batch(), key, data).await
    }

    pub(crate) fn submission(&self, batch: BatchId, data: &[u8]) -> Submission {
        Submission {
            batch,
            data: Blob::of(data),
            sealed_at: self.clocks[0].true_time(),
            rewind: None,
            start: None,
            tree: None,
            max_fee: None,
            label: None,
        }
    }

    pub(crate) async fn submit_as(
        &self,
        batch: BatchId,
        key: &Key,
        data: Bytes,
    ) -> Result<Receipt, ApiError> {
        let submission = self.submission(batch, &data);
        self.nodes[0]
            .writes
            .submit_batch(self.sign(key, submission), stream::iter([Ok(data)]))
            .await
    }

    /// Has each of `nodes` vote for a batch that the others do not get, so that it never reaches
    /// the log. Gives the last answer.
    pub(crate) async fn strand(
        &self,
        nodes: &[usize],
        batch: BatchId,
        key: &Key,
        data: &Bytes,
    ) -> ApiError {
        let behave = |manner| (0..self.nodes.len()).for_each(|node| self.behave(node, manner));
        let request = self.sign(key, self.submission(batch, data));
        let submit = |node: &usize| {
            self.nodes[*node].writes.submit_batch(request.clone(), stream::iter([Ok(data.clone())]))
        };
        behave(Manner::MissesBatches);
        let answers = join_all(nodes.iter().map(submit)).await;
        behave(Manner::Sound);
        answers.into_iter().map(Result::unwrap_err).collect::<Vec<_>>().pop().unwrap()
    }

    /// Submits the first batch, and has a new prover claim its every leaf.
    pub(crate) async fn lease_leaves(&self, name: &str) -> (Key, Vec<Assignment>) {
        let rollup = self.nodes[0].reads.rollup(first_batch().rollup).await.unwrap();
        let prover =
            self.hire(name, rollup.registration.profile.depth.tree().leaves().into()).await;
        self.submit(&self.operator, transactions().bytes().clone()).await.unwrap();
        let leases = self.lease_offers(&prover).await;
        (prover, leases)
    }

    pub(crate) async fn lease_offers(&self, prover: &Key) -> Vec<Assignment> {
        let offers = self.assignments(prover).await;
        join_all(offers.iter().map(|offer| self.send(prover, Claim::from(offer.lease)))).await;
        self.assignments(prover).await
    }

    pub(crate) async fn assignments(&self, prover: &Key) -> Vec<Assignment> {
        self.nodes[0].reads.prover(prover.address()).await.unwrap().assignments
    }

    pub(crate) async fn deliver(
        &self,
        node: usize,
        prover: &Key,
        lease: LeaseId,
        proof: Bytes,
    ) -> Result<Receipt, ApiError> {
        let request = self
            .sign(prover, Delivery { lease, terms: None, proof: Blob::of(&proof), children: None });
        self.nodes[node].writes.deliver(ProofUpload { request, proof }).await
    }

    /// The bytes of blobs on each node's disk.
    pub(crate) fn stored(&self) -> Vec<usize> {
        self.disks.iter().map(|disk| disk.with(|platter| platter.segment_bytes())).collect()
    }
}
