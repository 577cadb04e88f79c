//! `coppice drill FILE`

use std::io::Write;

use coppice_lab::drill::{self, Options};

use super::Arguments;
use super::options::progress_printer;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::runtime::{block_on, this_program, unless_stopped};
use crate::streams::Stderr;

pub(super) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let given = arguments.scenario.as_ref().expect("clap asks for a file or a subcommand");
    let (backends, pace) = (arguments.backends.for_the_lab()?, arguments.pace.pace());
    let scenario = given.scenario_to_drill(&backends.names())?;
    let is_real = scenario.require_systems(&[]).is_err();
    if is_real && (pace.speedup != 1 || arguments.reporting.size_fleet) {
        let advice = "real proofs take their own time; leave out --speedup and --size-fleet";
        return Err(Failure::bad_input("bad_scenario", advice));
    }
    let options = Options {
        program: this_program()?,
        rules: given.rules(),
        pace,
        backends,
        provers_per_process: arguments.packing.provers_per_process.get(),
    };
    drill::prepare_process(&scenario).map_err(|error| Failure::bad_input("bad_scenario", error))?;
    block_on(async {
        let outcome = unless_stopped(drill::run(scenario, &options, progress_printer())).await??;
        if let Some(logs) = outcome.logs {
            _ = writeln!(Stderr, "the logs are in {}", logs.display());
        }
        arguments.reporting.conclude(given, &outcome.report, output)
    })
}
