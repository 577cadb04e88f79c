//! A network of three with no load, for the cases that stage one fault.

use std::fs;
use std::path::Path;

use anyhow::Result;
use futures::future::try_join_all;

use crate::network::{Node, edit};
use crate::terminal::{Terminal, wait_for};

/// The public port and the peer port of a `place`, of which the first three are the founders'.
pub(crate) fn ports(first: u16, place: u16) -> (u16, u16) {
    (first + 2 * place, first + 2 * place + 1)
}

/// Founds and starts it, with the example backend. Gives its nodes, and a user's terminal.
pub(crate) async fn found(
    founder: &Path,
    directory: &Path,
    port: u16,
) -> Result<(Vec<Node>, Terminal)> {
    let backend = Some(format!("example={} backend example", founder.display()));
    let init = |number| Node::init(founder, directory, number, ports(port, number));
    let mut nodes = try_join_all((0..3).map(init)).await?;
    let urls = Vec::from_iter(nodes.iter().map(|node| node.terminal.urls.clone())).join(",");
    let user =
        Terminal { backend: backend.clone(), ..Terminal::new(directory.join("user"), urls)? };
    let cards = String::from_iter(nodes.iter().map(|node| format!(" --coordinator {}", node.card)));
    user.run(founder, &format!("genesis new --name trio --faucet 100000000{cards}")).await?;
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

/// Has a majority run the command in `line`.
pub(crate) async fn agree(nodes: &[Node], program: &Path, line: &str) -> Result<()> {
    for node in &nodes[..2] {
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
