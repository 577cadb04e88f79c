//! `coppice backend example`

use std::path::PathBuf;

use anyhow::Context;
use coppice_lab::conformance::Example;

use crate::failure::Outcome;

const EXAMPLES: &str = "\
It speaks the protocol on its standard input and output, so it is for other commands to run.

Examples:
  coppice genesis new --backend 'example=coppice backend example' ...
  echo hangs-checking > flaw && coppice backend test coppice backend example --flaw-file flaw";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Misbehave as this file says at the moment, if it exists. docs/backends.md lists the flaws
    #[arg(long, value_name = "FILE")]
    flaw_file: Option<PathBuf>,
}

pub(crate) fn run(Arguments { flaw_file }: Arguments) -> Outcome {
    let served = coppice_backend::serve(env!("CARGO_PKG_VERSION"), |_| Example::new(flaw_file));
    Ok(served.context("the protocol broke down")?)
}
