//! The cast's provers, as real daemons in child processes.
//!
//! The parent's `Fleet` hands each child a troupe of provers over a socket. The child, in
//! [`host`], plays each one's `life` with the real daemon, to which an `actor` adds the
//! prover's pace and vices. Observations flow back over the same socket.

mod actor;
mod channel;
mod host;
mod life;

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use coppice_protocol::GenesisFile;
use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::task::JoinSet;

pub use actor::Understatement;
use channel::{Cue, Receiver, Sender, Troupe};
pub use host::host;
pub use life::life_of;

use crate::history::Observation;
use crate::live::process::{self, Process};
use crate::live::{Clock, Recorder, Stage};

/// The hidden subcommand that calls [`host`].
pub const SUBCOMMAND: &str = "lab-provers";

/// Open files that the parent needs for things other than its children.
const SPARE_FILES: u64 = 2_000;

/// The processes that host a run's provers. Dropping it kills them.
#[derive(Debug)]
pub(crate) struct Fleet {
    hosts: Vec<Host>,
    coordinators: usize,
    log: PathBuf,
    unheard: Vec<Receiver<Vec<Observation>>>,
    listeners: Mutex<JoinSet<Result<()>>>,
}

#[derive(Debug)]
struct Host {
    provers: Vec<usize>,
    cues: Mutex<Sender<Cue>>,
    process: Process,
}

impl Fleet {
    /// Launches and begins. Time zero on the recorder's clock is when the first provers are ready.
    pub(crate) async fn start(
        program: &Path,
        directory: &Path,
        stage: &Stage,
        genesis: &GenesisFile,
        provers_per_process: usize,
    ) -> Result<(Self, Recorder)> {
        let mut fleet =
            Self::launch(program, directory, stage, genesis, provers_per_process).await?;
        let recorder = Recorder::new(Clock::starting_in(lead_time(stage), stage.pace.speedup));
        fleet.begin(&recorder).await?;
        Ok((fleet, recorder))
    }

    /// Starts the processes, which log to `directory`, and waits until they are listening.
    pub(crate) async fn launch(
        program: &Path,
        directory: &Path,
        stage: &Stage,
        genesis: &GenesisFile,
        provers_per_process: usize,
    ) -> Result<Self> {
        let processes = stage.cast.provers.len().div_ceil(provers_per_process) as u64;
        let most = process::raise_open_file_limit()?.saturating_sub(SPARE_FILES).max(1);
        ensure!(
            processes <= most,
            "the limit on open files allows {most} prover processes, not {processes}: \
             pack them with --provers-per-process"
        );

        let log = directory.join("provers.log");
        let template = Troupe::empty(stage, genesis);
        let (mut hosts, mut unheard) = (Vec::new(), Vec::new());
        for provers in stage.cast.provers.chunks(provers_per_process) {
            let (ours, theirs) = UnixStream::pair()?;
            let mut command = process::command(program, &log)?;
            command.arg(SUBCOMMAND).stdin(OwnedFd::from(theirs));
            let process = Process::spawn(command).await;
            let process = process.context("cannot start a prover: try --provers-per-process")?;
            let (mut cues, observations) = channel::open(ours)?;
            let troupe = Troupe { provers: provers.to_vec(), ..template.clone() };
            cues.send(&Cue::Enlist(Box::new(troupe))).await?;

            let provers = provers.iter().map(|prover| prover.number as usize).collect();
            hosts.push(Host { provers, cues: cues.into(), process });
            unheard.push(observations);
        }
        for observations in &mut unheard {
            observations.next().await?.ok_or_else(|| ended(&log))?;
        }
        let coordinators = genesis.coordinators.len();
        Ok(Self { hosts, coordinators, log, unheard, listeners: Mutex::default() })
    }

    /// Sets the provers going on the recorder's clock. They run until they are stopped.
    pub(crate) async fn begin(&mut self, recorder: &Recorder) -> Result<()> {
        for mut observations in self.unheard.drain(..) {
            let recorder = recorder.clone();
            self.listeners.get_mut().spawn(async move {
                while let Some(observations) = observations.next().await? {
                    recorder.extend(observations);
                }
                Ok(())
            });
        }
        self.cue(|_| Cue::Begin(recorder.clock.0)).await
    }

    /// Fails if a process has ended by itself.
    pub(crate) async fn check(&self) -> Result<()> {
        self.listeners.lock().await.try_join_next().map_or(Ok(()), |_| Err(ended(&self.log)))
    }

    pub(crate) fn process_ids(&self) -> impl Iterator<Item = u32> {
        self.hosts.iter().map(|host| host.process.id())
    }

    /// Opens the link from a prover to a coordinator if it `reaches` it, and cuts it if not.
    pub(crate) async fn reach(&self, reaches: impl Fn(usize, usize) -> bool) -> Result<()> {
        let row = |prover| (0..self.coordinators).map(|node| reaches(prover, node)).collect();
        self.cue(|host| Cue::Reach(host.provers.iter().copied().map(row).collect())).await
    }

    /// Stops every prover where it stands, and waits for the last of their observations.
    pub(crate) async fn stop(&self) -> Result<()> {
        let mut listeners = self.listeners.lock().await;
        self.cue(|_| Cue::Stop).await?;
        while let Some(listener) = listeners.join_next().await {
            listener??;
        }
        Ok(())
    }

    async fn cue(&self, cue: impl Fn(&Host) -> Cue) -> Result<()> {
        let sends = self.hosts.iter().map(|host| (host, cue(host)));
        let sends = sends.map(|(host, cue)| async move { host.cues.lock().await.send(&cue).await });
        try_join_all(sends).await.map(drop).map_err(|_| ended(&self.log))
    }
}

/// How long before time zero to begin, so that those who join then have staked and connected.
pub(crate) fn lead_time(stage: &Stage) -> Duration {
    Duration::from_secs(2) + Duration::from_micros(500) * stage.cast.provers.len() as u32
}

fn ended(log: &Path) -> anyhow::Error {
    anyhow!("a prover's process ended: see {}", log.display())
}
