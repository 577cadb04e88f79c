//! Release 0.2.0 panics at an amendment that cuts the price and resumes a proof system, at every start.
//! Its network must come back with the new programs, lose nothing, and upgrade.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use coppice_client::Signer;
use coppice_lab::live::process::Process;
use coppice_market::{Change, RuleValue};
use coppice_proof::BatchId;
use coppice_protocol::keystore;

use crate::case::LATEST;
use crate::network::Node;
use crate::steps::UPGRADE;
use crate::terminal::{PASSWORD, Terminal, wait_for};
use crate::trio::Setup;

const PANIC: &str = "the amendment has counted the batch";

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder, latest, narrator, .. } = setup;
    // In milliseconds. It shortens the amendment's notice period.
    let (mut nodes, operator) = setup.launch(1, toml::toml! { unbonding_delay = 2_000 }).await?;
    let new_prover = setup.user("new", &nodes)?;
    let old_prover = Terminal { backend: None, ..setup.user("old", &nodes)? };
    let mut node = nodes.remove(0);
    fs::write(operator.home.join("batch.txt"), "a\nb\n")?;
    for line in [
        "wallet new",
        "wallet faucet",
        "rollup register heron --depth 0 --window 1h",
        "batch submit batch.txt",
        "rollup set-terms heron --system example",
        "batch submit batch.txt",
    ] {
        operator.run(founder, line).await?;
    }
    let proving = prove(&node, &new_prover, founder, "heron/1").await?;
    node.terminal.run(founder, "rules suspend example --keystore key.json").await?;
    drop((proving, prove(&node, &old_prover, founder, "heron/0").await?));

    let key = keystore::load(&node.terminal.home.join("key.json"), PASSWORD)?;
    let cut = Change::Set(RuleValue { name: "price".into(), value: 900 });
    let changes = vec![cut, Change::ResumeSystem("example".parse()?)];
    let amendment = node.client.rulebook().await?.propose(changes);
    Signer::new(node.client.clone(), key).amend(amendment).await?;
    ensure!(!node.wait_for_exit().await?, "the amendment did not stop the node");
    node.start(founder).await?;
    ensure!(!node.wait_for_exit().await?, "the amendment did not stop the node again");
    ensure!(node.terminal.log().matches(PANIC).count() >= 2, "{}", node.terminal.end_of_log());

    node.start(latest).await?;
    operator.run(founder, "batch proof heron/1").await?;
    node.terminal.run(latest, &format!("{UPGRADE} --wait")).await?;
    let is_upgraded = async || Ok(node.status().await.filter(|it| it.version.starts_with(LATEST)));
    wait_for("the latest release", is_upgraded).await?;
    ensure!(node.client.rules().await?.price.0 == 900, "the amendment is lost");
    operator.run(latest, "batch proof heron/1").await?;
    operator.run(latest, "audit --full").await?;
    narrator.say("passed: a network that an amendment had stopped came back, and upgraded");
    Ok(())
}

/// Starts a prover, and waits until the `batch`, which is one job, has been proved.
async fn prove(node: &Node, prover: &Terminal, program: &Path, batch: &str) -> Result<Process> {
    prover.run(program, "prover init --slots 1").await?;
    let (daemon, batch) = (prover.start(program, "prover run").await?, batch.parse::<BatchId>()?);
    let is_proved =
        async || Ok((node.client.batch(batch).await?.levels[0].proved > 0).then_some(()));
    wait_for(&format!("the proof of {batch}"), is_proved).await?;
    Ok(daemon)
}
