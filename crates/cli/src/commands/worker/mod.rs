//! `coppice worker`

mod init;
mod revoke;
mod run;

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{block_on, block_on_threads};

const EXAMPLES: &str = "\
Examples:
  coppice worker init oak --host oak.example.org --config north/node.toml
  coppice worker run --config oak/worker.toml";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Make the folder of a new worker, on its coordinator's machine
    Init(init::Arguments),
    /// Run a worker. SIGTERM or Ctrl-C drains it
    Run(run::Arguments),
    /// Refuse a worker's credential for good, on its coordinator's machine
    Revoke(revoke::Arguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Outcome {
        match self {
            Self::Init(arguments) => init::run(arguments, output),
            Self::Run(arguments) => block_on_threads(run::THREADS, run::run(arguments)),
            Self::Revoke(arguments) => block_on(revoke::run(arguments, output)),
        }
    }
}
