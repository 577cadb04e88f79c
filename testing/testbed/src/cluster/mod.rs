//! Real coordinators inside a test's own process: sockets, signatures, fsync and all.
//!
//! Anything that goes wrong here panics, and fails the test. Set `RUST_LOG` to see the nodes' logs.

mod amendments;
mod host;
mod membership;
mod web;
mod workers;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use coppice_client::{Client, Dial, Signer, Tcp};
use coppice_coordinator::Config;
use coppice_market::{Amount, Instruction};
use coppice_protocol::{GenesisFile, Key, Member, NodeStatus, RpcUrl};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tracing_subscriber::EnvFilter;

use self::host::Host;
pub(crate) use self::host::Port;
use self::workers::WorkerSeat;
use crate::{PATIENCE, eventually};

/// What the faucet gives, unless the test says otherwise.
pub const FUNDS: Amount = Amount(1_000_000_000);

/// How many founders the tests of one process run at once. They share a disk, and each syncs some forty
/// times a second. Behind a hundred others, a sync on a slow disk outlasts an election's timeout.
static PLACES_ON_THE_DISK: Semaphore = Semaphore::const_new(36);

/// A network's coordinators, numbered from 0. Dropping it kills them and deletes their disks.
pub struct Cluster {
    genesis: GenesisFile,
    seats: Vec<Seat>,
    workers: Vec<WorkerSeat>,
    folder: TempDir,
    places: Option<SemaphorePermit<'static>>,
    /// How its own clients connect.
    pub(crate) dialer: Arc<dyn Dial>,
}

struct Seat {
    key: Key,
    config: Config,
    host: Option<Host>,
    /// Those that it has left stay reserved, so nothing answers there.
    ports: Vec<Port>,
}

impl Seat {
    fn new(folder: &Path, node: usize) -> Seat {
        let ports = [Port::reserve(), Port::reserve()];
        let [clients, peers] = ports.each_ref().map(Port::address);
        let (data_dir, genesis) =
            (folder.join(format!("node-{node}")), folder.join("genesis.toml"));
        let mut config = Config::new(data_dir, folder.join("key"), genesis, clients, peers);
        // The nodes of all tests share one disk.
        config.ballast = false;
        Seat { key: Key::random(), config, host: None, ports: ports.into() }
    }

    fn member(&self) -> Member {
        Member {
            address: self.key.address(),
            rpc_url: format!("https://{}", self.config.listen),
            peer: self.config.peer_listen.to_string(),
        }
    }
}

/// A cluster that has not been founded yet.
pub struct Builder(Cluster);

impl Builder {
    /// Edits the genesis file.
    pub fn genesis(mut self, edit: impl FnOnce(&mut GenesisFile)) -> Builder {
        edit(&mut self.0.genesis);
        self
    }

    /// Makes it a network that release 0.3 founded, so that it may grow from one or two.
    pub fn released(self) -> Builder {
        self.genesis(|it| it.version = 3).config(|it| it.has_no_predecessor = true)
    }

    /// Edits every node's config.
    pub fn config(mut self, mut edit: impl FnMut(&mut Config)) -> Builder {
        self.0.seats.iter_mut().for_each(|seat| edit(&mut seat.config));
        self
    }

    /// Founds the network, and waits until every node serves.
    pub async fn start(self) -> Cluster {
        let Builder(mut cluster) = self;
        let places = PLACES_ON_THE_DISK.acquire_many(cluster.seats.len() as u32).await;
        cluster.places = Some(places.expect("the semaphore is never closed"));
        fs::write(&cluster.seats[0].config.genesis, cluster.genesis.to_toml()).expect("a disk");
        for node in 0..cluster.seats.len() {
            let Seat { key, config, .. } = &cluster.seats[node];
            coppice_coordinator::found(config, key).await.expect("a new network can be founded");
            cluster.restart(node);
        }
        cluster.ready().await;
        cluster
    }
}

impl Cluster {
    /// Starts `size` coordinators, with the default rules and a faucet.
    pub async fn start(size: usize) -> Cluster {
        Cluster::builder(size).start().await
    }

    /// The same, with a chance to change things first.
    pub fn builder(size: usize) -> Builder {
        let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
        let _ = logs.with_test_writer().try_init();

        let folder = tempfile::tempdir().expect("a temporary folder");
        let seats: Vec<_> = (0..size).map(|node| Seat::new(folder.path(), node)).collect();
        let mut genesis = GenesisFile::new("testbed", seats.iter().map(Seat::member).collect());
        // No test in real time can wait minutes for a slash.
        genesis.rules.make_good = coppice_market::Span::ZERO;
        genesis.faucet = Some(FUNDS);
        let (workers, dialer) = (Vec::new(), Arc::new(Tcp));
        Builder(Cluster { genesis, seats, workers, folder, places: None, dialer })
    }

    /// The network's genesis file.
    pub fn genesis(&self) -> &GenesisFile {
        &self.genesis
    }

    /// A node's key.
    pub fn key(&self, node: usize) -> &Key {
        &self.seats[node].key
    }

