//! Results on stdout: text for people, or JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::Duration;

use clap::builder::FalseyValueParser;
use clap::{Args, FromArgMatches};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use serde_json::json;

use crate::failure::{Exit, Failure};
use crate::shell;
use crate::streams::{self, Stderr};

/// The form in which the user asked for results.
#[derive(Clone, Copy, Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct Output {
    /// Print results, errors and logs as JSON, one object a line
    #[arg(long, global = true, env = "COPPICE_JSON", value_parser = FalseyValueParser::new())]
    pub(crate) json: bool,
    /// Whether the command has changed something, which its exit status must then say.
    #[arg(skip)]
    has_applied: bool,
}

impl Output {
    /// Reads `--json` and its variable alone, from a command line that does not parse as a whole.
    pub(crate) fn despite_bad_arguments() -> Self {
        let flag = std::env::args_os().find(|argument| argument == "--json");
        let command = Self::augment_args(clap::Command::new("coppice").no_binary_name(true));
        Self::from_arg_matches(&command.get_matches_from(flag)).expect("one flag always parses")
    }

    /// For a command whose request has applied. It succeeds even if it cannot say so, or a script
    /// would run it again.
    pub(crate) fn once_applied(self) -> Self {
        Self { has_applied: true, ..self }
    }

    /// Prints one result: `data` for a script, or `text` for a person.
    pub(crate) fn print(self, data: &impl Serialize, text: impl Display) {
        _ = self.print_item(data, text);
    }

    /// Prints one result of a stream that has no end, and says to stop once nobody reads it.
    pub(crate) fn print_item(self, data: &impl Serialize, text: impl Display) -> ControlFlow<()> {
        let Err(error) = writeln!(io::stdout(), "{}", self.render(data, text).trim_end()) else {
            return ControlFlow::Continue(());
        };
        // A reader that has left, as in `coppice audit | head -1`, is no failure, and no success
        // either: the command goes on to its own exit status.
        if error.kind() != io::ErrorKind::BrokenPipe {
            let message = format!("cannot write the result: {error}");
            self.fail(&Failure::new(Exit::Failed, "cannot_write", message));
            if !self.has_applied {
                drop(crate::Cleanup);
                std::process::exit(Exit::Failed as i32);
            }
        }
        ControlFlow::Break(())
    }

    /// Prints one event of a long-running command. The command goes on even if nobody can read it.
    pub(crate) fn print_event(self, data: &impl Serialize, text: impl Display) {
        streams::queue_for_stdout(self.render(data, text).trim_end());
    }

    /// Tells of progress, on stderr.
    pub(crate) fn note(self, data: &impl Serialize, text: impl Display) {
        // A closed stderr is no reason to abandon the work that it tells of.
        let _ = writeln!(Stderr, "{}", self.render(data, text));
    }

    /// Tells a person, on stderr, which of our commands comes next.
    pub(crate) fn hint(self, arguments: impl Display) {
        if !self.json {
            self.note(&(), format!("Next: {} {arguments}", shell::program()));
        }
    }

    /// Shows a person at a terminal that work goes on, until it is dropped.
    pub(crate) fn spinner(self, doing: &'static str) -> ProgressBar {
        if self.json {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template("{spinner} {msg}, {elapsed}");
        let spinner = ProgressBar::new_spinner().with_style(style.expect("the template is valid"));
        spinner.enable_steady_tick(Duration::from_millis(100));
        spinner.with_message(doing).with_finish(ProgressFinish::AndClear)
    }

    fn render(self, data: &impl Serialize, text: impl Display) -> String {
        if self.json {
            serde_json::to_string(data).expect("results are plain data")
        } else {
            text.to_string()
        }
    }

    /// Errors go to stderr in either form, so that stdout holds nothing but results.
    pub(crate) fn fail(self, failure: &Failure) -> ExitCode {
        let text = format!("error[{}]: {}", failure.code, failure.message);
        self.note(&json!({ "error": failure }), text);
        ExitCode::from(failure.exit as u8)
    }
}
