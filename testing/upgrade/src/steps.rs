//! What the coordinators' operators do in the course of a case.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use coppice_market::Timestamp;
use coppice_proof::Digest;
use tokio::process::Child;

use crate::case::{LATEST, PREVIOUS};
use crate::network::{MEMBERS, edit};
use crate::terminal::{spawn_briefly, wait_for};
use crate::trial::Trial;
use crate::verdict::{Past, Switch};

/// The command with which a node's operator consents to the upgrade.
pub(crate) const UPGRADE: &str = "coordinator upgrade --config node.toml";
/// What a node logs when it has switched.
pub(crate) const TOOK_OVER: &str = "took over";
/// The least that a history store may leave on the disk.
const LOCAL_BYTES: u64 = 1_000_000_000;

impl Trial<'_> {
    /// Runs `upgrade`, and meanwhile watches for the moment at which the rules change.
    pub(crate) async fn switch(
        &mut self,
        upgrade: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.pasts.push(Past::read(&self.network.client).await?);
        if let Some(features) = &mut self.features {
            features.before_the_switch(&self.network).await?;
        }
        let (client, began) = (self.network.client.clone(), self.clock.now());
        let mut before = client.market().await?.lease_time;
        let old_version = client.membership().await?.latest().version;
        let new_rules = wait_for("the new rules", async || {
            let lease_time = client.market().await?.lease_time;
            if client.membership().await?.latest().version != old_version {
                return Ok(Some(()));
            }
            before = lease_time;
            Ok(None)
        });
        let take_over = self.watch_for_a_take_over();
        let ((), (), after) = tokio::try_join!(upgrade(self), new_rules, take_over)?;
        self.narrator.say("the network has switched");
        self.switch = Some(Switch { during: began..self.clock.now(), before, after });
        Ok(())
    }

    /// The time just after the next node takes over. The old rules have then applied their last
    /// command, and the new ones need an election before their first.
    fn watch_for_a_take_over(&self) -> impl Future<Output = Result<Timestamp>> + use<> {
        let logs = MEMBERS.map(|node| self.network.nodes[node].terminal.home.join("log"));
        let count = move || -> usize {
            logs.iter().flat_map(fs::read_to_string).map(|it| it.matches(TOOK_OVER).count()).sum()
        };
        let earlier = count();
        async move {
            wait_for("a take-over", async || Ok((count() > earlier).then_some(()))).await?;
            Ok(Timestamp(UNIX_EPOCH.elapsed()?.as_millis().try_into()?))
        }
    }

    /// Has a bare majority consent, and waits until all the `running` nodes have switched.
    pub(crate) async fn agree(&mut self, running: &[usize]) -> Result<()> {
        for &node in &running[..MEMBERS.len() / 2 + 1] {
            self.consent(node).await?;
        }
        self.network.wait_until_whole(running, LATEST).await
    }

    /// Gives a node a history store, and a backend that the genesis file does not list, from its next
    /// start on.
    pub(crate) fn add_optional_settings(&self, node: usize) -> Result<()> {
        let backend = format!("{} backend example", self.options.program(LATEST).display());
        let store = self.store.as_ref().map(|it| toml::Value::try_from(it.config(LOCAL_BYTES)));
        let store = store.transpose()?.map(|store| ("history_store".into(), store));
        edit(&self.network.nodes[node].terminal.home.join("node.toml"), |config| {
            config.insert("backends".into(), toml::toml! { example = backend }.into());
            config.extend(store);
        })
    }

    /// Has each node suffer its loss, given as a shell's script, and become whole again.
    pub(crate) async fn lose(&mut self, losses: &[(usize, &str)]) -> Result<()> {
        for &(node, loss) in losses {
            self.restart(node, LATEST, LATEST, loss).await?;
            self.narrator.say(&format!("node {node} is whole after `{loss}`"));
        }
        Ok(())
    }

    pub(crate) async fn consent(&self, node: usize) -> Result<()> {
        self.network.nodes[node]
            .terminal
            .run(&self.options.program(LATEST), UPGRADE)
            .await
            .map(drop)
    }

    /// Gives a consent whose command may never end, for lack of a majority after the switch.
    pub(crate) fn begin_consent(&self, node: usize) -> Result<Child> {
        let terminal = &self.network.nodes[node].terminal;
        spawn_briefly(terminal.command(&self.options.program(LATEST), UPGRADE)?)
    }

    pub(crate) async fn start(&mut self, node: usize, release: &str) -> Result<()> {
        self.network.nodes[node].start(&self.options.program(release)).await
    }

    /// Stops a node, runs a shell's `script` in its folder, starts the program of one release, and
    /// waits until the node is whole on the release that it should then run.
    pub(crate) async fn restart(
        &mut self,
        node: usize,
        start: &str,
        runs: &str,
        script: &str,
    ) -> Result<()> {
        self.network.nodes[node].stop().await?;
        self.network.nodes[node].terminal.shell(script).await?;
        self.start(node, start).await?;
        self.network.wait_until_whole(&[node], runs).await
    }

    pub(crate) async fn kill_all_and_start(&mut self, nodes: &[usize], runs: &str) -> Result<()> {
        self.network.nodes.iter_mut().for_each(|node| node.kill());
        for &node in nodes {
            self.start(node, LATEST).await?;
        }
        self.network.wait_until_whole(nodes, runs).await?;
        self.narrator.say(&format!("all were killed, and nodes {nodes:?} serve on {runs}"));
        Ok(())
    }

    /// Restarts a node that lacks the new programs until it follows another.
    pub(crate) async fn move_the_lead_from(&mut self, node: usize) -> Result<()> {
        wait_for("another leader", async || {
            let Some(status) = self.network.nodes[node].status().await else { return Ok(None) };
            if status.leader == Some(status.coordinator) {
                return self.restart(node, PREVIOUS, PREVIOUS, "").await.map(|()| None);
            }
            Ok(status.leader.map(drop))
        })
        .await
    }

    pub(crate) async fn wait_for_log(&mut self, nodes: &[usize], text: &str) -> Result<()> {
        wait_for(&format!("one of the nodes {nodes:?} to log `{text}`"), async || {
            self.network.check_processes()?;
            let has_logged = |&node: &usize| self.network.nodes[node].terminal.log().contains(text);
            Ok(nodes.iter().any(has_logged).then_some(()))
        })
        .await
    }

    /// The latest program alone must fail, say how to install the other, and change no file.
    pub(crate) async fn start_without_the_previous_release(&mut self, number: usize) -> Result<()> {
        let node = &mut self.network.nodes[number];
        let alone = node.terminal.copy(&self.options.program(LATEST)).await?;
        let data = node.terminal.home.join("data");
        node.stop().await?;

        let before = digests(&data)?;
        node.start(&alone).await?;
        let has_succeeded =
            node.wait_for_exit().await.context("a node runs without that release")?;
        let said = node.terminal.end_of_log();
        ensure!(!has_succeeded && said.contains("cargo xtask install"), "no advice in:\n{said}");
        ensure!(digests(&data)? == before, "a node that could not start has changed its data");
        fs::remove_file(alone)?;
        self.start(number, PREVIOUS).await?;
        self.network.wait_until_whole(&[number], PREVIOUS).await
    }
}

/// The digest of every file under `directory`.
fn digests(directory: &Path) -> Result<BTreeMap<PathBuf, Digest>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        match entry?.path() {
            path if path.is_dir() => found.extend(digests(&path)?),
            path => _ = found.insert(path.clone(), Digest::of(&fs::read(path)?)),
        }
    }
    Ok(found)
}
