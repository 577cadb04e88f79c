//! `coppice sim`

use coppice_lab::sim::simulate;

use super::report_options::ReportOptions;
use super::scenario_options::ScenarioOptions;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice sim scenarios/stragglers.toml
  coppice sim scenarios/stragglers.toml --policy timeout --seed 7 --json
  coppice sim scenarios/stragglers.toml --duration 28h
  coppice sim scenarios/stragglers.toml --size-fleet --html report.html";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    options: ScenarioOptions,
    #[command(flatten)]
    reporting: ReportOptions,
}

pub(crate) fn run(Arguments { options, reporting }: &Arguments, output: Output) -> Outcome {
    let (scenario, progress) = (options.scenario()?, output.spinner("simulating"));
    let report = simulate(&scenario, &options.rules());
    drop(progress);
    reporting.conclude(options, &report, output)
}
