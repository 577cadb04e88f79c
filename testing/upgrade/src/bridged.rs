//! A network with a bridge upgrades, and all its users keep the previous release's programs.
//!
//! At the switch a cash-out waits for a relay, and a paused daemon owes a span whose lease has expired.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_lab::live::process::Process;
use coppice_market::{LeaseId, LeaseOutcome};
use coppice_proof::Address;
use coppice_protocol::AttemptsQuery;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::case::PREVIOUS;
use crate::network::{Node, edit};
use crate::terminal::{Terminal, spawn_briefly, wait_for};
use crate::trio::{Setup, wait_until_serving};

const BLOCK_TIME: Duration = Duration::from_millis(200);
/// So the hour of a dispute takes four seconds.
const SECONDS_PER_BLOCK: u64 = 180;
const DEPOSIT: u64 = 90_000_000;
const CASH_OUT: u64 = 700_000;
/// Its proofs are long enough to go to workers.
const REGISTER: &str = "rollup register egret --depth 2 --leaf-work 1s --merge-work 100ms --window 1h --proof-bytes 10000";
const SUBMIT: &str = "batch submit --rollup egret batch.txt";

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let Setup { founder: previous, latest, narrator, .. } = setup;
    let Some(chain) = coppice_testbed::anvil_with(Some(BLOCK_TIME)).await else { return Ok(()) };
    let ethereum = Some(chain.url().to_string());
    let mut nodes = try_join_all((0..3).map(|place| setup.init_node(place))).await?;
    nodes.iter_mut().for_each(|node| node.terminal.ethereum = ethereum.clone());
    let clerk = found(setup, &mut nodes).await?;
    chain.request("anvil_setBlockTimestampInterval", json!([SECONDS_PER_BLOCK])).await?;
    let _worker = setup.add_worker(&nodes, previous).await?;
    let watcher = setup.user("watcher", &nodes)?;
    let mut watch = watcher.start(previous, "bridge watch").await?;

    let (operator, prover) = (setup.user("operator", &nodes)?, setup.user("prover", &nodes)?);
    for user in [&operator, &prover] {
        for line in ["wallet new", "bridge test-token", &format!("wallet deposit {DEPOSIT}")] {
            user.run(previous, line).await?;
        }
    }
    operator.shell("seq 100 > batch.txt").await?;
    operator.run(previous, REGISTER).await?;
    operator.run(previous, &format!("wallet cash-out {CASH_OUT}")).await?;
    setup.install(&mut nodes).await?;
    let mut daemon = prover.start(previous, "prover run --stake 80000000 --slots 4").await?;
    operator.run(previous, &format!("{SUBMIT} --wait")).await?;
    let account = prover.run(previous, "wallet address").await?.parse()?;
    let owed = pause_under_a_span(setup, (&nodes[0], &operator), (&mut daemon, account)).await?;
    ensure!(in_transit(setup, &operator).await?["waiting"] == CASH_OUT, "not staged: none waits");

    setup.upgrade(&nodes).await?;
    narrator.say("the network has switched, while a span is owed and a cash-out waits");
    daemon.signal(Signal::SIGCONT);
    let outcome = wait_for("the span's end", async || {
        let page = nodes[0].client.attempts(AttemptsQuery { job: owed.job, from: 0 }).await?;
        Ok(page.ended.into_iter().find(|it| it.lease == owed).map(|it| it.outcome))
    });
    let outcome = outcome.await?;
    ensure!(matches!(outcome, LeaseOutcome::Won { .. }), "the owed span ended as {outcome:?}");
    operator.run(previous, &format!("{SUBMIT} --wait")).await?;
    prover.stop(&mut daemon).await?;

    let mut relay = clerk.start(previous, "bridge relay").await?;
    operator.run(previous, "wallet claim --wait").await?;
    ensure!(in_transit(setup, &operator).await?["claimed"] == CASH_OUT, "it was not paid");
    let deposit = operator.run(previous, "wallet deposit 1234 --json").await?;
    ensure!(serde_json::from_str::<Value>(&deposit)?["is_credited"] == true, deposit);
    clerk.stop(&mut relay).await?;
    watcher.stop(&mut watch).await?;
    ensure!(!watcher.log().contains("ALARM"), "a false alarm:\n{}", watcher.log());
    for program in [previous, latest] {
        watcher.run(program, "bridge watch --once").await?;
        let audit: Value =
            serde_json::from_str(&operator.run(program, "audit --full --json").await?)?;
        ensure!(audit["deposits"] == 3 && audit["slashes"] == 0, "the audit says {audit}");
    }
    narrator.say("passed: the span was made good, the cash-out paid, and a deposit credited");
    Ok(())
}

