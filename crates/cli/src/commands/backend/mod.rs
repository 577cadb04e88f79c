//! `coppice backend`

mod example;
mod test;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
A backend is a program that makes and checks one proof system's proofs. docs/backends.md walks
through writing one.

Examples:
  coppice backend test ./my-backend --threads 4
  coppice backend test coppice backend example";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Try a backend with honest work, malformed input and every forgery that the lab knows
    Test(test::Arguments),
    /// Be a backend: the stand-in, under the name `example`
    Example(example::Arguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Outcome {
        match self {
            Self::Test(arguments) => test::run(arguments, output),
            Self::Example(arguments) => example::run(arguments),
        }
    }
}
