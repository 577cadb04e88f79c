//! `coppice drill`

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use coppice_lab::drill::{self, Options, Progress};
use coppice_lab::stage::Pace;

use super::scenario_options::{ScenarioOptions, conclude};
use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{block_on, this_program, unless_stopped};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

const DETAILS: &str = "\
Data and logs go to a directory under TMPDIR, which is kept if the drill does not pass.

Examples:
  coppice drill scenarios/calm.toml --duration 2m
  coppice drill scenarios/storm.toml --speedup 4 --provers-per-process 20 --json";

#[derive(clap::Args)]
#[command(after_help = DETAILS)]
pub(crate) struct Arguments {
    #[command(flatten)]
    scenario: ScenarioOptions,
    /// Divide every duration by this, the market's included but not Raft's
    #[arg(long, value_name = "K", default_value = "1")]
    speedup: NonZeroU32,
    /// Make provers hash for all of their proving time, instead of waiting most of it out
    #[arg(long)]
    burn: bool,
    /// Pack this many provers into each process
    #[arg(long, value_name = "N", default_value = "1")]
    provers_per_process: NonZeroUsize,
}

pub(crate) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let scenario = arguments.scenario.scenario()?;
    let options = Options {
        program: this_program()?,
        rules: arguments.scenario.rules(),
        pace: Pace { speedup: arguments.speedup.get(), burn: arguments.burn },
        provers_per_process: arguments.provers_per_process.get(),
    };
    let mut due = Instant::now();
    let tell = |progress: &Progress| {
        if due <= Instant::now() {
            due = Instant::now() + PROGRESS_INTERVAL;
            eprintln!("{progress}");
        }
    };
    block_on(async {
        let outcome = unless_stopped(drill::run(scenario, &options, tell)).await??;
        if let Some(logs) = outcome.logs {
            eprintln!("the logs are in {}", logs.display());
        }
        conclude(&outcome.report, output)
    })
}
