//! Real coordinators on this machine, each a `coppice node` process.
//!
//! ```text
//! genesis.toml
//! node-0/   node.toml, key.json, node.log, data/, and for each worker worker-W.pem and worker-W/
//! node-1/   ...
//! ```

mod disk;
mod founding;
mod node;
mod ports;
mod server;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::{Builder, Client};
use coppice_coordinator::Config;
use coppice_protocol::{GenesisFile, NodeStatus};
use futures::future::{join_all, try_join_all};
use sysinfo::{Pid, System};
use tokio::time::{Instant, sleep, timeout};

pub use founding::Site;
pub(crate) use founding::found_at;
pub(crate) use node::Node;
pub use ports::PortBlock;
pub(crate) use server::Server;

use crate::live::Backends;
use crate::live::network::Mesh;
use crate::live::process;
use crate::scenario::cut::Party;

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
    /// those. Without a `first_port`, free ones are found.
    pub(crate) async fn found(
        directory: &Path,
        genesis: GenesisFile,
        size: usize,
        first_port: Option<u16>,
    ) -> Result<Self> {
        Self::found_with_workers(directory, genesis, size, 0, first_port).await
    }

    /// The same, with so many `workers` for each coordinator.
    pub(crate) async fn found_with_workers(
        directory: &Path,
        genesis: GenesisFile,
        size: usize,
        workers: usize,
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
        };
        let directory = std::path::absolute(directory)?;
        found_at(&directory, genesis, &(0..size).map(site).collect::<Vec<_>>(), workers).await?;
        let mut cluster = Self { _ports: block, ..Self::open(&directory)? };
        if workers > 0 {
            cluster.nodes.iter_mut().try_for_each(|node| node.add_workers(workers))?;
        }
        Ok(cluster)
    }

    /// Opens the cluster that was founded in `directory`, with its data and its ports.
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let genesis = GenesisFile::load(&directory.join(GENESIS))?;
        let (mut nodes, mut consoles) = (Vec::new(), Vec::new());
        for (number, member) in genesis.coordinators.iter().enumerate() {
            let home = home(directory, number);
            nodes.push(Node::new(home.clone(), Config::load(&home.join(Node::CONFIG))?));
            consoles.push(Client::new([&member.rpc_url])?);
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

    /// Starts every node as a subcommand of `program`, and waits until all are ready.
    pub(crate) async fn start(&self, program: &Path) -> Result<()> {
        process::raise_open_file_limit()?;
        try_join_all(self.servers().map(|server| server.start(program))).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        // The built-in worker is listed too.
        let is_ready = |(node, status): (&Node, Option<NodeStatus>)| {
            status.is_some_and(|it| it.ready && it.workers.len() > node.workers.len())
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
        try_join_all(self.servers().map(Server::check)).await.map(drop)
    }

    /// The network's founding document.
    pub(crate) fn genesis(&self) -> &GenesisFile {
        &self.genesis
    }

    /// A client of the whole cluster.
    pub(crate) fn client(&self) -> Builder {
        Client::builder(self.urls()).network(self.genesis.id())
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

    pub(crate) fn servers(&self) -> impl Iterator<Item = &Server> {
        self.nodes.iter().flat_map(Node::servers)
    }

    /// Where clients reach each worker, node by node.
    pub(crate) fn worker_addresses(&self) -> Vec<String> {
        self.nodes.iter().flat_map(|node| &node.workers).map(|(it, _)| it.to_string()).collect()
    }

    /// Where each node listens for its peers.
    pub(crate) fn peer_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.config.peer_listen).collect()
    }

    /// Makes the nodes dial each other, and the workers their nodes, through `mesh` once they start.
    pub(crate) fn route_through(&mut self, mesh: &Mesh) -> Result<()> {
        for (from, node) in self.nodes.iter_mut().enumerate() {
            let others = self.genesis.coordinators.iter().enumerate().filter(|(to, _)| *to != from);
            node.config.peers = others
                .map(|(to, peer)| (peer.address, mesh.address(Party::Node(from), to).to_string()))
                .collect();
            for (number, (_, worker)) in node.workers.iter_mut().enumerate() {
                let proxy = mesh.address(Party::Worker(from, number), from);
                worker.arguments.push(format!("--coordinator={proxy}").into());
            }
            node.save_config()?;
        }
        Ok(())
    }

    /// Has every node check proofs with `backends`, from its next start.
    pub(crate) fn check_with(&mut self, backends: &Backends) -> Result<()> {
        self.nodes.iter_mut().try_for_each(|node| node.check_with(backends.programs()))
    }

    /// The number of the leader in the latest term that any running node knows a leader of.
    pub(crate) async fn leader(&self) -> Option<usize> {
        let statuses = self.statuses().await.into_iter().flatten();
        let (_, leader) =
            statuses.filter_map(|status| Some((status.term, status.leader?))).max()?;
        self.genesis.coordinators.iter().position(|member| member.address == leader)
    }

    /// The latest term that any running node knows of.
    pub(crate) async fn term(&self) -> Option<u64> {
        self.statuses().await.into_iter().flatten().map(|status| status.term).max()
    }

    /// Each node's resident memory, in MiB.
    pub(crate) async fn memory_mb(&self) -> Result<Vec<u64>> {
        let system = System::new_all();
        let ids = join_all(self.nodes.iter().map(|node| node.running())).await;
        let memory =
            ids.into_iter().map(|id| Some(system.process(Pid::from_u32(id?))?.memory() >> 20));
        memory.collect::<Option<_>>().context("a coordinator is not running")
    }

    async fn statuses(&self) -> Vec<Option<NodeStatus>> {
        join_all(self.nodes.iter().zip(&self.consoles).map(async |(node, console)| {
            node.running().await?;
            timeout(STATUS_TIMEOUT, console.node_statuses()).await.ok()?.pop()?.1.ok()
        }))
        .await
    }

    /// Kills the nodes and deletes their data, leaving their logs.
    pub(crate) async fn discard_data(&self) -> Result<()> {
        for server in self.servers() {
            server.kill().await;
            server.replace_disk(None).await.context("cannot delete a node's data")?;
        }
        Ok(())
    }
}

fn home(directory: &Path, number: usize) -> PathBuf {
    directory.join(format!("node-{number}"))
}
