//! After a restore from one backup, the earlier releases leave a backend's final proof at one copy, and
//! end no change of members. Such a network must still reach the latest release, and mend itself there.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_proof::BatchId;
use tokio::time::sleep;
use toml::Table;

use crate::case::{FIRST_LEG, LAST_LEG};
use crate::steps::UPGRADE;
use crate::terminal::wait_for;
use crate::trio::{Setup, agree, install, wait_until_serving};

/// Longer than the minute for which the nodes keep the parts of a final proof.
const RETENTION: Duration = Duration::from_secs(75);

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder, latest, narrator, .. } = setup;
    let (mut nodes, user) = setup.launch(3, Table::new()).await?;
    fs::write(user.home.join("batch.txt"), "a\nb\nc\nd\n")?;
    user.run(founder, "prover init --slots 1").await?;
    let prover = user.start(founder, "prover run").await?;
    user.run(founder, "rollup register heron --depth 2 --window 1h --system example").await?;
    user.run(founder, "batch submit batch.txt --wait").await?;
    let batch = "heron/0".parse::<BatchId>()?;
    let proof = nodes[0].client.final_proof(batch).await?;
    drop(prover);
    sleep(RETENTION).await;

    for (node, loss) in nodes.iter_mut().zip(["", "rm -r data", "rm -r data"]) {
        node.stop().await?;
        node.terminal.shell(loss).await?;
    }
    for node in &mut nodes {
        node.start_with(founder, "--trust-disk").await?;
    }
    wait_until_serving(&nodes, FIRST_LEG.founder).await?;
    let newcomer = setup.init_node(3).await?;
    let add = format!("coordinator add {} --keystore key.json", newcomer.card);
    agree(&nodes, founder, &add).await?;
    install(&mut nodes, latest, FIRST_LEG).await?;
    agree(&nodes, latest, "coordinator cancel --keystore key.json").await?;
    for leg in [FIRST_LEG, LAST_LEG] {
        let is_stuck = nodes[0].client.membership().await?.transition.is_some();
        ensure!(is_stuck, "release {} has ended a change, so it was not damaged", leg.carrier);
        agree(&nodes, latest, UPGRADE).await?;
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
