//! Notices that a run will never finish.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_market::Span;
use tokio::time::{sleep, timeout};

use super::{Drill, History, Progress};
use crate::live::Stage;
use crate::live::fleet::Fleet;

/// The time to make good in a drill whose scenario names none.
pub(super) const MAKE_GOOD: Span = Span::seconds(60);
pub(super) const ROUND: Duration = Duration::from_millis(250);
const CALLING_INTERVAL: Duration = Duration::from_secs(5);
/// In real time, since neither Raft nor a restart is sped up.
const LONGEST_SILENCE: Duration = Duration::from_mins(1);

/// Ends when a coordinator has crashed, or the cluster has stopped answering.
pub(super) async fn watch_cluster(drill: &Drill) -> Result<Infallible> {
    let watch_processes = async {
        loop {
            drill.cluster.check().await?;
            sleep(ROUND).await;
        }
    };
    tokio::select! {
        breakdown = watch_processes => breakdown,
        breakdown = watch_answers(drill) => breakdown,
    }
}

/// Gathers the history and tells of progress, until a prover has crashed or nothing moves.
pub(super) async fn watch_progress(
    stage: &Stage,
    fleet: &Fleet,
    history: &mut History,
    mut tell: impl FnMut(&Progress),
) -> Result<Infallible> {
    loop {
        let progress = history.gather();
        tell(progress);
        fleet.check().await?;
        check_movement(progress, stage)?;
        sleep(ROUND).await;
    }
}

/// Fails if nothing has moved for longer than the scenario can explain.
pub(super) fn check_movement(progress: &Progress, stage: &Stage) -> Result<()> {
    let patience = stage.scenario.patience().max(LONGEST_SILENCE * stage.pace.speedup);
    let patience = patience + stage.scenario.make_good.unwrap_or(MAKE_GOOD.into());
    let since = progress.last_moved.max(stage.scenario.last_relief());
    ensure!(progress.now < since + patience, "nothing has moved since {since:.0?}");
    Ok(())
}

/// A cluster that is left alone and still does not answer need not be waited for any longer.
async fn watch_answers(drill: &Drill) -> Result<Infallible> {
    let (clock, faults) = (drill.load.recorder.clock, &drill.load.stage.scenario.faults);
    loop {
        let asked = clock.now();
        let answered =
            timeout(LONGEST_SILENCE, drill.load.clients.readers[0].market()).await.is_ok();
        let excused = faults.iter().any(|fault| fault.at < clock.now() && asked < fault.end());
        ensure!(answered || excused, "no coordinator has answered since {asked:.0?}");
        sleep(CALLING_INTERVAL).await;
    }
}