    /// A node's config, which takes effect when it is next started.
    pub fn config(&mut self, node: usize) -> &mut Config {
        &mut self.seats[node].config
    }

    /// Where clients reach each node.
    pub fn urls(&self) -> Vec<String> {
        self.seats.iter().map(|seat| RpcUrl::of(&seat.member()).to_string()).collect()
    }

    /// The same without TLS, for tests that speak gRPC themselves or tamper with what is said.
    pub fn cleartext_urls(&self) -> Vec<String> {
        self.seats.iter().map(|seat| format!("http://{}", seat.config.listen)).collect()
    }

    /// A client that knows of every node. It has only the founders' addresses, since it would believe
    /// no network that lacks half of those that it has.
    pub fn client(&self) -> Client {
        let (mut urls, founders) = (self.urls(), self.genesis.coordinators.len());
        urls.splice(founders.., self.seats[founders..].iter().map(|seat| seat.member().rpc_url));
        let builder = Client::builder(urls).trusting_one().dialer(self.dialer.clone());
        builder.patience(PATIENCE).build().expect("the URLs are sound")
    }

    /// A client that knows of one node only.
    pub fn client_of(&self, node: usize) -> Client {
        let builder =
            Client::builder([&self.urls()[node]]).trusting_one().dialer(self.dialer.clone());
        builder.patience(PATIENCE).build().expect("the URL is sound")
    }

    /// A new account that has been to the faucet.
    pub async fn signer(&self) -> Signer {
        let signer = Signer::new(self.client(), Key::random());
        signer.order(Instruction::Faucet).await.expect("the faucet pays");
        signer
    }

    /// What a node says of itself, if it answers.
    pub async fn status(&self, node: usize) -> Option<NodeStatus> {
        self.client_of(node).node_statuses().await.pop()?.1.ok()
    }

    /// Waits until every node that was started serves.
    pub async fn ready(&self) {
        for (node, seat) in self.seats.iter().enumerate() {
            let Some(host) = &seat.host else { continue };
            let probe = async || {
                assert!(!host.has_ended(), "node {node} has failed");
                self.status(node).await.filter(|status| status.ready)
            };
            eventually(&format!("node {node} to serve"), probe).await;
        }
    }

    /// Waits until a node serves and has its own copy of everything.
    pub async fn whole(&self, node: usize) {
        let is_whole = |status: &NodeStatus| status.ready && status.repairing.is_none();
        let probe = async || self.status(node).await.filter(is_whole);
        eventually(&format!("node {node} to be whole"), probe).await;
    }

    /// Waits until some node says that it leads.
    pub async fn leader(&self) -> usize {
        let leads = |status: &NodeStatus| status.ready && status.leader == Some(status.coordinator);
        let probe = async || {
            let statuses = self.client().node_statuses().await;
            let (url, _) = statuses.iter().find(|(_, status)| status.as_ref().is_ok_and(leads))?;
            self.seats.iter().position(|seat| url.ends_with(&seat.config.listen.to_string()))
        };
        eventually("a leader", probe).await
    }

    /// Ends a node without warning. What it had written survives, as after `kill -9`.
    pub fn kill(&mut self, node: usize) {
        self.take_host(node).kill().expect("the node was well");
    }

    /// The same, for a node whose disk may have stopped it already.
    pub fn kill_even_if_failed(&mut self, node: usize) {
        _ = self.take_host(node).kill();
    }

    /// Ends a node in good order.
    pub fn stop(&mut self, node: usize) {
        self.take_host(node).stop().expect("the node was well");
    }

    /// Kills a node and empties its disk.
    pub fn wipe(&mut self, node: usize) {
        self.kill(node);
        fs::remove_dir_all(&self.seats[node].config.data_dir).expect("the disk can be emptied");
    }

    /// Gives the operator's word for a stopped node's data, as `coppice coordinator resume` does.
    pub fn resume(&mut self, node: usize) {
        _ = coppice_coordinator::stamp_anchor(self.config(node)).expect("the anchor can be sealed");
    }

    /// Starts a node that is down, without waiting for it to serve.
    pub fn restart(&mut self, node: usize) {
        let Seat { key, config, host, .. } = &mut self.seats[node];
        assert!(host.is_none(), "node {node} is running already");
        let (config, key) = (config.clone(), key.clone());
        *host = Some(Host::start(|stop| {
            coppice_coordinator::run(config, key, async { _ = stop.await })
        }));
    }

    fn take_host(&mut self, node: usize) -> Host {
        self.seats[node].host.take().expect("the node is running")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for host in self.workers.iter_mut().filter_map(|seat| seat.host.take()) {
            let result = host.kill();
            assert!(result.is_ok() || std::thread::panicking(), "a worker failed: {result:?}");
        }
        for host in self.seats.iter_mut().filter_map(|seat| seat.host.take()) {
            let result = host.kill();
            assert!(result.is_ok() || std::thread::panicking(), "a node failed: {result:?}");
        }
        _ = fs::remove_dir_all(&self.folder);
        coppice_coordinator::sweep_watermarks();
    }
}
