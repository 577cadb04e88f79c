//! The `coppice` command line: it parses arguments, calls the other crates and prints the result.
//!
//! Every command keeps three conventions. Results go to stdout, as text or with `--json` as one
//! object a line. Logs and progress go to stderr. A [`failure::Failure`] has a stable code, says
//! what to do next, and picks the [`failure::Exit`] status.

mod account;
mod commands;
mod failure;
mod files;
#[cfg(target_os = "linux")]
mod first_process;
mod gauges;
mod logging;
mod metrics;
mod options;
mod output;
mod payout;
mod runtime;
mod shell;
mod streams;
mod table;
mod time;

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser};

use crate::commands::Command;
use crate::failure::Failure;
use crate::output::Output;

/// With glibc's allocator, a busy coordinator holds nearly three times the memory that it uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The release and its commit, from `build.rs`.
const VERSION: &str = env!("COPPICE_VERSION");

const AFTER_HELP: &str = "\
To try it, run `coppice dev` in one terminal. It prints what to type in another.

Exit status:
  0  done
  1  failed: a proof is invalid, a promise was broken, or this machine had an error
  2  a bad argument, file or password
  3  refused by the network; nothing changed
  4  the batch is final, but was late
  5  no final answer; a request may still take effect, so repeat it as the message says
  6  the batch was abandoned by its operator";

/// An open proving network for rollups: staked provers, leased jobs, one proof for each batch.
#[derive(Parser)]
#[command(name = "coppice", version = VERSION, max_term_width = 100, after_help = AFTER_HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

fn main() -> ExitCode {
    #[cfg(target_os = "linux")]
    if let Some(status) = first_process::delegate() {
        return status;
    }
    coppice_telemetry::set_version(VERSION);
    let Cli { command, output } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return reject(error),
    };
    // A backend is at most the lab's grandchild, and ends when its input does.
    if !matches!(command, Command::Backend(_)) {
        coppice_lab::live::process::die_with_parent();
    }
    if command.is_long_running() {
        streams::never_block();
    }
    logging::start(command.log_level(), output);
    let _cleanup = Cleanup;
    command.run(output).map_or_else(|failure| output.fail(&failure), |()| ExitCode::SUCCESS)
}

/// What must happen before the process exits, after a panic too. An exit waits for no other thread.
struct Cleanup;

impl Drop for Cleanup {
    fn drop(&mut self) {
        coppice_backend::kill_all();
        streams::drain();
    }
}

/// People get clap's own help and errors, and scripts get an error like any other.
fn reject(mut error: clap::Error) -> ExitCode {
    suggest_the_whole_command(&mut error);
    let output = Output::despite_bad_arguments();
    if !(output.json && error.use_stderr()) {
        error.exit();
    }
    output.fail(&Failure::bad_input("usage", error.render()))
}

/// For `coppice submit`, clap would suggest `audit`, by its spelling.
fn suggest_the_whole_command(error: &mut clap::Error) {
    let Some(ContextValue::String(word)) = error.get(ContextKind::InvalidSubcommand) else {
        return;
    };
    if std::env::args_os().nth(1).is_none_or(|first| first != word.as_str()) {
        return;
    }
    let cli = Cli::command();
    let groups = cli.get_subcommands().filter(|group| group.find_subcommand(word).is_some());
    let commands: Vec<_> = groups.map(|group| format!("{} {word}", group.get_name())).collect();
    if !commands.is_empty() {
        error.insert(ContextKind::SuggestedSubcommand, ContextValue::Strings(commands));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_examples(command: &clap::Command) {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        assert!(help.contains("coppice "), "`{}` shows no example", command.get_name());
        command.get_subcommands().filter(|it| !it.is_hide_set()).for_each(assert_examples);
    }

    #[test]
    fn every_command_shows_an_example() {
        assert_examples(&Cli::command());
    }
}
