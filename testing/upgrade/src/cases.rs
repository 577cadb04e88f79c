//! The ways in which a network of five gets from the previous release to the latest.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use crate::case::{Case, LATEST, PREVIOUS};
use crate::network::MEMBERS;
use crate::steps::TOOK_OVER;
use crate::terminal::wait_for;
use crate::trial::Trial;

/// Longer than the 40 s for which the members keep a log entry.
const LONG_ABSENCE: Duration = Duration::from_secs(45);
/// A node that has not taken over by now has not heard of the switch.
const TAKE_OVER: Duration = Duration::from_secs(60);
/// For the benchmark's load to become steady: longer than one of its batches takes.
const WARM_UP: Duration = Duration::from_secs(60);
/// A pause that begins this soon after the switch counts against the benchmark too.
const AFTERMATH: Duration = Duration::from_secs(30);
/// What nodes lose after a switch. The backup is from before it.
const LOSSES: [(usize, &str); 4] = [
    (0, "rm -r data"),
    (1, "rm -r data; tar -xf backup.tar data"),
    (2, "rm -r data; tar -xf backup.tar data anchor.toml"),
    (4, "rm -r data; tar -xf backup.tar anchor.toml"),
];
/// The same with the backup that [`older`](crate::older) has made under the founding release.
const OLDER_LOSSES: [(usize, &str); 2] = [
    (1, "rm -r data; tar -xf founded.tar data"),
    (2, "rm -r data; tar -xf founded.tar data anchor.toml"),
];

impl Case {
    pub(crate) async fn play(self, trial: &mut Trial<'_>) -> Result<()> {
        match self {
            Self::Rolling => trial.rolling(&LOSSES).await,
            Self::FromFirst | Self::FromSecond | Self::FromThird | Self::FromFourth => {
                trial.rolling(&[&LOSSES[..], &OLDER_LOSSES].concat()).await
            }
            Self::Killed => trial.killed().await,
            Self::Split => trial.split().await,
            Self::Crashed => trial.crashed().await,
            Self::Benchmark => trial.benchmark().await,
            Self::Bridged
            | Self::Doubts
            | Self::Inherited
            | Self::Lone
            | Self::Moved
            | Self::Spans => {
                unreachable!("a network with no load needs no trial")
            }
        }
    }
}

impl Trial<'_> {
    async fn rolling(&mut self, losses: &[(usize, &str)]) -> Result<()> {
        for node in [0, 1] {
            self.add_optional_settings(node)?;
            self.restart(node, PREVIOUS, PREVIOUS, "").await?;
        }
        self.install_in_turn().await?;
        self.switch(async |trial| trial.agree(&MEMBERS).await).await?;
        self.lose(losses).await?;
        sleep(LONG_ABSENCE).await;
        self.lose(losses).await
    }

    /// Each node is backed up as it gets the new programs.
    async fn install_in_turn(&mut self) -> Result<()> {
        self.start_without_the_previous_release(0).await?;
        for node in MEMBERS {
            self.restart(node, LATEST, PREVIOUS, "tar -cSf backup.tar data anchor.toml").await?;
        }
        self.restart(3, PREVIOUS, PREVIOUS, "").await?;
        let refusal =
            self.consent(3).await.err().context("a node that would exit has consented")?;
        ensure!(refusal.to_string().contains("node_not_restarted"), refusal);
        self.restart(3, LATEST, PREVIOUS, "").await?;
        self.narrator.say("each node has the new programs, and one has gone back meanwhile");
        Ok(())
    }

    async fn killed(&mut self) -> Result<()> {
        let (returning, absent) = ([0, 1, 2, 4], 3);
        self.kill_all_and_start(&returning, PREVIOUS).await?;
        self.switch(async |trial| trial.agree(&returning).await).await?;
        self.kill_all_and_start(&returning, LATEST).await?;
        sleep(LONG_ABSENCE).await;
        self.start(absent, LATEST).await
    }

    /// The deciding consent needs a third copy. The node that has it lacks the new programs,
    /// and exits at the switch. So the two that switch get a majority only with nodes that
    /// were cut off, and still run the old rules.
    async fn split(&mut self) -> Result<()> {
        let (early, unaware, doomed) = ([0, 1], [2, 4], 3);
        for node in [early, unaware].concat() {
            self.restart(node, LATEST, PREVIOUS, "").await?;
        }
        let mut switched = 0;
        let upgrade = async |trial: &mut Self| {
            trial.consent(unaware[0]).await?;
            trial.network.mesh.reach(|from, to| unaware.contains(&from) == unaware.contains(&to));
            trial.consent(early[0]).await?;
            trial.move_the_lead_from(doomed).await?;
            let _deciding = trial.begin_consent(early[1])?;
            trial.network.nodes[doomed].wait_for_exit().await?;
            // The leader may hand over before it has told its follower of the commit.
            for node in early {
                let took_over = timeout(TAKE_OVER, trial.wait_for_log(&[node], TOOK_OVER)).await;
                switched += usize::from(took_over.ok().transpose()?.is_some());
            }
            for node in unaware {
                let status =
                    wait_for("a status", async || Ok(trial.network.nodes[node].status().await));
                ensure!(
                    status.await?.version.starts_with(PREVIOUS),
                    "node {node} has switched in a cut"
                );
            }
            trial
                .narrator
                .say(&format!("{switched} nodes have switched, 2 have not heard, and 1 is down"));
            trial.network.mesh.reach(|_, _| true);
            trial.network.wait_until_whole(&[early, unaware].concat(), LATEST).await
        };
        self.switch(upgrade).await?;
        self.start(doomed, LATEST).await?;
        self.is_staged = switched == early.len();
        Ok(())
    }

    async fn crashed(&mut self) -> Result<()> {
        self.kill_all_and_start(&MEMBERS, PREVIOUS).await?;
        let upgrade = async |trial: &mut Self| {
            trial.consent(0).await?;
            trial.consent(1).await?;
            let _deciding = trial.begin_consent(2)?;
            trial.wait_for_log(&MEMBERS, "handing over").await?;
            trial.kill_all_and_start(&MEMBERS, LATEST).await
        };
        self.switch(upgrade).await
    }

    async fn benchmark(&mut self) -> Result<()> {
        for node in MEMBERS {
            self.restart(node, LATEST, PREVIOUS, "").await?;
        }
        sleep(WARM_UP).await;
        let upgrade = async |trial: &mut Self| {
            trial.agree(&MEMBERS).await?;
            sleep(AFTERMATH).await;
            Ok(())
        };
        self.switch(upgrade).await
    }
}
