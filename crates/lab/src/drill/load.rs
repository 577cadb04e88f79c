//! All of a scenario's clients, on a cluster that somebody else runs, and the judging of what they saw.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_market::{Rules, Span};
use coppice_protocol::GenesisFile;
use tokio::time::timeout;

use super::{Auditor, Clients, History, Probe, Progress, closing_timeout, watchdog};
use crate::history::Observation;
use crate::live::fleet::Fleet;
use crate::live::{Clock, Recorder, Stage};
use crate::report::{Report, Run};

/// A scenario's provers, operators and readers, with the probe and the auditor.
pub struct Load {
    pub(super) stage: Stage,
    pub(super) fleet: Fleet,
    pub(super) clients: Clients,
    pub(super) recorder: Recorder,
    genesis: GenesisFile,
    directory: PathBuf,
}

/// What came of a [`Load`].
pub struct Played {
    /// The report.
    pub report: Report,
    /// What the report was judged from, in order of time.
    pub observations: Vec<Observation>,
}

impl Load {
    /// A genesis, still without coordinators, that funds every client. A drill waits for its last slash, so it
    /// gives less time to make good, unless its scenario names one.
    pub fn genesis(stage: &Stage, rules: Rules) -> GenesisFile {
        let mut genesis = stage.genesis("drill", Rules { make_good: watchdog::MAKE_GOOD, ..rules });
        genesis.balances.extend(Probe::funds(stage.cast.seed));
        genesis
    }

    /// Registers the rollups, and starts the provers as subcommands of `program`. Their log goes
    /// to `directory`, as does the history if a promise is broken.
    pub async fn start(
        stage: Stage,
        genesis: &GenesisFile,
        program: &Path,
        provers_per_process: usize,
        directory: &Path,
    ) -> Result<Self> {
        let clients = Clients::open(&stage, genesis).await?;
        let (fleet, recorder) =
            Fleet::start(program, directory, &stage, genesis, provers_per_process).await?;
        let (genesis, directory) = (genesis.clone(), directory.to_owned());
        Ok(Self { stage, fleet, clients, recorder, genesis, directory })
    }

    /// Has the probe write once in each `interval`, in place of every 20 ms.
    pub fn probe_every(&mut self, interval: Duration) {
        self.clients.probe.interval = interval;
    }

    /// The clock of the observations.
    pub fn clock(&self) -> Clock {
        self.recorder.clock
    }

    /// Seals batches and probes for as long as `work` takes, or the scenario's `duration` if that
    /// is shorter. It then drains, and is judged. An error of `work` is a violation in the report.
    pub async fn during(self, work: impl Future<Output = Result<()>>) -> Result<Played> {
        let Self { stage, clients, recorder, .. } = &self;
        let work = async {
            clients.probe.write_during(work, recorder).await.map(|()| clients.stop_sealing())
        };
        let play = async {
            tokio::try_join!(work, clients.operate(stage, recorder, async |_| {}))?;
            clients.wait_for_last_lease(stage).await
        };
        let mut history = History::new(recorder);
        let report = self.judge(play, &mut history, |_| {}).await?;
        Ok(Played { report, observations: history.observations })
    }

    /// Follows `play` to its end or its breakdown, and closes with an audit.
    pub(super) async fn judge(
        &self,
        play: impl Future<Output = Result<()>>,
        history: &mut History,
        progress: impl FnMut(&Progress),
    ) -> Result<Report> {
        let mut auditor = Auditor::new(&self.clients.readers, &self.recorder);
        let played = tokio::select! {
            played = play => played,
            Err(error) = auditor.follow() => Err(error),
            Err(error) = watchdog::watch_progress(&self.stage, &self.fleet, history, progress) => Err(error),
        };
        let limit = closing_timeout(&played);
        let closing = async {
            let stopped = self.fleet.stop().await;
            auditor.close(self.genesis.balances.keys().copied()).await.and(stopped)
        };
        let closed = timeout(limit, closing).await.context("the closing audit never finished");

        let mut rules = self.genesis.rules.clone();
        if !self.genesis.has_always_made_good() {
            rules.make_good = Span::ZERO;
        }
        let mut report = history.judge(Run {
            scenario: self.stage.scenario.clone(),
            rules,
            timeline: self.recorder.clock.0,
            burn: self.stage.pace.burn,
        });
        if let Err(breakdown) = played.and(closed.flatten()) {
            report.broke_down(format!("{breakdown:#}"));
        }
        if !report.passed() {
            history.save(&self.directory.join("history.jsonl"))?;
        }
        Ok(report)
    }
}