/// Follows the guide to Ethereum, and gives the deployer's terminal once the `nodes` serve.
async fn found(setup: &Setup<'_>, nodes: &mut [Node]) -> Result<Terminal> {
    let (previous, clerk) = (&setup.founder, setup.user("clerk", nodes)?);
    clerk.run(previous, "wallet new").await?;
    let deployer = clerk.run(previous, "wallet address").await?;
    let token: Value =
        serde_json::from_str(&clerk.run(previous, "bridge test-token --new --json").await?)?;
    let token = token["token"].as_str().context("no token")?;
    let mut new = format!("genesis new --name bridged --token {token} --deployer {deployer}");
    new.extend(nodes.iter().map(|node| format!(" --coordinator {}", node.card)));
    clerk.run(previous, &new).await?;
    // In milliseconds. The time to make good outlasts the switch on a starved machine too.
    let rules = toml::toml! { lease_allowance = 5_000 make_good = 1_200_000 };
    let genesis = clerk.home.join("genesis.toml");
    edit(&genesis, |it| it["rules"].as_table_mut().expect("rules are a table").extend(rules))?;
    let terms = format!("--guardian {deployer} --cap 100000000000 --dispute-period 1h");
    clerk.run(previous, &format!("bridge deploy genesis.toml {terms}")).await?;
    for node in &mut *nodes {
        fs::copy(&genesis, node.terminal.home.join("genesis.toml"))?;
        let url = node.terminal.ethereum.clone().context("a node needs Ethereum")?;
        let settings = toml::toml! { ballast = false ethereum = url };
        edit(&node.terminal.home.join("node.toml"), |it| it.extend(settings))?;
        node.terminal.run(previous, "genesis found --config node.toml").await?;
        node.start(previous).await?;
    }
    wait_until_serving(nodes, PREVIOUS).await.map(|()| clerk)
}

/// Pauses the `daemon` of an `account` while it holds a span, and gives that lease once it has expired.
async fn pause_under_a_span(
    setup: &Setup<'_>,
    (node, operator): (&Node, &Terminal),
    (daemon, account): (&mut Process, Address),
) -> Result<LeaseId> {
    let view = async || node.client.prover(account).await?.context("the daemon is unknown");
    let held = async || {
        let mut assignments = view().await?.assignments.into_iter();
        anyhow::Ok(assignments.find(|it| it.expires_at.is_some() && it.span.is_some()))
    };
    let submit = || spawn_briefly(operator.command(&setup.founder, SUBMIT)?);
    let mut submitting = submit()?;
    let lease = wait_for("a span that is held", async || {
        // A span can be proved before its command has ended, so nothing waits for that.
        if submitting.try_wait()?.is_some() && view().await?.assignments.is_empty() {
            submitting = submit()?;
        }
        let Some(seen) = held().await? else { return Ok(None) };
        daemon.signal(Signal::SIGSTOP);
        // Its proof may have been on its way.
        let is_owed = wait_for("the span's expiry", async || {
            let view = view().await?;
            let is_owed = view.owed.iter().any(|it| it.assignment.lease == seen.lease);
            let is_held = view.assignments.iter().any(|it| it.lease == seen.lease);
            Ok((is_owed || !is_held).then_some(is_owed))
        });
        let is_owed = is_owed.await?;
        if !is_owed {
            daemon.signal(Signal::SIGCONT);
        }
        Ok(is_owed.then_some(seen.lease))
    });
    lease.await
}

/// What a `user` has on its way across the bridge.
async fn in_transit(setup: &Setup<'_>, user: &Terminal) -> Result<Value> {
    let balance = user.run(&setup.founder, "wallet balance --json").await?;
    Ok(serde_json::from_str::<Value>(&balance)?["bridge"].take())
}
