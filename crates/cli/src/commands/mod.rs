//! A file for each command. Each has an `Arguments` type and a `run` function.

mod completions;
mod scenario_options;
mod sim;

use clap::Subcommand;
use tracing::Level;

use crate::failure::Outcome;
use crate::output::Output;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Play a scenario in virtual time, over the real market
    Sim(sim::Arguments),
    /// Print a completion script for your shell
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Outcome {
        match self {
            Self::Sim(arguments) => sim::run(&arguments, output),
            Self::Completions(arguments) => completions::run(&arguments, output),
        }
    }

    /// Daemons tell what they do; other commands speak only of trouble.
    pub(crate) fn log_level(&self) -> Level {
        Level::WARN
    }
}
