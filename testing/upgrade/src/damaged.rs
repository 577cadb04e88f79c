//! After a restore from one backup, the earlier releases leave a backend's final proof at one copy, and
//! end no change of members. Such a network must still reach the latest release, and mend itself there.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_proof::BatchId;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::Options;
use crate::case::{FIRST_LEG, LAST_LEG, LATEST};
use crate::network::{Node, edit};
use crate::steps::UPGRADE;
use crate::terminal::{Terminal, wait_for};
use crate::trial::Narrator;

/// Longer than the minute for which the nodes keep the parts of a final proof.
const RETENTION: Duration = Duration::from_secs(75);

pub(crate) async fn play(
    options: &Options,
    directory: &Path,
    port: u16,
    narrator: Narrator,
) -> Result<()> {
    let (founder, latest) = (options.program(FIRST_LEG.founder), options.program(LATEST));
    let backend = Some(format!("example={} backend example", founder.display()));
    let init = |number| Node::init(&founder, directory, number, (port + number, port + 4 + number));
    let mut nodes = try_join_all((0..3).map(init)).await?;
    let urls = Vec::from_iter(nodes.iter().map(|node| node.terminal.urls.clone())).join(",");
    let user =
        Terminal { backend: backend.clone(), ..Terminal::new(directory.join("user"), urls)? };
    let cards = String::from_iter(nodes.iter().map(|node| format!(" --coordinator {}", node.card)));
    user.run(&founder, &format!("genesis new --name damaged --faucet 100000000{cards}")).await?;
    for node in &mut nodes {
        node.terminal.backend = backend.clone();
        fs::copy(user.home.join("genesis.toml"), node.terminal.home.join("genesis.toml"))?;
        edit(&node.terminal.home.join("node.toml"), |it| {
            _ = it.insert("ballast".into(), false.into())
        })?;
        node.terminal.run(&founder, "genesis found --config node.toml").await?;
        node.start(&founder).await?;
    }

    fs::write(user.home.join("batch.txt"), "a\nb\nc\nd\n")?;
    user.run(&founder, "prover init --slots 1").await?;
    let prover = user.start(&founder, "prover run").await?;
    user.run(&founder, "rollup register heron --depth 2 --window 1h --system example").await?;
    user.run(&founder, "batch submit batch.txt --wait").await?;
    let batch = "heron/0".parse::<BatchId>()?;
    let proof = nodes[0].client.final_proof(batch).await?;
    drop(prover);
    sleep(RETENTION).await;

    for (node, loss) in nodes.iter_mut().zip(["", "rm -r data", "rm -r data"]) {
        node.stop().await?;
        node.terminal.shell(loss).await?;
    }
    for node in &mut nodes {
        node.start_with(&founder, "--trust-disk").await?;
    }
    wait_until_serving(&nodes, FIRST_LEG.founder).await?;
    let add = format!("coordinator add {} --keystore key.json", init(3).await?.card);
    agree(&nodes, &founder, &add).await?;
    for number in 0..nodes.len() {
        nodes[number].stop().await?;
        nodes[number].start(&latest).await?;
        wait_until_serving(&nodes[number..=number], FIRST_LEG.carrier).await?;
    }
    agree(&nodes, &latest, "coordinator cancel --keystore key.json").await?;
    for leg in [FIRST_LEG, LAST_LEG] {
        let is_stuck = nodes[0].client.membership().await?.transition.is_some();
        ensure!(is_stuck, "release {} has ended a change, so it was not damaged", leg.carrier);
        agree(&nodes, &latest, UPGRADE).await?;
        wait_until_serving(&nodes, leg.next).await?;
    }

    for node in &nodes {
        let is_mended = async || {
            let is_settled = node.client.membership().await?.transition.is_none();
            Ok(node.status().await.filter(|it| is_settled && it.repairing.is_none()))
        };
        wait_for("the end of the change and of the repair", is_mended).await?;
        ensure!(node.client.final_proof(batch).await? == proof, "a node has another proof");
    }
    narrator.say("passed: a network that could end no change has upgraded twice, and is whole");
    Ok(())
}

/// Has a majority run the command in `line`.
async fn agree(nodes: &[Node], program: &Path, line: &str) -> Result<()> {
    for node in &nodes[..2] {
        node.terminal.run(program, line).await?;
    }
    Ok(())
}

async fn wait_until_serving(nodes: &[Node], release: &str) -> Result<()> {
    for node in nodes {
        let serves = async || {
            Ok(node.status().await.filter(|it| it.ready && it.version.starts_with(release)))
        };
        wait_for(&format!("service on {release}"), serves).await?;
    }
    Ok(())
}
