//! `coppice drill`

mod check;
mod history;
mod local;
mod options;
mod prepare;
mod share;

use self::options::{PaceOptions, PackingOptions};
use crate::failure::Outcome;
use crate::options::{BackendOptions, ReportOptions, ScenarioOptions};
use crate::output::Output;

const DETAILS: &str = "\
Data and logs go to a directory under TMPDIR, which is kept if the drill does not pass.
The subcommands spread a drill over several machines: see docs/testing.md.

Examples:
  coppice drill scenarios/calm.toml --duration 2m
  coppice drill scenarios/storm.toml --speedup 4 --provers-per-process 20 --json";

#[derive(clap::Args)]
#[command(after_help = DETAILS, args_conflicts_with_subcommands = true)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    scenario: Option<ScenarioOptions>,
    #[command(flatten)]
    pace: PaceOptions,
    #[command(flatten)]
    packing: PackingOptions,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    reporting: ReportOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the genesis, keys and configs for a drill on several machines
    Prepare(prepare::Arguments),
    /// Play one share of a prepared drill, against its running cluster
    Share(share::Arguments),
    /// Judge the histories of all the shares together
    Check(check::Arguments),
    /// Print the shares' histories, merged, one JSON object a line
    History(history::Arguments),
}

pub(crate) fn run(arguments: &Arguments, output: Output) -> Outcome {
    match &arguments.command {
        Some(Command::Prepare(arguments)) => prepare::run(arguments, output),
        Some(Command::Share(arguments)) => share::run(arguments, output),
        Some(Command::Check(arguments)) => check::run(arguments, output),
        Some(Command::History(arguments)) => history::run(arguments),
        None => local::run(arguments, output),
    }
}
