//! Two members move after the switch, and every disk is then restored from before it. The earlier release
//! runs those disks, so it must find the movers too.

use anyhow::Result;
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
    wait_until_serving(&nodes, PREVIOUS).await?;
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
