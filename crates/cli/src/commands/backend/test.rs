//! `coppice backend test`

use std::path::PathBuf;
use std::time::Duration;

use coppice_backend::{Deadlines, Program};
use coppice_lab::conformance::{self, Finding, Options};
use coppice_proof::{Digest, Sample, Settings, State, Transactions};
use serde_json::json;

use crate::failure::{Exit, Failure, Outcome};
use crate::files;
use crate::options::{Format, parse_settings};
use crate::output::Output;

const EXAMPLES: &str = "\
It proves a batch of four leaves, and attacks the proofs. That takes some twenty jobs' time. Passing
does not show that a circuit is sound. Flags for this command go before the program.
A backend that has a sample batch of its own, as a zkVM does, is tested with that batch.

Examples:
  coppice backend test ./my-backend --threads 4
  coppice backend test --only cancelled ./my-backend
  coppice backend test --transactions signed.txt --format hex --start 0x5e1f.. ./my-backend";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// At least four transactions that the backend can prove [default: some lines of text]
    #[arg(long, value_name = "FILE")]
    transactions: Option<PathBuf>,
    /// How that file sets its transactions apart
    #[arg(long, env = "COPPICE_FORMAT", default_value_t)]
    format: Format,
    /// The state before them [default: zero]
    #[arg(long, value_name = "STATE")]
    start: Option<State>,
    /// The backend's own settings, in hexadecimal [default: none]
    #[arg(long, value_name = "HEX", value_parser = parse_settings)]
    settings: Option<Settings>,
    /// Run only the tests whose names contain this text
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// How long a check may take [default: as on a network, 10s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    check_within: Option<Duration>,
    /// How long a cancelled job may go on, if starting takes less [default: as on a network, 5s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    cancel_within: Option<Duration>,
    /// The backend
    program: PathBuf,
    /// Its arguments
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let (mut tests, mut failures) = (0, 0);
    conformance::run(options(arguments)?, |finding| {
        (tests, failures) = (tests + 1, failures + usize::from(finding.failure.is_some()));
        output.print(&finding, describe(&finding));
    });
    if failures > 0 {
        let message = format!("{failures} of {tests} tests failed; see docs/backends.md");
        return Err(Failure::new(Exit::Failed, "does_not_conform", message));
    }
    output.print(&json!({ "passed": tests }), format!("All {tests} tests passed."));
    Ok(())
}

fn options(arguments: Arguments) -> Outcome<Options> {
    let transactions = match &arguments.transactions {
        Some(path) => arguments.format.parse(&files::read(path)?)?,
        None => Transactions::new((1..=18).map(|number| format!("transaction {number}")))
            .expect("they are few and short"),
    };
    if transactions.count() < 4 {
        return Err(Failure::bad_input("bad_transactions", "give at least four transactions"));
    }
    let only = arguments.only.unwrap_or_default();
    if !conformance::test_names().any(|name| name.contains(&only)) {
        let names = Vec::from_iter(conformance::test_names()).join("\n  ");
        return Err(Failure::bad_input("usage", format!("--only matches none of:\n  {names}")));
    }
    let start = arguments.start.unwrap_or(State(Digest::ZERO));
    let usual = Deadlines::default();
    let deadlines = Deadlines {
        check: arguments.check_within.unwrap_or(usual.check),
        cancel: arguments.cancel_within.unwrap_or(usual.cancel),
        ..usual
    };
    Ok(Options {
        program: Program::new(arguments.program, arguments.arguments),
        fallback: Sample {
            start,
            ..Sample::plain(arguments.settings.unwrap_or_default(), transactions)
        },
        only,
        deadlines,
    })
}

fn describe(Finding { test, failure, took }: &Finding) -> String {
    match failure {
        None => format!("ok      {test} ({took:.1?})"),
        Some(failure) => format!("FAILED  {test}: {failure}"),
    }
}
