//! Crashes at each point of the hand-over. The node is alone, so no peer can make up for a loss.

use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, slice};

use anyhow::{Context, Result, bail, ensure};
use coppice_client::{Client, Signer};
use coppice_market::Instruction;
use coppice_proof::Address;
use coppice_protocol::Key;
use tokio::time::{sleep, timeout};
use toml::Table;

use crate::case::{LATEST, PREVIOUS};
use crate::network::Node;
use crate::steps::UPGRADE;
use crate::terminal::{PATIENCE, spawn_briefly, wait_for};
use crate::trio::{FAUCET, Setup, wait_until_serving};

/// The upgrade follows a replacement and its cancellation.
const UPGRADE_SERIAL: u64 = 3;
/// Much shorter than any step of the hand-over.
const GLANCE: Duration = Duration::from_millis(1);
/// Many times as long as a node takes to execute another release, once it has listened.
const WATCH: Duration = Duration::from_secs(3);
/// Many times as long as a killed process takes to end, and less than a command waits for an answer.
const LAST_BREATH: Duration = Duration::from_mins(1);
/// What a crash or a bad disk may leave of the state that the previous release saves, as shell commands.
const MISHAPS: [&str; 3] = ["true", "rm -f data/handover-*", "truncate -cs 100 data/handover-*"];
/// What a node logs as it goes from the latest release to the previous release, and back.
const STAGES: [&str; 4] =
    ["executing another release", "handing over", "took over", "renewed the trust anchor"];

struct Lone<'a> {
    setup: &'a Setup<'a>,
    node: Node,
    /// The card of a coordinator that is never started.
    absent_card: String,
    /// The accounts whose calls at the faucet were acknowledged.
    funded: Vec<Address>,
}

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let (node, absent) = (setup.init_node(0).await?, setup.init_node(1).await?);
    let mut lone = Lone { setup, node, absent_card: absent.card, funded: Vec::new() };
    lone.run_until_the_switch().await?;
    for mishap in MISHAPS {
        lone.go_back_to_the_switch().await?;
        // The second time, the next release has applied entries of its own.
        for _ in 0..2 {
            lone.node.terminal.shell(mishap).await?;
            lone.recover_and_crash().await.with_context(|| format!("after `{mishap}`"))?;
        }
    }
    for stage in STAGES {
        lone.go_back_to_the_switch().await?;
        lone.node.terminal.shell("rm data/handover-*").await?;
        lone.crash_at(stage).await?;
        lone.recover_and_crash().await.with_context(|| format!("after a crash at `{stage}`"))?;
    }
    lone.restore_the_founder().await.context("after a restore of the founding release")?;
    lone.restore_under_the_latest_program().await.context("after a restore of old files")?;
    setup.narrator.say("passed: no crash in the hand-over lost an acknowledged write");
    Ok(())
}

