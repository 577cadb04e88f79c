//! Real coordinators on this machine, each a `coppice node` process.
//!
//! ```text
//! genesis.toml
//! node-0/   node.toml, key.json, node.log, data/, worker-0/, ...
//! node-1/   ...
//! ```

mod cores;
mod disk;
mod founding;
mod node;
mod ports;
mod supervised;
mod worker;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::{Builder, Client};
use coppice_coordinator::Config;
use coppice_ethereum::NodeUrl;
use coppice_protocol::{GenesisFile, NodeStatus};
use futures::future::{join_all, try_join_all};
use sysinfo::{Pid, System};
use tokio::time::{Instant, sleep, timeout};

pub use founding::Site;
pub(crate) use founding::found_at;
pub(crate) use node::Node;
pub use ports::PortBlock;
pub(crate) use supervised::Supervised;
pub(crate) use worker::Worker;

use crate::live::Backends;
use crate::live::network::{Conditions, Mesh, Namespaces};
use crate::live::process;

/// Where a coordinator serves its clients, unless it is told otherwise.
pub(crate) const DEFAULT_PORT: u16 = 7400;
pub(crate) const GENESIS: &str = "genesis.toml";
/// The password of every node's keystore, which guards nothing but play money.
pub const PASSWORD: &str = "coppice";
const START_TIMEOUT: Duration = Duration::from_mins(2);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// A cluster and its files. Dropping it kills the processes and leaves the files.
#[derive(Debug)]
pub(crate) struct Cluster {
    genesis: GenesisFile,
    nodes: Vec<Node>,
    /// Each speaks to one node alone, past every proxy and cut.
    consoles: Vec<Client>,
    _ports: Option<PortBlock>,
}

impl Cluster {
    /// Creates a cluster of `size` in `directory`, filling in the coordinators of `genesis`.
    ///
    /// Clients reach the nodes on consecutive ports from `first_port`, and peers on the ports after
    /// those. Without a `first_port`, free ones are found. Each node gets so many `workers`, which
    /// listen on its port for clients at other loopback addresses.
    pub(crate) async fn found(
        directory: &Path,
        genesis: GenesisFile,
        size: usize,
        workers: u32,
        first_port: Option<u16>,
    ) -> Result<Self> {
        let (first_port, block) = match first_port {
            Some(port) => (port, None),
            None => PortBlock::reserve(2 * size).map(|block| (block.first(), Some(block)))?,
        };
        ensure!(usize::from(first_port) + 2 * size <= 1 << 16, "port {first_port} is too high");
        let port = |index| first_port + index as u16;
        let site = |number| Site {
            host: Ipv4Addr::LOCALHOST.to_string(),
            rpc_port: port(number),
            peer_port: port(size + number),
            workers: (1..=workers).map(|last| (format!("127.0.1.{last}"), port(number))).collect(),
        };
        let directory = std::path::absolute(directory)?;
        found_at(&directory, genesis, &(0..size).map(site).collect::<Vec<_>>()).await?;
        Ok(Self { _ports: block, ..Self::open(&directory)? })
    }

    /// The same for a cluster whose every server has one of the `namespaces`.
    pub(crate) async fn found_in(
        directory: &Path,
        genesis: GenesisFile,
        conditions: &Conditions,
        workers: usize,
        namespaces: &Namespaces,
    ) -> Result<Self> {
        let address = |node, seat| conditions.server_address(node, seat);
        let site = |node| {
            let mut site: Site = address(node, 0).to_string().parse().expect("it is a host");
            (1..=workers)
                .for_each(|seat| site.add_worker(node, Some(address(node, seat).to_string())));
            site
        };
        let directory = std::path::absolute(directory)?;
        found_at(&directory, genesis, &Vec::from_iter((0..conditions.coordinators).map(site)))
            .await?;
        let mut cluster = Self::open(&directory)?;
        for (number, node) in cluster.nodes.iter_mut().enumerate() {
            // They still share one disk.
            node.config.ballast = false;
            node.save_config()?;
            node.process.namespace = Some(namespaces.path(address(number, 0)));
            for (seat, worker) in (1..).zip(&mut node.workers) {
                worker.configure(|config| config.ballast = false)?;
                worker.process.namespace = Some(namespaces.path(address(number, seat)));
            }
        }
        Ok(cluster)
    }

