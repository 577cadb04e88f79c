//! Coordinators that an earlier release founds, each run by its own operator's commands.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coppice_client::Client;
use coppice_lab::live::Mesh;
use coppice_lab::live::process::Process;
use coppice_protocol::{GenesisFile, NodeStatus};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use toml::Table;

use crate::terminal::{PATIENCE, Terminal, exit_of, wait_for};

/// The members once [`NEWCOMER`] has replaced [`LEAVER`].
pub(crate) const MEMBERS: [usize; 5] = [0, 1, 2, 3, NEWCOMER];
const FOUNDERS: [usize; 5] = [0, 1, 2, 3, LEAVER];
const NEWCOMER: usize = 4;
const LEAVER: usize = 5;
const NODES: u16 = 6;
/// How many ports the coordinators take. The workers' come after them.
pub(crate) const NODE_PORTS: u16 = 2 * NODES;
/// How many ports a network needs.
pub(crate) const PORTS: u16 = NODE_PORTS + 3;

/// A node that is slower than this is asked again.
const STATUS_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct Network {
    pub(crate) nodes: Vec<Node>,
    pub(crate) genesis: GenesisFile,
    /// The links between the nodes.
    pub(crate) mesh: Mesh,
    /// A client of all the [`MEMBERS`].
    pub(crate) client: Client,
}

pub(crate) struct Node {
    pub(crate) terminal: Terminal,
    /// A client of this node alone.
    pub(crate) client: Client,
    pub(crate) address: String,
    pub(crate) card: String,
    process: Option<Process>,
}

impl Network {
    /// Holds the coordinator guide's ceremony with the `first` program, and starts the founders.
    /// The genesis file gets the balances of `funds`, and the given `rules`.
    pub(crate) async fn found(
        (first, release): (&Path, &str),
        directory: &Path,
        first_port: u16,
        funds: &GenesisFile,
        rules: Table,
    ) -> Result<Self> {
        let ports = |number| (first_port + number, first_port + NODES + number);
        let init = |number| Node::init(first, directory, number, ports(number));
        let nodes = try_join_all((0..NODES).map(init)).await?;
        let mesh = route_through_a_mesh(&nodes, |number| ports(number).1).await?;

        let mut new = "genesis new --name upgrade --faucet 100000000".to_owned();
        new.extend(FOUNDERS.map(|founder| format!(" --coordinator {}", nodes[founder].card)));
        new.extend(funds.balances.iter().map(|(owner, sum)| format!(" --fund {owner}={}", sum.0)));
        let clerk = Terminal::new(directory.join("clerk"), urls(&nodes, FOUNDERS))?;
        clerk.run(first, &new).await?;
        let path = clerk.home.join("genesis.toml");
        edit(&path, |file| file["rules"].as_table_mut().expect("rules are a table").extend(rules))?;
        let genesis = GenesisFile::load(&path)?;

        for node in &nodes {
            edit(&node.terminal.home.join("node.toml"), |config| {
                config.insert("ballast".into(), false.into());
            })?;
            fs::copy(&path, node.terminal.home.join("genesis.toml"))?;
        }
        // The founder refuses this unless the latest gives the file the same id.
        let found = format!("genesis found --config node.toml --network {}", genesis.id());
        try_join_all(FOUNDERS.map(|founder| nodes[founder].terminal.run(first, &found))).await?;

        let client =
            Client::builder(urls(&nodes, MEMBERS).split(',')).trusting_one().network(genesis.id());
        let mut network = Self { nodes, genesis, mesh, client: client.patience(PATIENCE).build()? };
        for founder in FOUNDERS {
            network.nodes[founder].start(first).await?;
        }
        network.wait_until_whole(&FOUNDERS, release).await?;
        Ok(network)
    }

    /// Replaces a founder, with the `first` program, which is of this `release`.
    pub(crate) async fn change_members(&mut self, first: &Path, release: &str) -> Result<()> {
        let known = format!("--rpc-url {}", urls(&self.nodes, FOUNDERS));
        let anchor = format!("coordinator anchor --config node.toml {known}");
        self.nodes[NEWCOMER].terminal.run(first, &anchor).await?;
        self.nodes[NEWCOMER].start(first).await?;
        let (leaver, newcomer) = (&self.nodes[LEAVER].address, &self.nodes[NEWCOMER].card);
        let replace =
            format!("coordinator replace {leaver} {newcomer} --keystore key.json {known}");
        for (node, wait) in self.nodes.iter().zip(["", "", "--wait"]) {
            node.terminal.run(first, &format!("{replace} {wait}")).await?;
        }
        self.nodes[LEAVER].wait_for_exit().await?;
        self.wait_until_whole(&MEMBERS, release).await
    }

    /// The value of `COPPICE_RPC_URL` that the members publish.
    pub(crate) fn urls(&self) -> String {
        urls(&self.nodes, MEMBERS)
    }