impl Lone<'_> {
    /// Leaves a backup of the moment at which the previous release has saved its state.
    async fn run_until_the_switch(&mut self) -> Result<()> {
        self.setup.found(slice::from_ref(&self.node), Table::new()).await?;
        self.node.terminal.shell("tar -cSf founding.tar data anchor.toml").await?;
        self.node.start(&self.setup.founder).await?;
        wait_until_serving(slice::from_ref(&self.node), PREVIOUS).await?;
        self.node.stop().await?;

        let copy = self.node.terminal.copy(&self.setup.latest).await?;
        symlink(&self.setup.founder, copy.with_file_name(format!("coppice-{PREVIOUS}")))?;
        self.node.start(&copy).await?;
        self.fund_an_account().await?;
        self.try_during_a_change_of_members().await?;
        // The command cannot end, since no release takes over.
        fs::remove_file(copy)?;
        let mut consent = self.node.terminal.command(&self.setup.latest, UPGRADE)?;
        consent.stderr(Stdio::piped());
        let mut consent = spawn_briefly(consent)?;
        self.node.wait_for_exit().await?;
        ensure!(self.node.terminal.log().contains(STAGES[1]), self.node.terminal.end_of_log());
        consent.start_kill()?;
        // The pipe stays open for as long as any child of the command lives.
        let ended = timeout(LAST_BREATH, consent.wait_with_output()).await;
        ended.context("the earlier release's command outlives the one that was killed")??;
        self.node.terminal.shell("tar -cSf switch.tar data anchor.toml").await
    }

    /// The newcomer never comes, so the change lasts until it is cancelled.
    async fn try_during_a_change_of_members(&self) -> Result<()> {
        let (latest, terminal) = (&self.setup.latest, &self.node.terminal);
        let (own, absent) = (&self.node.address, &self.absent_card);
        terminal
            .run(latest, &format!("coordinator replace {own} {absent} --keystore key.json"))
            .await?;
        let refusal = terminal.run(latest, UPGRADE).await.err().context("the consent was given")?;
        ensure!(refusal.to_string().contains("change_under_way"), refusal);
        terminal.run(latest, "coordinator cancel --keystore key.json --wait").await.map(drop)
    }

    async fn go_back_to_the_switch(&mut self) -> Result<()> {
        self.funded.truncate(1);
        self.node.terminal.shell("rm -r data anchor.*; tar -xf switch.tar").await?;
        self.give_the_operator_s_word().await
    }

    async fn give_the_operator_s_word(&self) -> Result<()> {
        let resume = "coordinator resume --config node.toml";
        self.node.terminal.run(&self.setup.latest, resume).await.map(drop)
    }

    /// For all that the node can tell, it has been replaced since the backup. So it must not run the
    /// backup's release, which would serve.
    async fn restore_under_the_latest_program(&mut self) -> Result<()> {
        self.node.kill();
        self.node.terminal.shell("rm -r data anchor.*; tar -xf founding.tar").await?;
        let logged = self.node.terminal.log().len();
        self.node.start(&self.setup.latest).await?;
        let has_logged = |words| self.node.terminal.log()[logged..].contains(words);
        wait_for("the node to wait, or to go on", async || {
            Ok((has_logged("waiting for its operator") || has_logged(STAGES[0])).then_some(()))
        })
        .await?;
        sleep(WATCH).await;
        ensure!(!has_logged(STAGES[0]), "an earlier release runs on nobody's word");
        self.give_the_operator_s_word().await?;
        self.fund_an_account().await
    }

    /// The whole machine goes back, with its program, and is wrongly resumed. A user who saw the upgrade must not believe it.
    async fn restore_the_founder(&mut self) -> Result<()> {
        let latest = &self.setup.latest;
        let balance = format!("wallet balance {} --timeout 2s", self.funded[0]);
        self.node.start(latest).await?;
        wait_for("the upgrade's era to be complete", async || {
            Ok(self.node.status().await.filter(|it| it.ready && it.anchor == UPGRADE_SERIAL))
        })
        .await?;
        self.node.terminal.run(latest, "coordinator list").await?;
        self.node.kill();

        self.node.terminal.shell("rm -r data anchor.*; tar -xf founding.tar").await?;
        let resume = "coordinator resume --config node.toml";
        self.node.terminal.run(&self.setup.founder, resume).await?;
        self.node.start(&self.setup.founder).await?;
        self.fund_an_account().await?;
        wait_for("the client to refuse the node", async || {
            match self.node.terminal.run(latest, &balance).await {
                Ok(answer) => bail!("the client believed the restored node: {answer}"),
                Err(error) => Ok(format!("{error:#}").contains("accept-rollback").then_some(())),
            }
        })
        .await
    }

    async fn crash_at(&mut self, stage: &str) -> Result<()> {
        let count = |node: &Node| node.terminal.log().matches(stage).count();
        let before = count(&self.node);
        self.node.start(&self.setup.latest).await?;
        let reached = async {
            while count(&self.node) == before {
                sleep(GLANCE).await;
            }
        };
        timeout(PATIENCE, reached).await.with_context(|| format!("waiting for `{stage}`"))?;
        self.node.kill();
        Ok(())
    }

    /// The node must serve on the next release, have every acknowledged write, and take another.
    async fn recover_and_crash(&mut self) -> Result<()> {
        self.node.start(&self.setup.latest).await?;
        wait_until_serving(slice::from_ref(&self.node), LATEST).await?;
        for &account in &self.funded {
            ensure!(self.client()?.account(account).await?.balance == FAUCET, "a write is lost");
        }
        self.fund_an_account().await?;
        self.node.kill();
        Ok(())
    }

    async fn fund_an_account(&mut self) -> Result<()> {
        let signer = Signer::new(self.client()?, Key::random());
        signer.order(Instruction::Faucet).await?;
        self.funded.push(signer.account());
        Ok(())
    }

    /// A client that remembers nothing of what came after the backup.
    fn client(&self) -> Result<Client> {
        Ok(Client::builder([&self.node.terminal.urls]).trusting_one().patience(PATIENCE).build()?)
    }
}
