//! `coppice drill history`

use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use coppice_lab::drill::shares::Histories;

use crate::failure::{Failure, Outcome};

const EXAMPLE: &str = "\
Example:
  coppice drill history *.history | grep Submitted";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(super) struct Arguments {
    /// The history of every share
    #[arg(required = true)]
    histories: Vec<PathBuf>,
}

pub(super) fn run(arguments: &Arguments) -> Outcome {
    let bad = |error| Failure::bad_input("bad_history", error);
    let mut out = BufWriter::new(stdout().lock());
    for observation in Histories::open(&arguments.histories).map_err(bad)?.merged() {
        let line = serde_json::to_string(&observation.map_err(bad)?).expect("it is plain data");
        // A reader such as `head` may stop whenever it has seen enough.
        if writeln!(out, "{line}").is_err() {
            break;
        }
    }
    Ok(())
}
