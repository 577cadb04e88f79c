//! The ways in which a network of five gets from an earlier release to the latest.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};

use crate::case::{Case, LAST_LEG, LATEST, Leg};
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
/// The same with a backup from between two switches.
const LATER_LOSSES: [(usize, &str); 2] = [
    (1, "rm -r data; tar -xf later.tar data"),
    (2, "rm -r data; tar -xf later.tar data anchor.toml"),
];

impl Case {
    pub(crate) async fn play(self, trial: &mut Trial<'_>) -> Result<()> {
        match self {
            Self::Rolling => trial.rolling().await,
            Self::RollingFromFirst => trial.rolling_twice().await,
            Self::Killed | Self::KilledFromFirst => trial.killed().await,
            Self::Split | Self::SplitFromFirst => trial.split().await,
            Self::Crashed | Self::CrashedFromFirst => trial.crashed().await,
            Self::Doubts
            | Self::DoubtsFromFirst
            | Self::Inherited
            | Self::Strangers
            | Self::Lone
            | Self::LoneFromFirst
            | Self::Stopped
            | Self::Damaged
            | Self::Moved => {
                unreachable!("a network with no load needs no trial")
            }
            Self::Benchmark => trial.benchmark().await,
        }
    }
}

impl Trial<'_> {
    async fn rolling(&mut self) -> Result<()> {
        for node in [0, 1] {
            self.add_later_settings(node)?;
            self.restart(node, self.leg.founder, self.leg.founder, "").await?;
        }
        self.install_in_turn().await?;
        self.switch(async |trial| trial.agree(&MEMBERS).await).await?;
        self.lose(&LOSSES).await?;
        sleep(LONG_ABSENCE).await;
        self.lose(&LOSSES).await
    }

    async fn rolling_twice(&mut self) -> Result<()> {
        self.install_in_turn().await?;
        self.switch(async |trial| trial.agree(&MEMBERS).await).await?;
        [0, 1, 2].into_iter().try_for_each(|node| self.add_later_settings(node))?;
        self.lose(&LOSSES).await?;
        for (node, _) in LATER_LOSSES {
            self.restart(node, LATEST, self.leg.next, "tar -cSf later.tar data anchor.toml")
                .await?;
        }
        self.reach_the_latest(&MEMBERS).await?;
        let losses = [&LOSSES[..], &LATER_LOSSES].concat();
        self.lose(&losses).await?;
        sleep(LONG_ABSENCE).await;
        self.lose(&losses).await
    }

    /// Each node is backed up as it gets the new programs.
    async fn install_in_turn(&mut self) -> Result<()> {
        let Leg { founder, carrier, .. } = self.leg;
        self.start_without_the_carrier(0).await?;
        for node in MEMBERS {
            self.restart(node, LATEST, carrier, "tar -cSf backup.tar data anchor.toml").await?;
        }
        self.restart(3, founder, founder, "").await?;
        self.restart(3, LATEST, carrier, "").await?;
        self.narrator.say("each node has the new programs, and one has gone back meanwhile");
        Ok(())
    }

    async fn killed(&mut self) -> Result<()> {
        let (returning, absent) = ([0, 1, 2, 4], 3);
        self.kill_all_and_start(&returning, self.leg.carrier).await?;
        self.switch(async |trial| trial.agree(&returning).await).await?;
        self.kill_all_and_start(&returning, self.leg.next).await?;
        self.reach_the_latest(&returning).await?;
        sleep(LONG_ABSENCE).await;
        self.start(absent, LATEST).await
    }

    /// The deciding consent needs a third copy. The node that has it still runs the founding release,
    /// which cannot hand over and exits. So the two that switch get a majority only with nodes that
    /// were cut off, and still run the old rules.
    async fn split(&mut self) -> Result<()> {
        let (early, unaware, doomed) = ([0, 1], [2, 4], 3);
        let Leg { carrier, next, .. } = self.leg;
        for node in [early, unaware].concat() {
            self.restart(node, LATEST, carrier, "").await?;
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
                    status.await?.version.starts_with(carrier),
                    "node {node} has switched in a cut"
                );
            }
            trial
                .narrator
                .say(&format!("{switched} nodes have switched, 2 have not heard, and 1 is down"));
            trial.network.mesh.reach(|_, _| true);
            trial.network.wait_until_whole(&[early, unaware].concat(), next).await
        };
        self.switch(upgrade).await?;
        self.start(doomed, LATEST).await?;
        self.is_staged = switched == early.len();
        self.reach_the_latest(&MEMBERS).await
    }

    async fn crashed(&mut self) -> Result<()> {
        self.kill_all_and_start(&MEMBERS, self.leg.carrier).await?;
        let upgrade = async |trial: &mut Self| {
            trial.consent(0).await?;
            trial.consent(1).await?;
            let _deciding = trial.begin_consent(2)?;
            trial.wait_for_log(&MEMBERS, "handing over").await?;
            trial.kill_all_and_start(&MEMBERS, trial.leg.next).await
        };
        self.switch(upgrade).await?;
        self.reach_the_latest(&MEMBERS).await
    }

    async fn benchmark(&mut self) -> Result<()> {
        for node in MEMBERS {
            self.restart(node, LATEST, LAST_LEG.carrier, "").await?;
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
