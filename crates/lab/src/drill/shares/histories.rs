//! The joint check.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::{Itertools, process_results};

use super::declared;
use super::file::Reader;
use crate::history::{Fact, Observation, Step};
use crate::report::{Judge, Report, Unmet};

/// The histories of all the shares of one run.
pub struct Histories(Vec<Reader>);

impl Histories {
    /// Opens the files, which may come in any order.
    pub fn open(paths: &[PathBuf]) -> Result<Self> {
        let open = |path: &PathBuf| {
            Reader::open(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let mut readers: Vec<_> = paths.iter().map(open).try_collect()?;
        readers.sort_by_key(|reader| reader.heading.number);
        let headings = || readers.iter().map(|reader| &reader.heading);
        ensure!(headings().map(|it| &it.run).all_equal(), "the histories are of different runs");
        let shares = headings().next().context("there is no history")?.shares;
        ensure!(
            headings().map(|heading| heading.number).eq(0..shares),
            "the run had {shares} shares; give the history of each, once"
        );
        Ok(Self(readers))
    }

    /// Every observation, in order of time.
    pub fn merged(self) -> impl Iterator<Item = Result<Observation>> {
        let time = |read: &Result<Observation>| read.as_ref().ok().map(|it| it.at);
        self.0.into_iter().kmerge_by(move |first, second| time(first) < time(second))
    }

    /// Judges the run, given the file of the `faults` that were inflicted on it, and how far apart
    /// the shares' clocks may have been.
    pub fn judge(self, faults: Option<&Path>, clock_error: Duration) -> Result<Report> {
        let mut run = self.0[0].heading.run.clone();
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let faults = declared::parse(&faults.map(read).transpose()?.unwrap_or_default(), &run)?;
        let declared = declared::observations(&faults, run.scenario.coordinators);
        let (limit, got) = (run.scenario.faults.len() as f64, faults.len() as f64);
        run.scenario.faults = faults;

        let breakdowns = self.breakdowns();
        let clock_error = clock_error * run.timeline.speedup;
        let mut judge = Judge::new(run);
        process_results(self.merged(), |seen| {
            for observation in seen.merge_by(declared, |first, second| first.at <= second.at) {
                judge.observe(backdated(observation, clock_error));
            }
        })?;

        let mut report = judge.finish();
        breakdowns.into_iter().rev().for_each(|breakdown| report.broke_down(breakdown));
        // A scenario has not been passed by one who left out its faults.
        report.unmet.extend((got < limit).then_some(Unmet { key: "faults", limit, got }));
        Ok(report)
    }

    fn breakdowns(&self) -> Vec<String> {
        let told = |reader: &Reader| {
            Some(format!("share {}: {}", reader.heading.number, reader.breakdown.as_ref()?))
        };
        self.0.iter().filter_map(told).collect()
    }
}

/// Provers' requests are the only ones that are compared with answers on another machine. Stamping
/// them earlier by the clocks' error keeps every "answered before it was sent" true.
fn backdated(mut observation: Observation, clock_error: Duration) -> Observation {
    if let Fact::Lease {
        step: Step::Claiming | Step::Delivering { .. } | Step::DeliveringAhead { .. },
        ..
    } = observation.fact
    {
        observation.at = observation.at.saturating_sub(clock_error);
    }
    observation
}
