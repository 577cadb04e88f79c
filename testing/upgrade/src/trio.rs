//! A network with no load, mostly of three, for the cases that stage one fault.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use coppice_client::{Client, Signer};
use coppice_market::{Assignment, LeaseTime};
use coppice_protocol::keystore;
use futures::future::try_join_all;
use toml::Table;

use crate::case::Leg;
use crate::network::{Node, edit};
use crate::terminal::{PASSWORD, PATIENCE, Terminal, wait_for};

/// The public port and the peer port of a `place`, of which the first are the founders'.
pub(crate) fn ports(first: u16, place: u16) -> (u16, u16) {
    (first + 2 * place, first + 2 * place + 1)
}

/// Founds and starts it, with the example backend. Gives its nodes, and a user's terminal.
pub(crate) async fn found(
    founder: &Path,
    directory: &Path,
    port: u16,
) -> Result<(Vec<Node>, Terminal)> {
    found_with(founder, directory, port, 3, Table::new()).await
}

/// The same for any `size`, with `rules` that differ from the defaults.
pub(crate) async fn found_with(
    founder: &Path,
    directory: &Path,
    port: u16,
    size: u16,
    rules: Table,
) -> Result<(Vec<Node>, Terminal)> {
    let backend = Some(format!("example={} backend example", founder.display()));
    let init = |number| Node::init(founder, directory, number, ports(port, number));
    let mut nodes = try_join_all((0..size).map(init)).await?;
    let urls = Vec::from_iter(nodes.iter().map(|node| node.terminal.urls.clone())).join(",");
    let user =
        Terminal { backend: backend.clone(), ..Terminal::new(directory.join("user"), urls)? };
    let cards = String::from_iter(nodes.iter().map(|node| format!(" --coordinator {}", node.card)));
    user.run(founder, &format!("genesis new --name trio --faucet 100000000{cards}")).await?;
    edit(&user.home.join("genesis.toml"), |file| {
        file["rules"].as_table_mut().expect("rules are a table").extend(rules);
    })?;
    for node in &mut nodes {
        node.terminal.backend = backend.clone();
        fs::copy(user.home.join("genesis.toml"), node.terminal.home.join("genesis.toml"))?;
        edit(&node.terminal.home.join("node.toml"), |it| {
            _ = it.insert("ballast".into(), false.into())
        })?;
        node.terminal.run(founder, "genesis found --config node.toml").await?;
        node.start(founder).await?;
    }
    Ok((nodes, user))
}

/// Restarts the nodes in turn with the `latest` program, which runs the carrier of this `leg`.
pub(crate) async fn install(nodes: &mut [Node], latest: &Path, leg: Leg) -> Result<()> {
    for node in nodes {
        node.stop().await?;
        node.start(latest).await?;
        wait_until_serving(std::slice::from_ref(node), leg.carrier).await?;
    }
    Ok(())
}

/// The default wallet of a `user`, who knows the URL of one `node`.
pub(crate) fn signer(user: &Terminal, node: &Node) -> Result<Signer> {
    let key = keystore::load(&user.home.join(".coppice/keystores/default"), PASSWORD)?;
    Ok(Signer::new(Client::builder([&node.terminal.urls]).patience(PATIENCE).build()?, key))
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
