//! Which scenario `sim`, `attack` or `drill` plays, and under which policy.

use std::path::PathBuf;
use std::time::Duration;

use coppice_lab::scenario::{Overrides, Scenario};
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
    pub(crate) fn scenario(&self) -> Outcome<Scenario> {
        self.scenario_with(&[])
    }

    /// A scenario that may use `backends` as well as the stand-in.
    pub(crate) fn scenario_with(&self, backends: &[SystemName]) -> Outcome<Scenario> {
        Scenario::load(&self.file, Overrides { seed: self.seed, duration: self.duration })
            .and_then(|scenario| scenario.require_systems(backends).map(|()| scenario))
            .map_err(|error| Failure::bad_input("bad_scenario", error))
    }

    /// The shipped defaults, whatever the scenario.
    pub(crate) fn rules(&self) -> Rules {
        Rules { policy: self.policy, ..Rules::default() }
    }
}
