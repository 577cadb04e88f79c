//! How long each fault kept the probe waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::history::story::Story;
use crate::history::{Fact, Observation};
use crate::scenario::{Fault, FaultKind};

/// What one fault cost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct FaultReport {
    /// What it did.
    pub kind: FaultKind,
    /// When the scenario starts it.
    pub at_s: f64,
    /// How long the scenario keeps it up.
    pub duration_s: f64,
    /// The longest that the probe went without an acknowledgement, from the fault's start until
    /// 30 s after its end, in real seconds.
    pub longest_gap_s: f64,
}

#[derive(Default)]
pub(super) struct Gaps {
    last_acknowledged: Duration,
    stopped: bool,
    /// By each fault's index in the scenario.
    longest: BTreeMap<usize, Duration>,
}

impl Gaps {
    pub(super) fn observe(&mut self, observation: &Observation, story: &Story) {
        if matches!(observation.fact, Fact::Probed { .. } | Fact::ProbeStopped) {
            self.end_gap(observation.at, story);
            self.stopped = observation.fact == Fact::ProbeStopped;
        }
    }

    pub(super) fn finish(mut self, story: &Story) -> Vec<FaultReport> {
        if !self.stopped {
            self.end_gap(story.now, story);
        }
        let reports = story.faults.outbreaks.iter().map(|outbreak| {
            let longest = self.longest.get(&outbreak.fault).copied().unwrap_or_default();
            let fault = &story.run.scenario.faults[outbreak.fault];
            FaultReport {
                kind: outbreak.kind,
                at_s: fault.at.as_secs_f64(),
                duration_s: fault.duration.as_secs_f64(),
                longest_gap_s: (longest / story.run.timeline.speedup).as_millis() as f64 / 1000.0,
            }
        });
        reports.collect()
    }

    fn end_gap(&mut self, at: Duration, story: &Story) {
        for outbreak in &story.faults.outbreaks {
            let from = self.last_acknowledged.max(outbreak.during.start);
            let until = at.min(outbreak.during.end.saturating_add(Fault::AFTERMATH));
            let longest = self.longest.entry(outbreak.fault).or_default();
            *longest = until.saturating_sub(from).max(*longest);
        }
        self.last_acknowledged = at;
    }
}
