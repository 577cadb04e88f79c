//! `coppice drill FILE`

use coppice_lab::drill::{self, Options};

use super::Arguments;
use super::options::progress_printer;
use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{block_on, this_program, unless_stopped};

pub(super) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let given = arguments.scenario.as_ref().expect("clap asks for a file or a subcommand");
    let scenario = given.scenario()?;
    let options = Options {
        program: this_program()?,
        rules: given.rules(),
        pace: arguments.pace.pace(),
        provers_per_process: arguments.packing.provers_per_process.get(),
    };
    block_on(async {
        let outcome = unless_stopped(drill::run(scenario, &options, progress_printer())).await??;
        if let Some(logs) = outcome.logs {
            eprintln!("the logs are in {}", logs.display());
        }
        arguments.reporting.conclude(given, &outcome.report, output)
    })
}
