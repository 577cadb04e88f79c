//! `coppice sim`

use coppice_lab::sim::simulate;

use super::scenario_options::{ScenarioOptions, conclude};
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice sim scenarios/stragglers.toml
  coppice sim scenarios/stragglers.toml --policy timeout --seed 7 --json
  coppice sim scenarios/stragglers.toml --duration 28h";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    options: ScenarioOptions,
}

pub(crate) fn run(Arguments { options }: &Arguments, output: Output) -> Outcome {
    conclude(&simulate(&options.scenario()?, &options.rules()), output)
}