    /// Waits until each of these nodes runs `release`, serves, and lacks no copy of anything.
    pub(crate) async fn wait_until_whole(&mut self, nodes: &[usize], release: &str) -> Result<()> {
        let is_whole = |status: &NodeStatus| {
            let runs_release = status.version.split('+').next() == Some(release);
            runs_release && status.ready && status.repairing.is_none()
        };
        let mut statuses = Vec::new();
        let waited = wait_for(&format!("nodes {nodes:?} to be whole on {release}"), async || {
            self.check_processes()?;
            statuses = join_all(nodes.iter().map(|&node| self.nodes[node].status())).await;
            Ok(statuses.iter().all(|it| it.as_ref().is_some_and(is_whole)).then_some(()))
        })
        .await;
        waited.with_context(|| format!("the nodes' last statuses were {statuses:?}"))
    }

    /// Fails if a node has ended by itself. Nothing restarts one: an upgrade needs no supervisor.
    pub(crate) fn check_processes(&mut self) -> Result<()> {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            if let Some(status) = node.process.as_mut().and_then(Process::exit_status) {
                bail!("node {number} has ended ({status}):\n{}", node.terminal.end_of_log());
            }
        }
        Ok(())
    }
}

impl Node {
    pub(crate) async fn init(
        first: &Path,
        directory: &Path,
        number: u16,
        ports: (u16, u16),
    ) -> Result<Self> {
        let (home, (port, peer_port)) = (directory.join(format!("node-{number}")), ports);
        let mut terminal = Terminal::new(home, format!("https://127.0.0.1:{port}"))?;
        let place = format!("--host 127.0.0.1 --port {port} --peer-port {peer_port}");
        let card = terminal.run(first, &format!("coordinator init . {place}")).await?;
        let address = card.split_once(',').context("a card has commas")?.0.to_owned();
        terminal.urls = format!("https://{address}@127.0.0.1:{port}");
        let client = Client::builder([&terminal.urls]).trusting_one().patience(PATIENCE).build()?;
        Ok(Self { terminal, client, address, card, process: None })
    }

    /// Has a node that is stopped listen elsewhere, and gives it a new card.
    pub(crate) fn change_ports(
        &mut self,
        old: (u16, u16),
        (port, peer_port): (u16, u16),
    ) -> Result<()> {
        let config = self.terminal.home.join("node.toml");
        let change = |text: &str| {
            let text = text.replace(&format!(":{}", old.0), &format!(":{port}"));
            text.replace(&format!(":{}", old.1), &format!(":{peer_port}"))
        };
        fs::write(&config, change(&fs::read_to_string(&config)?))?;
        (self.card, self.terminal.urls) = (change(&self.card), change(&self.terminal.urls));
        self.client =
            Client::builder([&self.terminal.urls]).trusting_one().patience(PATIENCE).build()?;
        Ok(())
    }

    pub(crate) async fn start(&mut self, program: &Path) -> Result<()> {
        assert!(self.process.is_none(), "the node is running already");
        self.process = Some(self.terminal.start(program, "node --config node.toml").await?);
        Ok(())
    }

    /// Stops the node as a supervisor would.
    pub(crate) async fn stop(&mut self) -> Result<()> {
        self.terminal.stop(&mut self.process.take().context("the node is not running")?).await
    }

    pub(crate) fn kill(&mut self) {
        self.process = None;
    }

    /// Says whether the exit status is 0.
    pub(crate) async fn wait_for_exit(&mut self) -> Result<bool> {
        let mut process = self.process.take().context("the node is not running")?;
        Ok(exit_of(&mut process).await?.success())
    }

    pub(crate) async fn status(&self) -> Option<NodeStatus> {
        timeout(STATUS_TIMEOUT, self.client.node_statuses()).await.ok()?.pop()?.1.ok()
    }
}

/// Has the `nodes` reach one another through proxies, from their next starts on.
pub(crate) async fn route_through_a_mesh(
    nodes: &[Node],
    peer_port: impl Fn(u16) -> u16,
) -> Result<Mesh> {
    let peer = |number| SocketAddr::from((Ipv4Addr::LOCALHOST, peer_port(number)));
    let mesh = Mesh::without_delay(&Vec::from_iter((0..).map(peer).take(nodes.len()))).await?;
    for (from, node) in nodes.iter().enumerate() {
        let others = nodes.iter().enumerate().filter(|(to, _)| *to != from);
        let proxy = |to| mesh.address(from, to).to_string().into();
        let peers: Table = others.map(|(to, peer)| (peer.address.clone(), proxy(to))).collect();
        edit(&node.terminal.home.join("node.toml"), |config| {
            config.insert("peers".into(), peers.into());
        })?;
    }
    Ok(mesh)
}

fn urls(nodes: &[Node], numbers: [usize; 5]) -> String {
    numbers.map(|number| nodes[number].terminal.urls.as_str()).join(",")
}

/// Edits a TOML file without the latest release's types, which may have keys that earlier ones lack.
pub(crate) fn edit(path: &Path, change: impl FnOnce(&mut Table)) -> Result<()> {
    let mut table: Table = fs::read_to_string(path)?.parse()?;
    change(&mut table);
    Ok(fs::write(path, table.to_string())?)
}
