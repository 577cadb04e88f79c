//! The report of a run, computed from what clients sent and got back.
//!
//! `scenarios/README.md` defines its keys. A [`Judge`] takes the history as a stream, and ends by
//! giving the [`Report`], with the history checker's findings in it.

mod batches;
mod costs;
mod course;
mod critical_path;
mod expect;
mod gaps;
mod handover;
mod judge;
mod latency;
mod proofs;
mod provers;
mod quotes;
mod table;
mod text;
mod timing;

use std::collections::BTreeMap;

use coppice_market::Policy;
use serde::Serialize;

pub use batches::Service;
pub use costs::Costs;
pub use course::{Course, Passage};
pub use critical_path::CriticalPath;
pub use expect::Unmet;
pub use gaps::FaultReport;
pub use judge::Judge;
pub use latency::Latency;
pub(crate) use latency::milliseconds;
pub use proofs::ProofCost;
pub use provers::Earnings;
pub use quotes::QuoteAccuracy;
pub(crate) use table::{Table, percent};
pub use timing::{Delay, Phase, Timing, Use};

pub use crate::checker::Violation;
pub use crate::history::story::Run;

/// What came of a run. It serialises as `--json` prints it, and displays as text for people.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The seed that was played.
    pub seed: u64,
    /// How much faster than real time it ran. The report is in scenario time.
    pub speedup: u32,
    /// Whether provers hashed throughout.
    pub burn: bool,
    /// When the market gave a job to more than one prover.
    pub policy: Policy,
    /// How all the rollups together were served.
    #[serde(flatten)]
    pub service: Service,
    /// The share on time for the worst-served rollup, with refusals counted as misses.
    pub on_time_worst: f64,
    /// The 99th percentile of seal-to-final over the critical path.
    pub stretch_p99: f64,
    /// Proving spent on well-behaved leases that did not win, over one attempt at every job.
    pub extra_work: f64,
    /// What a batch and a leaf cost.
    #[serde(flatten)]
    pub costs: Costs,
    /// Jobs leased again after a proof was acknowledged.
    pub redone_jobs: u64,
    /// The most leases that one job certainly had at one moment.
    pub most_live_leases: usize,
    /// From the sending of a merge's second child until its offer reached a prover, in real time.
    pub delivery_to_offer_ms: Latency,
    /// Where the time went.
    pub timing: Timing,
    /// How each rollup was served.
    pub rollups: BTreeMap<String, Service>,
    /// How each group of provers fared.
    pub provers: BTreeMap<String, Earnings>,
    /// What each proof system's final proofs cost to read. A simulation makes none.
    pub final_proofs: BTreeMap<String, ProofCost>,
    /// The faults that struck before the run ended.
    pub faults: Vec<FaultReport>,
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The limits in `[expect]` that were missed.
    pub unmet: Vec<Unmet>,
    /// Whether `[expect]` sets any limit.
    #[serde(skip)]
    has_limits: bool,
    /// How it all unfolded.
    #[serde(skip)]
    pub course: Course,
}

impl Report {
    /// Whether no promise was broken and `[expect]` holds, which is what exit code 0 means.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.unmet.is_empty()
    }

    /// Says, ahead of any other violation, why the run could not finish.
    pub(crate) fn broke_down(&mut self, evidence: String) {
        self.violations.insert(0, Violation { promise: "progress", evidence });
    }
}

#[cfg(test)]
mod tests;
