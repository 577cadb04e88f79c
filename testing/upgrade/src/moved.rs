//! Two members move after the switch, and every disk is then restored from before it. The earlier release
//! runs those disks, so it must find the movers too. The anchors have changes that the logs lack, so it then reports a fork.

use anyhow::{Context, Result, ensure};
use coppice_protocol::NodeStatus;
use futures::future::join_all;
use toml::Table;

use crate::case::{LATEST, PREVIOUS};
use crate::network::Node;
use crate::steps::UPGRADE;
use crate::terminal::wait_for;
use crate::trio::{Setup, agree, wait_until_serving};

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { latest, narrator, .. } = setup;
    let (mut nodes, _) = setup.launch(3, Table::new()).await?;
    for number in 0..nodes.len() {
        nodes[number].stop().await?;
        nodes[number].terminal.shell("tar -cSf backup.tar data").await?;
        nodes[number].start(latest).await?;
        wait_until_serving(&nodes[number..=number], PREVIOUS).await?;
    }
    agree(&nodes, latest, UPGRADE).await?;
    wait_until_anchored(&nodes, 1).await?;

    for mover in [0, 1] {
        let node = &mut nodes[usize::from(mover)];
        node.stop().await?;
        node.change_ports(setup.ports(mover), setup.ports(3 + mover))?;
        node.start(latest).await?;
        let replace =
            format!("coordinator replace {} {} --keystore key.json", node.address, node.card);
        wait_until_serving(&nodes, LATEST).await?;
        agree(&nodes, latest, &replace).await?;
        wait_until_anchored(&nodes, 2 + u64::from(mover)).await?;
    }

    for node in &mut nodes {
        node.stop().await?;
        node.terminal.shell("rm -r data; tar -xf backup.tar").await?;
        node.terminal.run(latest, "coordinator resume --config node.toml").await?;
    }
    for node in &mut nodes {
        node.start(latest).await?;
    }
    // A leader stays with the latest release until it has an entry to apply, and a fork logs none.
    wait_for("a majority to report the fork under the previous release", async || {
        let statuses = join_all(nodes.iter().map(Node::status)).await;
        ensure!(statuses.iter().flatten().all(|it| !it.ready), "a fork serves");
        let reports = |it: &&NodeStatus| {
            it.version.starts_with(PREVIOUS) && it.leader.is_some() && it.fork.is_some()
        };
        let are_joined =
            statuses.iter().all(|it| it.as_ref().is_some_and(|it| it.leader.is_some()));
        Ok((are_joined && statuses.iter().flatten().filter(reports).count() >= 2).then_some(()))
    })
    .await?;
    // Such a leader calls the others itself. Without it, only the previous release can find a mover.
    let mut running = Vec::new();
    for mut node in nodes {
        match node.status().await.context("a node has gone")?.version.starts_with(PREVIOUS) {
            true => running.push(node),
            false => node.stop().await?,
        }
    }
    wait_for("a leader that runs the previous release", async || {
        let statuses = join_all(running.iter().map(Node::status)).await;
        Ok(statuses.into_iter().flatten().find(|it| it.leader == Some(it.coordinator)))
    })
    .await?;
    narrator.say("passed: disks from before the switch have found the members that moved after it");
    Ok(())
}

/// Waits until the change `serial` is complete, and in every node's trust anchor.
async fn wait_until_anchored(nodes: &[Node], serial: u64) -> Result<()> {
    wait_for(&format!("the end of change {serial}"), async || {
        let known = nodes[2].client.membership().await?;
        let anchored = known.anchorings.iter().filter(|it| it.serial == serial).count();
        Ok((known.transition.is_none() && anchored == nodes.len()).then_some(()))
    })
    .await
}
