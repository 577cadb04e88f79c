//! The scenario file: what rollups send, what provers do, and what breaks.
//!
//! `scenarios/README.md` defines every key. All durations here are in scenario time, which a
//! drill's `--speedup` divides only when it acts on them.

pub(crate) mod cut;
mod fault;
mod groups;
mod network;
mod pushes;
mod room;
mod validate;

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use fault::{Fault, FaultKind, Offset, Role, Target};
pub use groups::{Leaves, ProverGroup, RollupGroup};
pub use network::{Network, Route, Site, Tcp};
pub use pushes::PushCosts;

/// Why a scenario cannot be run. A command that meets one exits with code 2.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file could not be read.
    #[error("cannot read the scenario {}: {reason}", path.display())]
    Unreadable {
        /// Where it was looked for.
        path: PathBuf,
        /// What the operating system said.
        reason: std::io::Error,
    },
    /// The file is not TOML, or has a key that is unknown, missing or of the wrong type.
    #[error("bad scenario (scenarios/README.md lists the keys): {0}")]
    Malformed(String),
    /// A key has a value that cannot work.
    #[error("bad scenario: `{key}` {requirement}")]
    Invalid {
        /// The key with its table, such as `provers[1].speed`.
        key: String,
        /// What the value must be instead.
        requirement: String,
    },
}

/// What the command line may change about a scenario.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// Replaces `seed`.
    pub seed: Option<u64>,
    /// Replaces `duration`.
    pub duration: Option<Duration>,
}

/// The world outside the network, for one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Seeds every draw, the transactions included.
    #[serde(default = "one")]
    pub seed: u64,
    /// How long rollups seal. The run then drains until every accepted batch is final or abandoned.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// How many coordinators there are.
    #[serde(default = "five")]
    pub coordinators: usize,
    /// How many worker processes each coordinator has, beside its built-in worker.
    #[serde(default)]
    pub workers: u32,
    /// Replaces the rule of that name.
    #[serde(default, with = "humantime_serde")]
    pub make_good: Option<Duration>,
    /// What proving costs.
    pub work: ProvingCosts,
    /// What lies between any two processes.
    #[serde(default)]
    pub network: Network,
    /// What blobs wait for between workers, in the simulator. Without it they wait for nothing.
    #[serde(default)]
    pub pushes: Option<PushCosts>,
    /// Groups of like rollups.
    pub rollups: Vec<RollupGroup>,
    /// Groups of like provers.
    pub provers: Vec<ProverGroup>,
    /// What breaks, and when.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// The limits that the report must meet.
    #[serde(default)]
    pub expect: Expect,
}

/// The `[work]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvingCosts {
    /// A leaf's mean proving time at speed 1.
    #[serde(with = "humantime_serde")]
    pub leaf: Duration,
    /// A merge's mean proving time at speed 1.
    #[serde(with = "humantime_serde")]
    pub merge: Duration,
    /// The standard deviation of one attempt's time, over its mean.
    #[serde(default)]
    pub spread: f64,
    /// The standard deviation of the work in a batch's leaves, over its mean.
    #[serde(default)]
    pub leaf_spread: f64,
    /// Each proof is padded to this size.
    #[serde(default)]
    pub proof_bytes: u32,
    /// Each check is padded to this much CPU time.
    #[serde(default, with = "humantime_serde")]
    pub check: Duration,
    /// Each leaf has a witness of this size.
    #[serde(default)]
    pub witness_bytes: u32,
}

impl ProvingCosts {
    /// How long a prover takes to check its own proof and, for a merge, both children. These checks
    /// are part of the proving time, so no job at this `level` takes less.
    pub(crate) fn own_checks(&self, level: u8) -> Duration {
        self.check * if level == 0 { 1 } else { 3 }
    }
}

/// The `[expect]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// The least share of batches on time.
    pub on_time: Option<f64>,
    /// The least share on time for the worst-served rollup, with refusals counted as misses.
    pub on_time_worst: Option<f64>,
    /// The most refusals.
    pub refused: Option<u64>,
    /// The greatest 99th percentile of stretch.
    pub stretch_p99: Option<f64>,
    /// The most extra work.
    pub extra_work: Option<f64>,
    /// The fewest late batches.
    pub late_at_least: Option<u64>,
    /// The fewest refusals.
    pub refused_at_least: Option<u64>,
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path, overrides: Overrides) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path)
            .map_err(|reason| ScenarioError::Unreadable { path: path.to_owned(), reason })?;
        Self::parse(&text, overrides)
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str, overrides: Overrides) -> Result<Self, ScenarioError> {
        let mut scenario: Self =
            toml::from_str(text).map_err(|error| ScenarioError::Malformed(error.to_string()))?;
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        scenario.duration = overrides.duration.unwrap_or(scenario.duration);
        scenario.validate()?;
        Ok(scenario)
    }

    /// Whether some batch may have a leaf that nobody can prove.
    pub(crate) fn has_poison(&self) -> bool {
        self.rollups.iter().any(|group| group.poison > 0.0)
    }

    /// The last moment at which the scenario itself gives the network something it lacked: a
    /// prover joins, or a fault ends.
    pub fn last_relief(&self) -> Duration {
        let joins = self.provers.iter().map(|group| group.join);
        joins.chain(self.faults.iter().map(Fault::end)).fold(self.duration, Duration::max)
    }

    /// How long after [`Self::last_relief`] a draining run waits without one job being won before
    /// it gives up. Some scenarios leave nobody who could finish, and must still end.
    pub fn patience(&self) -> Duration {
        let heaviest = self.rollups.iter().map(|group| group.weight).fold(0.0, f64::max);
        let slowest = self.provers.iter().map(|group| group.speed[0]).fold(1.0, f64::min);
        // With the factor of 40 below, this is over 5 standard deviations up the lognormal's tail.
        let long_leaf = self.work.leaf.mul_f64((1.0 + self.work.leaf_spread).powi(2));
        let longest_job = long_leaf.max(self.work.merge).mul_f64(heaviest / slowest);
        let absences = self.provers.iter().map(|group| group.downtime).max().unwrap_or_default();
        Duration::from_mins(10) + 40 * longest_job + 10 * absences
    }
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

fn five() -> usize {
    5
}

#[cfg(test)]
pub(crate) mod tests;
