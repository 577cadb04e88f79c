//! The three examples together. Every proof is made in Python, and checked in Rust and in Python.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_client::Operator;
use coppice_market::{Amount, Change, LeaseOutcome, Policy, Registration, RuleValue, Span};
use coppice_proof::{Address, BatchId, Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_protocol::{GenesisFile, Key, keystore};
use coppice_testbed::{Cluster, FUNDS, eventually};
use tokio::process::Command;
use tokio::time::timeout;

use crate::program::{Program, Python};

const NODES: usize = 3;
const JOBS_PER_BATCH: u64 = 15;

/// Nothing expires however slow the machine, so a job that the prover forgot stays undone.
pub(crate) fn unhurried(GenesisFile { rules, .. }: &mut GenesisFile) {
    rules.policy = Policy::Timeout;
    rules.lease_allowance = Span::seconds(3_600);
}

struct Market {
    cluster: Cluster,
    operators: Vec<(&'static str, Program)>,
    batches: u64,
}

impl Market {
    async fn open(python: &Python) -> Result<Market> {
        let cluster = Cluster::builder(NODES).genesis(unhurried).start().await;
        let (urls, mut operators) = (cluster.urls().join(","), Vec::new());
        for (name, mut command) in [
            ("heron", Command::new(env!("CARGO_BIN_EXE_submit-loop"))),
            ("osprey", python.script("tests/python/signing_operator.py")),
        ] {
            operators
                .push((name, Program::start(command.arg(name).env("COPPICE_RPC_URL", &urls))?));
        }
        Ok(Market { cluster, operators, batches: 0 })
    }

    async fn submit(&mut self) -> Result<()> {
        for (_, operator) in &mut self.operators {
            operator.feed(1_000 * self.batches..1_000 * (self.batches + 1)).await?;
        }
        self.batches += 1;
        Ok(())
    }

    /// Each operator has checked its latest batch, and reached the state that the market did.
    async fn expect_proofs(&mut self) -> Result<()> {
        for (name, operator) in &mut self.operators {
            let line = operator.line().await?;
            let batch: BatchId = format!("{name}/{}", self.batches - 1).parse()?;
            let end = self.cluster.client().batch(batch).await?.record.admission.end;
            assert_eq!(line, format!("{batch} is proved, and the state is {end}"));
        }
        Ok(())
    }

    async fn until_at_work(&self, prover: Address) {
        let client = self.cluster.client();
        let has_begun = async || {
            let view = client.prover(prover).await.ok()??;
            (view.tally.won > 2 * JOBS_PER_BATCH * (self.batches - 1)).then_some(())
        };
        eventually("the prover to be at work", has_begun).await;
    }

    /// The prover won every job once, lost nothing, and has its rewards.
    async fn close(self, prover: Address) -> Result<()> {
        let client = self.cluster.client();
        let tally = client.prover(prover).await?.context("it has announced itself")?.tally;
        assert_eq!((tally.won, tally.slashed), (2 * JOBS_PER_BATCH * self.batches, Amount::ZERO));
        let account = client.account(prover).await?;
        assert!(tally.rewards > Amount::ZERO);
        assert_eq!(account.balance + account.stake, FUNDS + tally.rewards);
        for (_, operator) in self.operators {
            operator.finish().await?;
        }
        Ok(())
    }
}

#[tokio::test]
async fn the_examples_carry_on_while_each_coordinator_in_turn_is_killed() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let mut market = Market::open(&python).await?;
    let mut command = python.script("python/prover.py");
    let mut prover =
        Program::start(command.env("COPPICE_RPC_URL", market.cluster.urls().join(",")))?;
    let address = prover.line().await?.trim_start_matches("proving as ").parse()?;

    for node in 0..NODES {
        market.submit().await?;
        market.until_at_work(address).await;
        market.cluster.kill(node);
        market.expect_proofs().await?;
        market.cluster.restart(node);
        market.cluster.ready().await;
    }
    market.close(address).await
}

#[tokio::test]
async fn python_takes_the_urls_that_dev_prints_and_gives_up_on_a_wrong_address() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let cluster = Cluster::start(1).await;
    let plain = &cluster.genesis().coordinators[0].rpc_url;
    let wrong = plain.replace("//", &format!("//{}@", Address::ZERO));
    for (url, is_right) in [(plain, true), (&wrong, false)] {
        let mut command = python.script("tests/python/signing_operator.py");
        command.arg("osprey").env("COPPICE_RPC_URL", url).stdin(Stdio::null()).kill_on_drop(true);
        let output = timeout(Duration::from_mins(3), command.output()).await??;
        let errors = String::from_utf8(output.stderr)?;
        assert_eq!(
            (output.status.success(), errors.contains("bad_url")),
            (is_right, !is_right),
            "{errors}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_prover_that_is_killed_takes_up_its_leases_again_from_its_keystore() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let (folder, key) = (tempfile::tempdir()?, Key::random());
    let mut market = Market::open(&python).await?;
    keystore::save(&folder.path().join("key"), &key, "sesame")?;
    let mut command = python.script("python/prover.py");
    command.env("COPPICE_RPC_URL", market.cluster.cleartext_urls().join(","));
    command.env("COPPICE_KEYSTORE", folder.path().join("key")).env("COPPICE_PASSWORD", "sesame");

    let first = Program::start(&mut command)?;
    market.submit().await?;
    market.until_at_work(key.address()).await;
    drop(first);
    let _second = Program::start(&mut command)?;
    market.expect_proofs().await?;
    market.close(key.address()).await
}

#[tokio::test]
async fn the_prover_stakes_the_minimum_that_is_in_force() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let brisk = |GenesisFile { rules, .. }: &mut GenesisFile| {
        (rules.unbonding_delay, rules.slash_delay) = (Span::seconds(1), Span::seconds(1));
    };
    let cluster = Cluster::builder(1).genesis(brisk).start().await;
    let value = cluster.genesis().rules.minimum_stake.0 * 3;
    cluster.amend(vec![Change::Set(RuleValue { name: "minimum_stake".into(), value })]).await;
    let mut command = python.script("python/prover.py");
    let mut prover = Program::start(command.env("COPPICE_RPC_URL", cluster.urls().join(",")))?;
    let address = prover.line().await?.trim_start_matches("proving as ").parse()?;
    assert_eq!(cluster.client().account(address).await?.stake, Amount(value));
    Ok(())
}

#[tokio::test]
async fn the_prover_wins_spans_of_the_recursive_stand_in() -> Result<()> {
    let Some(python) = Python::find().await? else { return Ok(()) };
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let mut command = python.script("python/prover.py");
    let mut prover = Program::start(command.env("COPPICE_RPC_URL", cluster.urls().join(",")))?;
    let address = prover.line().await?.trim_start_matches("proving as ").parse()?;

    let settings = StandInSettings::new(Work(1_000), Work(500));
    let profile = settings.recursive_profile(Depth::try_from(4)?);
    let (name, start, window) = ("egret".parse()?, State(Digest::ZERO), Span::seconds(3_600));
    let terms = Registration { name, profile, start, window, backlog_limit: 1, thrifty: false };
    let mut operator = Operator::register(cluster.signer().await, terms).await?;
    operator.submit(&Transactions::new(["alice pays bob"; 16])?).await?;
    let (client, batch) = (cluster.client(), "egret/0".parse::<BatchId>()?);
    eventually("finality", async || client.batch(batch).await.ok()?.record.finality).await;

    let leases = client.leases(batch).await?;
    assert!(
        leases
            .ended
            .iter()
            .any(|it| it.height > 0 && matches!(it.outcome, LeaseOutcome::Won { .. }))
    );
    assert_eq!(client.prover(address).await?.context("it has worked")?.tally.slashed, Amount::ZERO);
    Ok(())
}
