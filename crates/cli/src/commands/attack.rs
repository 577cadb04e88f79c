//! `coppice attack`

use clap::builder::{PossibleValuesParser, TypedValueParser};
use coppice_lab::attack::{Attack, compare_all};

use crate::failure::{Exit, Failure, Outcome};
use crate::options::ScenarioOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice attack scenarios/stragglers.toml
  coppice attack scenarios/heavy.toml --only self-rescue,hoarding --seed 7 --json

docs/economics.md describes each attack, and how to read the table.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    options: ScenarioOptions,
    /// Play only these attacks; with no names, only the scenario without an attacker
    #[arg(long, value_name = "ATTACK", num_args = 0.., value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(Attack::NAMES).try_map(|name| name.parse::<Attack>()))]
    only: Option<Vec<Attack>>,
}

pub(crate) fn run(Arguments { options, only }: &Arguments, output: Output) -> Outcome {
    let attacks = only.as_deref().unwrap_or(Attack::ALL);
    let standings = compare_all(attacks, &options.scenario()?, &options.rules());
    output.print(&standings, &standings);
    if standings.kept_promises() {
        return Ok(());
    }
    let message = "a promise was broken; --json has each run's report, with the evidence";
    Err(Failure::new(Exit::Failed, "promise_broken", message))
}
