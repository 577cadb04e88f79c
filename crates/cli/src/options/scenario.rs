//! Which scenario `sim`, `attack` or `drill` plays, and under which policy.

use std::path::PathBuf;
use std::time::Duration;

use coppice_lab::scenario::{Overrides, Scenario, ScenarioError};
use coppice_market::{Policy, Rules};
use coppice_proof::SystemName;

use crate::failure::{Failure, Outcome};

#[derive(clap::Args)]
pub(crate) struct ScenarioOptions {
    /// The scenario to play; scenarios/README.md describes the format
    pub(crate) file: PathBuf,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replace how long rollups seal, such as 90s or 28h
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// When the market gives a job to more than one prover: race, timeout or duplicate
    #[arg(long, default_value_t)]
    policy: Policy,
}

impl ScenarioOptions {
    /// A scenario for the simulator.
    pub(crate) fn scenario(&self) -> Outcome<Scenario> {
        self.load(|scenario| scenario.require_systems(&[]))
    }

    /// A scenario for real processes, which may use `backends` as well as the stand-in.
    pub(crate) fn scenario_to_drill(&self, backends: &[SystemName]) -> Outcome<Scenario> {
        self.load(|scenario| {
            scenario.require_systems(backends)?;
            scenario.require_no_programs()?;
            scenario.require_real_sizes()
        })
    }

    fn load(&self, check: impl Fn(&Scenario) -> Result<(), ScenarioError>) -> Outcome<Scenario> {
        Scenario::load(&self.file, Overrides { seed: self.seed, duration: self.duration })
            .and_then(|scenario| check(&scenario).map(|()| scenario))
            .map_err(|error| Failure::bad_input("bad_scenario", error))
    }

    /// The shipped defaults. The lab raises only the size limits that a scenario would exceed.
    pub(crate) fn rules(&self) -> Rules {
        Rules { policy: self.policy, ..Rules::default() }
    }
}
