//! Three whole coordinators on a paused clock, which live through one short `story`.
//!
//! It is played once with nothing wrong, and that [`RECORDING`] gives other targets real messages,
//! proofs and disks to damage. It is also a target itself, with one node's messages garbled.

mod links;
pub(crate) mod raft;
pub(crate) mod storage;
mod story;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::SimulatedDisk;
use coppice_coordinator::machine::{Network, ThreadPool, WallClock};
use coppice_coordinator::{Machine, Node, Settings};
use coppice_market::{BootId, Span, Timestamp};
use coppice_proof::StandIn;
use coppice_protocol::{GenesisFile, Key, Member, SlashReport};
use coppice_testbed::{FUNDS, MemoryDisk};
use tokio::runtime::{Builder, RngSeed};
use tokio::time::timeout;

use self::links::Links;
use self::story::Story;

const NODES: u8 = 3;
const NOON: Timestamp = Timestamp(1_800_014_400_000);

pub(crate) static RECORDING: LazyLock<Recording> = LazyLock::new(|| play(&[]));

pub(crate) struct Recording {
    pub(crate) genesis: GenesisFile,
    pub(crate) story: Story,
    /// Every request and answer between replicas.
    consensus: Vec<Bytes>,
    disk: MemoryDisk,
}

impl Recording {
    pub(crate) fn slash(&self) -> &SlashReport {
        self.story.slash.as_ref().expect("the story has a forgery")
    }

    pub(crate) fn stand_in(&self) -> StandIn {
        StandIn::new(self.genesis.stand_in)
    }
}

/// Whatever the last node and its peers say to each other about vetting, silence and repair, no
/// node panics, and the other two see the story through.
pub(crate) fn garbled_peer(input: &[u8]) {
    play(input);
}

fn play(garbling: &[u8]) -> Recording {
    simulate(async {
        let genesis = genesis();
        let links = Links::new(key(NODES - 1).address(), garbling);
        let mut cluster =
            Cluster { genesis, links, nodes: Vec::new(), disk: MemoryDisk::default() };
        for number in 0..NODES {
            let disk = if number == 0 { cluster.disk.clone() } else { MemoryDisk::default() };
            let node = boot(&cluster.genesis, number, cluster.links.from(number), disk, true).await;
            cluster.links.attach(&node);
            cluster.nodes.push(node);
        }
        let story = Story::play(&mut cluster).await;
        let Cluster { genesis, links, nodes, disk } = cluster;
        for node in nodes {
            node.stop().await;
        }
        Recording { genesis, story, consensus: links.close(), disk }
    })
}

struct Cluster {
    genesis: GenesisFile,
    links: Arc<Links>,
    nodes: Vec<Arc<Node>>,
    /// The first node's.
    disk: MemoryDisk,
}

impl Cluster {
    /// The last node comes back with nothing, so that snapshots and repairs cross the links.
    async fn wipe_last(&mut self) -> Arc<Node> {
        self.nodes.pop().expect("there are nodes").stop().await;
        let (number, disk) = (NODES - 1, MemoryDisk::default());
        let node = boot(&self.genesis, number, self.links.from(number), disk, false).await;
        self.links.attach(&node);
        self.nodes.push(node.clone());
        node
    }
}

fn key(number: u8) -> Key {
    Key::from_seed(&[number])
}

fn genesis() -> GenesisFile {
    let member = |number| Member {
        address: key(number).address(),
        rpc_url: format!("http://node-{number}:1"),
        peer: format!("node-{number}:2"),
    };
    let mut genesis = GenesisFile::new("fuzz", (0..NODES).map(member).collect());
    genesis.faucet = Some(FUNDS);
    genesis.balances.insert(key(0).address(), FUNDS);
    // Signing readings is most of what a run costs.
    genesis.rules.reading_interval = Span(500);
    genesis
}

async fn boot(
    genesis: &GenesisFile,
    number: u8,
    network: Arc<dyn Network>,
    disk: MemoryDisk,
    is_founder: bool,
) -> Arc<Node> {
    let log_disk = SimulatedDisk::new(Duration::from_millis(1));
    if is_founder {
        Node::found(genesis, key(number).address(), log_disk.open()).await.expect("it is empty");
    }
    let machine = Machine {
        boot: BootId(2 * u64::from(number) + u64::from(is_founder)),
        network,
        log_disk: log_disk.open(),
        disk: disk.open(),
        anchor: Arc::new(coppice_coordinator::machine::MemoryAnchors::founded(genesis)),
        wall_clock: Arc::new(Noon(tokio::time::Instant::now())),
        heavy_runtime: tokio::runtime::Handle::current(),
        log_pool: ThreadPool::inline(),
        quick_pool: ThreadPool::inline(),
        check_pool: ThreadPool::inline(),
        ethereum: None,
        backends: Default::default(),
    };
    let retention = Duration::from_secs(600);
    let settings = Settings { retention, snapshot_after_bytes: 2_000, trust_disk: false };
    Node::start(genesis.clone(), key(number), settings, machine).await.expect("its disk works")
}

/// It shows noon when its node starts.
struct Noon(tokio::time::Instant);

impl WallClock for Noon {
    fn now(&self) -> Timestamp {
        NOON + self.0.elapsed().into()
    }
}

/// Runs on a paused clock, the same way every time. A panic in any task ends the run.
fn simulate<T>(run: impl Future<Output = T>) -> T {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(b"fuzz"));
    builder.unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    let runtime = builder.build().expect("a runtime can be built");
    runtime.block_on(async { timeout(Duration::from_secs(600), run).await.expect("it hangs") })
}
