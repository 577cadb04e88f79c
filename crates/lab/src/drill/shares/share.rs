//! One machine's provers and rollups, from the first meeting to the last.

use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_market::{Span, Timestamp};
use tokio::time::{sleep, timeout};

use super::Plan;
use super::file::{Heading, Writer};
use super::meeting::{Meetings, Occasion};
use super::scribe::Scribe;
use crate::drill::{Auditor, Clients, Progress, Spending, closing_timeout, watchdog};
use crate::history::Timeline;
use crate::live::fleet::{self, Fleet};
use crate::live::{Clock, Recorder, RunDirectory, Stage};
use crate::report::Run;

/// For every share to hear that the last is ready.
const NOTICE: Duration = Duration::from_secs(1);

/// A share whose provers have begun.
pub struct Share {
    plan: Plan,
    /// Only share 0 plays the probe and the auditor.
    is_first: bool,
    hand: Stage,
    clients: Clients,
    fleet: Fleet,
    meetings: Meetings,
    recorder: Recorder,
    scribe: Scribe,
    directory: RunDirectory,
}

impl Share {
    /// Starts the share with this `number`, whose history goes to `out`, and waits for the others.
    pub async fn set_up(
        plan: Plan,
        number: usize,
        program: &Path,
        provers_per_process: usize,
        out: &Path,
    ) -> Result<Self> {
        let Plan { stage, genesis, shares } = &plan;
        let hand = plan.hand(number);
        let clients = Clients::open(&hand, genesis).await?;
        let meetings = Meetings::new(clients.readers[0].clone(), stage.cast.seed, number, *shares);
        ensure!(
            !meetings.have_begun().await?,
            "share {number} has already begun on this cluster; prepare a new one"
        );
        let file = File::create(out).with_context(|| format!("cannot write {}", out.display()))?;
        let directory = RunDirectory::new("share")?;
        let mut fleet =
            Fleet::launch(program, directory.path(), &hand, genesis, provers_per_process).await?;

        let lead_time = Span::from(NOTICE + fleet::lead_time(stage));
        let epoch = meetings.attend(Occasion::Ready).await? + lead_time;
        let timeline = Timeline { epoch, speedup: stage.pace.speedup };
        let recorder = Recorder::new(Clock::of(timeline));
        fleet.begin(&recorder).await?;

        let (scenario, rules) = (stage.scenario.clone(), genesis.rules.clone());
        let run = Run { scenario, rules, timeline, burn: stage.pace.burn };
        let writer = Writer::new(file, &Heading { number, shares: *shares, run })?;
        let scribe = Scribe::start(writer, recorder.clone());
        let is_first = number == 0;
        Ok(Self { plan, is_first, hand, clients, fleet, meetings, recorder, scribe, directory })
    }

    /// When the scenario's time is zero.
    pub fn start(&self) -> Timestamp {
        self.recorder.clock.0.epoch
    }

    /// Plays to the end, and tells `progress` how it is going several times a second. A breakdown
    /// is an error, and is in the history as well.
    pub async fn play(self, progress: impl FnMut(&Progress)) -> Result<()> {
        let mut auditor = Auditor::new(&self.clients.readers, &self.recorder);
        let played = tokio::select! {
            played = self.drain() => played,
            Err(error) = auditor.follow(), if self.is_first => Err(error),
            Err(error) = self.watch(progress) => Err(error),
        };
        let closed = timeout(closing_timeout(&played), self.close(&mut auditor)).await;
        let outcome = played.and(closed.context("the closing never finished").flatten());

        let breakdown = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let written = self.scribe.finish(breakdown).await;
        self.directory.keep_on_error(written.and(outcome)).map(drop)
    }

    /// Plays until no share's rollups need this one's provers.
    async fn drain(&self) -> Result<()> {
        let rollups = async {
            self.clients.operate(&self.hand, &self.recorder, async |_| {}).await?;
            self.meetings.attend(Occasion::Drained).await?;
            self.clients.wait_for_last_lease(&self.hand).await
        };
        if self.is_first {
            let probed = self.clients.probe.write_during(rollups, &self.recorder);
            Spending::new(&self.plan.genesis, &self.recorder)?.during(probed).await
        } else {
            rollups.await
        }
    }

    async fn watch(&self, mut tell: impl FnMut(&Progress)) -> Result<Infallible> {
        loop {
            let progress = self.scribe.progress()?;
            tell(&progress);
            self.fleet.check().await?;
            watchdog::check_movement(&progress, &self.hand)?;
            sleep(watchdog::ROUND).await;
        }
    }

    async fn close(&self, auditor: &mut Auditor<'_>) -> Result<()> {
        let stopped = self.fleet.stop().await;
        if self.is_first {
            self.meetings.attend(Occasion::Stopped).await?;
            auditor.close(self.plan.genesis.balances.keys().copied()).await?;
        } else {
            self.meetings.reach(Occasion::Stopped).await?;
        }
        stopped
    }
}
