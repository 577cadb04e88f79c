//! Results on stdout: text for people, or JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};

use clap::builder::FalseyValueParser;
use serde::Serialize;
use serde_json::json;

use crate::failure::{Exit, Failure};

/// The form in which the user asked for results.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print results, errors and logs as JSON, one object a line
    #[arg(long, global = true, env = "COPPICE_JSON", value_parser = FalseyValueParser::new())]
    pub json: bool,
}

impl Output {
    /// Prints one result: `data` for a script, or `text` for a person.
    pub fn print(self, data: &impl Serialize, text: impl Display) {
        write_line(self.render(data, text).trim_end());
    }

    /// Tells of progress, on stderr.
    pub fn note(self, data: &impl Serialize, text: impl Display) {
        eprintln!("{}", self.render(data, text));
    }

    fn render(self, data: &impl Serialize, text: impl Display) -> String {
        if self.json {
            serde_json::to_string(data).expect("results are plain data")
        } else {
            text.to_string()
        }
    }

    /// Errors go to stderr in either form, so that stdout holds nothing but results.
    pub(crate) fn fail(self, failure: &Failure) {
        let text = format!("error[{}]: {}", failure.code, failure.message);
        self.note(&json!({ "error": failure }), text);
    }
}

/// Unlike `println!`, ends quietly when the reader has left, as in `coppice ledger list | head`.
fn write_line(line: &str) {
    match writeln!(io::stdout(), "{line}") {
        Ok(()) => {}
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
        Err(error) => {
            eprintln!("error[cannot_write]: cannot write the result: {error}");
            std::process::exit(Exit::Failed as i32);
        }
    }
}
