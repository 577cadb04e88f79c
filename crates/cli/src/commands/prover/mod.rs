//! `coppice prover`

mod awaited;
mod drain;
mod gpus;
mod init;
mod run;
mod settings;
mod speed;
mod status;
mod takings;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice prover init && coppice prover run
  coppice prover status";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Go from nothing to staked and calibrated, and write a config file
    Init(init::Arguments),
    /// Take jobs and earn rewards, until stopped
    Run(run::Arguments),
    /// Show what a prover has earned and lost, and whether it is getting work
    Status(status::Arguments),
    /// Have one machine finish its jobs and stop, from anywhere
    Drain(drain::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Init(arguments) => init::run(arguments, output).await,
            Self::Run(arguments) => run::run(arguments, output).await,
            Self::Drain(arguments) => drain::run(arguments, output).await,
            Self::Status(arguments) => status::run(arguments, output).await,
        }
    }
}
