//! Notices that a run will never finish.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};

use super::{Drill, History, Progress};
use crate::live::Stage;

pub(super) const ROUND: Duration = Duration::from_millis(250);
const CALLING_INTERVAL: Duration = Duration::from_secs(5);
/// In real time, since neither Raft nor a restart is sped up.
const LONGEST_SILENCE: Duration = Duration::from_mins(1);

/// Gathers the history and tells of progress, until the run breaks down.
pub(super) async fn watch(
    drill: &Drill,
    history: &mut History,
    tell: impl FnMut(&Progress),
) -> Result<Infallible> {
    tokio::select! {
        breakdown = watch_progress(drill, history, tell) => breakdown,
        breakdown = watch_answers(drill) => breakdown,
    }
}

async fn watch_progress(
    drill: &Drill,
    history: &mut History,
    mut tell: impl FnMut(&Progress),
) -> Result<Infallible> {
    let Drill { stage, cluster, fleet, .. } = drill;
    loop {
        let progress = history.gather();
        tell(progress);
        cluster.check().await?;
        fleet.check().await?;
        check_movement(progress, stage)?;
        sleep(ROUND).await;
    }
}

/// Fails if nothing has moved for longer than the scenario can explain.
pub(super) fn check_movement(progress: &Progress, stage: &Stage) -> Result<()> {
    let patience = stage.scenario.patience().max(LONGEST_SILENCE * stage.pace.speedup);
    let since = progress.last_moved.max(stage.scenario.last_relief());
    ensure!(progress.now < since + patience, "nothing has moved since {since:.0?}");
    Ok(())
}

/// A cluster that is left alone and still does not answer need not be waited for any longer.
async fn watch_answers(drill: &Drill) -> Result<Infallible> {
    let (clock, faults) = (drill.recorder.clock, &drill.stage.scenario.faults);
    loop {
        let asked = clock.now();
        let answered = timeout(LONGEST_SILENCE, drill.clients.readers[0].market()).await.is_ok();
        let excused = faults.iter().any(|fault| fault.at < clock.now() && asked < fault.end());
        ensure!(answered || excused, "no coordinator has answered since {asked:.0?}");
        sleep(CALLING_INTERVAL).await;
    }
}
