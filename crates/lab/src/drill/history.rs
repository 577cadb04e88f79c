//! Everything that a drill's clients saw, gathered as it happens.

use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use coppice_market::{BatchChange, LeaseOutcome};

use crate::history::{Fact, Observation, Step};
use crate::live::Recorder;
use crate::report::{Judge, Report, Run};

/// How far a drill has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Scenario time.
    pub now: Duration,
    /// When a job was last won, or a batch accepted or checked.
    pub(super) last_moved: Duration,
    accepted: u64,
    refused: u64,
    checked: u64,
    abandoned: u64,
    jobs_won: u64,
    faults_in_force: u64,
}

impl Progress {
    pub(super) fn note(&mut self, news: &[Observation], now: Duration) {
        news.iter().for_each(|observation| self.count(observation));
        self.now = now;
    }

    fn count(&mut self, observation: &Observation) {
        let count = match &observation.fact {
            Fact::Submitted(submitted) if submitted.answer.is_ok() => &mut self.accepted,
            Fact::Event { reader: 0, event } if event.change == BatchChange::Abandoned => {
                &mut self.abandoned
            }
            Fact::ProofChecked { .. } => &mut self.checked,
            Fact::Lease { step: Step::Ended(LeaseOutcome::Won { .. }), .. } => &mut self.jobs_won,
            Fact::Submitted(_) => return self.refused += 1,
            Fact::FaultStarted { .. } => return self.faults_in_force += 1,
            Fact::FaultEnded { .. } => return self.faults_in_force -= 1,
            _ => return,
        };
        *count += 1;
        self.last_moved = self.last_moved.max(observation.at);
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accepted, refused, checked, abandoned, jobs_won, faults_in_force, .. } = self;
        let (minutes, seconds) = (self.now.as_secs() / 60, self.now.as_secs() % 60);
        write!(
            formatter,
            "{minutes:3}m{seconds:02}s  batches: {accepted} accepted, {checked} final, \
             {abandoned} abandoned, {refused} refused  jobs won: {jobs_won}  \
             faults in force: {faults_in_force}"
        )
    }
}

/// The observations of every process. They arrive out of order, so they are judged only at the end.
pub(super) struct History {
    recorder: Recorder,
    pub(super) observations: Vec<Observation>,
    progress: Progress,
}

impl History {
    pub(super) fn new(recorder: &Recorder) -> Self {
        Self { recorder: recorder.clone(), observations: Vec::new(), progress: Progress::default() }
    }

    /// Takes in what has been recorded since the last call.
    pub(super) fn gather(&mut self) -> &Progress {
        let news = self.recorder.take();
        self.progress.note(&news, self.recorder.clock.now());
        self.observations.extend(news);
        &self.progress
    }

    pub(super) fn judge(&mut self, run: Run) -> Report {
        self.gather();
        self.observations.sort_by_key(|observation| observation.at);
        let mut judge = Judge::new(run);
        self.observations.iter().for_each(|observation| judge.observe(observation.clone()));
        judge.finish()
    }

    /// Writes one observation a line, as evidence.
    pub(super) fn save(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for observation in &self.observations {
            serde_json::to_writer(&mut file, observation)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }
}
