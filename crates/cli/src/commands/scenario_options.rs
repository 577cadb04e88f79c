//! What `coppice sim` and `coppice drill` have in common.

use std::path::PathBuf;
use std::time::Duration;

use coppice_lab::report::Report;
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_market::{Policy, Rules};

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct ScenarioOptions {
    /// The scenario to play; scenarios/README.md describes the format
    file: PathBuf,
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
        Scenario::load(&self.file, Overrides { seed: self.seed, duration: self.duration })
            .map_err(|error| Failure::bad_input("bad_scenario", error))
    }

    /// The shipped defaults, whatever the scenario.
    pub(crate) fn rules(&self) -> Rules {
        Rules { policy: self.policy, ..Rules::default() }
    }
}

/// Prints the report, and fails if a promise was broken or a limit missed.
pub(crate) fn conclude(report: &Report, output: Output) -> Outcome {
    output.print(report, report);
    if report.passed() {
        return Ok(());
    }
    let (code, message) = if report.violations.is_empty() {
        ("expectation_missed", "the run missed a limit in [expect]; the report says which")
    } else {
        ("promise_broken", "a promise was broken; the report has the evidence")
    };
    Err(Failure::new(Exit::Failed, code, message))
}
