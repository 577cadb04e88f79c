//! A network with no load, mostly of three, for the cases that stage one fault.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use coppice_client::{Client, Signer};
use coppice_lab::live::process::Process;
use coppice_market::{Amount, Assignment, LeaseTime};
use coppice_protocol::keystore;
use futures::future::try_join_all;
use toml::Table;

use crate::Options;
use crate::case::{Case, LATEST};
use crate::network::{Node, edit};
use crate::steps::UPGRADE;
use crate::terminal::{PASSWORD, PATIENCE, Terminal, wait_for};
use crate::trial::Narrator;

/// What the faucet gives an account.
pub(crate) const FAUCET: Amount = Amount(100_000_000);

/// A rule that is new in this release starts at its default, which only the network's speedup shortens.
/// So networks that wait for a slash run this many times as fast as real ones.
pub(crate) const SPEEDUP: u32 = 10;

/// Where such a case is played, and with which programs.
pub(crate) struct Setup<'a> {
    pub(crate) options: &'a Options,
    pub(crate) directory: &'a Path,
    pub(crate) first_port: u16,
    pub(crate) narrator: Narrator,
    pub(crate) case: Case,
    /// The program that founds the network.
    pub(crate) founder: PathBuf,
    pub(crate) latest: PathBuf,
}

impl Setup<'_> {
    /// The public port and the peer port of a `place`, of which the first are the founders'.
    pub(crate) fn ports(&self, place: u16) -> (u16, u16) {
        (self.first_port + 2 * place, self.first_port + 2 * place + 1)
    }

    pub(crate) async fn init_node(&self, place: u16) -> Result<Node> {
        Node::init(&self.founder, self.directory, place, self.ports(place)).await
    }

    /// The terminal of a user who knows these `nodes`, and has their backend and their Ethereum node.
    pub(crate) fn user(&self, name: &str, nodes: &[Node]) -> Result<Terminal> {
        let urls = Vec::from_iter(nodes.iter().map(|node| node.terminal.urls.clone())).join(",");
        let (backend, ethereum) =
            (nodes[0].terminal.backend.clone(), nodes[0].terminal.ethereum.clone());
        Ok(Terminal { backend, ethereum, ..Terminal::new(self.directory.join(name), urls)? })
    }

    /// Gives the first of three `nodes` a worker that runs `program`, and returns that once it is linked.
    pub(crate) async fn add_worker(&self, nodes: &[Node], program: &Path) -> Result<Process> {
        let port = self.ports(3).0;
        let init = format!("worker init oak --host 127.0.0.1 --port {port} --config node.toml");
        nodes[0].terminal.run(program, &init).await?;
        let oak = Terminal { home: nodes[0].terminal.home.join("oak"), ..self.user("oak", nodes)? };
        oak.shell("sed -i 's/^#ballast = true/ballast = false/' worker.toml").await?;
        let worker = oak.start(program, "worker run --config worker.toml").await?;
        let is_linked = async || Ok(nodes[0].status().await.filter(|it| !it.workers.is_empty()));
        wait_for("the worker's link", is_linked).await.map(|_| worker)
    }

    /// Founds a network of these `nodes`, with `rules` that differ from the defaults. None is started.
    pub(crate) async fn found(&self, nodes: &[Node], rules: Table) -> Result<()> {
        let clerk = self.user("clerk", nodes)?;
        let mut new = format!("genesis new --name trio --faucet {}", FAUCET.0);
        new.extend(nodes.iter().map(|node| format!(" --coordinator {}", node.card)));
        clerk.run(&self.founder, &new).await?;
        let genesis = clerk.home.join("genesis.toml");
        edit(&genesis, |it| it["rules"].as_table_mut().expect("rules are a table").extend(rules))?;
        for Node { terminal, .. } in nodes {
            fs::copy(&genesis, terminal.home.join("genesis.toml"))?;
            let config = terminal.home.join("node.toml");
            edit(&config, |it| _ = it.insert("ballast".into(), false.into()))?;
            terminal.run(&self.founder, "genesis found --config node.toml").await?;
        }
        Ok(())
    }

    /// Founds a network with the example backend. Gives its nodes once they serve, and a user's terminal.
    pub(crate) async fn launch(&self, size: u16, rules: Table) -> Result<(Vec<Node>, Terminal)> {
        let backend = format!("example={} backend example", self.founder.display());
        let mut nodes = try_join_all((0..size).map(|place| self.init_node(place))).await?;
        nodes.iter_mut().for_each(|node| node.terminal.backend = Some(backend.clone()));
        self.found(&nodes, rules).await?;
        for node in &mut nodes {
            node.start(&self.founder).await?;
        }
        wait_until_serving(&nodes, self.case.founder()).await?;
        let user = self.user("user", &nodes)?;
        Ok((nodes, user))
    }

    /// Restarts the nodes in turn with the latest program, which runs an earlier one.
    pub(crate) async fn install(&self, nodes: &mut [Node]) -> Result<()> {
        for node in nodes {
            node.stop().await?;
            node.start(&self.latest).await?;
            wait_until_serving(std::slice::from_ref(node), self.case.earlier_releases()[0]).await?;
        }
        Ok(())
    }

    /// Takes `nodes` that have the latest programs through each switch.
    pub(crate) async fn upgrade(&self, nodes: &[Node]) -> Result<()> {
        for next in self.case.earlier_releases()[1..].iter().chain(&[LATEST]) {
            agree(nodes, &self.latest, UPGRADE).await?;
            wait_until_serving(nodes, next).await?;
        }
        Ok(())
    }
}

/// The default wallet of a `user`, who knows the URL of one `node`.
pub(crate) fn signer(user: &Terminal, node: &Node) -> Result<Signer> {
    let key = keystore::load(&user.home.join(".coppice/keystores/default"), PASSWORD)?;
    Ok(Signer::new(
        Client::builder([&node.terminal.urls]).trusting_one().patience(PATIENCE).build()?,
        key,
    ))
}

/// Announces one slot, and claims the first offer. Gives that, and its expiry.
pub(crate) async fn hold_a_lease(machine: &Signer) -> Result<(Assignment, LeaseTime)> {
    machine.announce(1, vec!["stand-in".parse()?]).await?;
    let offer = wait_for("an offer", async || {
        Ok(machine
            .client()
            .machine(machine.machine())
            .await?
            .and_then(|mut it| it.assignments.pop()))
    })
    .await?;
    let expiry = machine.claim(&offer).await?.context("the job is not needed")?;
    Ok((offer, expiry))
}

/// Has a majority run the command in `line`.
pub(crate) async fn agree(nodes: &[Node], program: &Path, line: &str) -> Result<()> {
    for node in &nodes[..=nodes.len() / 2] {
        node.terminal.run(program, line).await?;
    }
    Ok(())
}

pub(crate) async fn wait_until_serving(nodes: &[Node], release: &str) -> Result<()> {
    for node in nodes {
        let serves = async || {
            Ok(node.status().await.filter(|it| it.ready && it.version.starts_with(release)))
        };
        wait_for(&format!("service on {release}"), serves).await?;
    }
    Ok(())
}