    /// Opens the cluster that was founded in `directory`, with its data and its ports.
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let genesis = GenesisFile::load(&directory.join(GENESIS))?;
        let (mut nodes, mut consoles) = (Vec::new(), Vec::new());
        for (number, url) in genesis.urls().iter().enumerate() {
            let home = home(directory, number);
            let config = Config::load(&home.join(Node::CONFIG))?;
            let mut node = Node::new(home.clone(), config);
            node.vouch()?;
            node.workers = Worker::open_all(&home)?;
            nodes.push(node);
            consoles.push(Client::new([url])?.trusting_one());
        }
        Ok(Self { genesis, nodes, consoles, _ports: None })
    }

    /// Changes how long the nodes keep a final batch's proofs, from their next start.
    pub(crate) fn set_retention(&mut self, retention: Duration) -> Result<()> {
        self.nodes.iter_mut().try_for_each(|node| {
            node.config.retention = retention;
            node.save_config()
        })
    }

    /// Has every node read this Ethereum node, from its next start.
    pub(crate) fn read_ethereum_at(&mut self, url: &NodeUrl) -> Result<()> {
        self.nodes.iter_mut().try_for_each(|node| {
            node.config.ethereum = Some(url.clone());
            node.save_config()
        })
    }

    /// Starts every node and worker as a subcommand of `program`, and waits until all are ready.
    pub(crate) async fn start(&self, program: &Path) -> Result<()> {
        process::raise_open_file_limit()?;
        try_join_all(self.processes().map(|process| process.start(program))).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        let is_ready = |(node, status): (&Node, Option<NodeStatus>)| {
            status.is_some_and(|it| it.ready && it.workers.len() == node.workers.len())
        };
        while !self.nodes.iter().zip(self.statuses().await).all(is_ready) {
            self.check().await?;
            ensure!(Instant::now() < deadline, "the coordinators never became ready");
            sleep(STATUS_INTERVAL).await;
        }
        Ok(())
    }

    /// Fails if a coordinator or a worker has ended by itself.
    pub(crate) async fn check(&self) -> Result<()> {
        try_join_all(self.processes().map(Supervised::check)).await.map(drop)
    }

    fn processes(&self) -> impl Iterator<Item = &Supervised> {
        self.nodes.iter().flat_map(Node::processes)
    }

    pub(crate) fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.nodes.iter().flat_map(|node| &node.workers)
    }

    /// The network's founding document.
    pub(crate) fn genesis(&self) -> &GenesisFile {
        &self.genesis
    }

    /// A client of the whole cluster.
    pub(crate) fn client(&self) -> Builder {
        Client::builder(self.urls()).trusting_one().network(self.genesis.id())
    }

    /// Where clients reach each node.
    pub(crate) fn urls(&self) -> Vec<String> {
        self.genesis.urls()
    }

    pub(crate) fn first_port(&self) -> u16 {
        self.nodes[0].config.listen.port()
    }

    pub(crate) fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Where each node listens for its peers.
    pub(crate) fn peer_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.config.peer_listen).collect()
    }

    /// Makes the nodes dial each other through `mesh` once they start, and their workers dial every
    /// other node and its workers so.
    pub(crate) async fn route_through(&mut self, mesh: &mut Mesh) -> Result<()> {
        let mut ports = Vec::from_iter(self.peer_addresses().into_iter().enumerate());
        for (to, node) in self.nodes.iter().enumerate() {
            ports.extend(node.workers.iter().map(|worker| (to, worker.config.listen)));
        }
        for (from, node) in self.nodes.iter_mut().enumerate() {
            let others = self.genesis.coordinators.iter().enumerate().filter(|(to, _)| *to != from);
            node.config.peers = others
                .map(|(to, peer)| (peer.address, mesh.address(from, to).to_string()))
                .collect();
            node.save_config()?;
            if node.workers.is_empty() {
                continue;
            }
            let mut routes = BTreeMap::new();
            for &(to, port) in ports.iter().filter(|(to, _)| *to != from) {
                routes.insert(port.to_string(), mesh.extend(from, to, port).await?.to_string());
            }
            for worker in &mut node.workers {
                worker.configure(|config| config.routes.clone_from(&routes))?;
            }
        }
        Ok(())
    }

    /// Has every node check proofs with `backends`, from its next start.
    pub(crate) fn check_with(&mut self, backends: &Backends) -> Result<()> {
        for worker in self.nodes.iter_mut().flat_map(|node| &mut node.workers) {
            worker.configure(|config| config.backends = backends.programs())?;
        }
        self.nodes.iter_mut().try_for_each(|node| node.check_with(backends.programs()))
    }

    /// The number of the leader in the latest term that any running node knows a leader of.
    pub(crate) async fn leader(&self) -> Option<usize> {
        let statuses = self.statuses().await.into_iter().flatten();
        let (_, leader) =
            statuses.filter_map(|status| Some((status.term, status.leader?))).max()?;
        self.genesis.coordinators.iter().position(|member| member.address == leader)
    }

    /// Each node's resident memory, in MiB.
    pub(crate) async fn memory_mb(&self) -> Result<Vec<u64>> {
        let system = System::new_all();
        let ids = join_all(self.nodes.iter().map(|node| node.process.running())).await;
        let memory =
            ids.into_iter().map(|id| Some(system.process(Pid::from_u32(id?))?.memory() >> 20));
        memory.collect::<Option<_>>().context("a coordinator is not running")
    }

    async fn statuses(&self) -> Vec<Option<NodeStatus>> {
        join_all(self.nodes.iter().zip(&self.consoles).map(async |(node, console)| {
            node.process.running().await?;
            timeout(STATUS_TIMEOUT, console.node_statuses()).await.ok()?.pop()?.1.ok()
        }))
        .await
    }

    /// Kills the nodes and deletes their data, leaving their logs.
    pub(crate) async fn discard_data(&self) -> Result<()> {
        for node in &self.nodes {
            join_all(node.processes().map(Supervised::kill)).await;
            node.replace_disk(None).await.context("cannot delete a node's data")?;
        }
        Ok(())
    }
}

fn home(directory: &Path, number: usize) -> PathBuf {
    directory.join(format!("node-{number}"))
}
