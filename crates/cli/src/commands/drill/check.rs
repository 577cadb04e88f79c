//! `coppice drill check`

use std::path::PathBuf;
use std::time::Duration;

use coppice_lab::drill::shares::Histories;

use crate::failure::{Failure, Outcome};
use crate::options::conclude;
use crate::output::Output;

const EXAMPLE: &str = "\
Example:
  coppice drill check *.history --faults faults.txt";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(super) struct Arguments {
    /// The history of every share
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// The faults that you inflicted, a line each: START END KIND NODES, in Unix seconds
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// How far the clocks of two shares may have been apart
    #[arg(long, value_name = "D", default_value = "0s", value_parser = humantime::parse_duration)]
    clock_error: Duration,
    /// Also write the report as a page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

pub(super) fn run(arguments: &Arguments, output: Output) -> Outcome {
    let report = Histories::open(&arguments.histories)
        .and_then(|histories| histories.judge(arguments.faults.as_deref(), arguments.clock_error));
    let report = report.map_err(|error| Failure::bad_input("bad_history", error))?;
    conclude("A drill on several machines", &report, None, arguments.html.as_deref(), output)
}
