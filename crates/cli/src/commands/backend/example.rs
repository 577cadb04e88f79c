//! `coppice backend example`

use std::path::PathBuf;

use anyhow::Context;
use coppice_lab::conformance::{Example, ExampleVm};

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
    /// Be `example-vm` instead: a mock zkVM, with programs, budgets and witnesses
    #[arg(long, conflicts_with = "flaw_file")]
    vm: bool,
}

pub(crate) fn run(Arguments { flaw_file, vm }: Arguments) -> Outcome {
    let (version, example) = (env!("CARGO_PKG_VERSION"), Example::new(flaw_file));
    let served = match vm {
        true => coppice_backend::serve(version, |_| ExampleVm),
        false => coppice_backend::serve(version, |_| example),
    };
    Ok(served.context("the protocol broke down")?)
}
