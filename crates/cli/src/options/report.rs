//! How `coppice sim` and `coppice drill` end: with a report, and an exit status to match.

use std::path::{Path, PathBuf};

use coppice_lab::page;
use coppice_lab::report::Report;
use coppice_lab::sim::sizing::Sizing;
use serde::Serialize;
use serde_json::json;

use super::ScenarioOptions;
use crate::failure::{Exit, Failure, Outcome};
use crate::files;
use crate::output::Output;

#[derive(clap::Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct ReportOptions {
    /// Also write the report as a page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also simulate smaller and larger fleets, to say how many provers the windows need
    #[arg(long)]
    pub(crate) size_fleet: bool,
}

impl ReportOptions {
    pub(crate) fn conclude(
        &self,
        played: &ScenarioOptions,
        report: &Report,
        output: Output,
    ) -> Outcome {
        let mut sizing = None;
        if self.size_fleet {
            let _progress = output.spinner("simulating fleets of other sizes");
            sizing = Some(Sizing::explore(&played.scenario()?, &played.rules()));
        }
        let title = played.file.file_stem().unwrap_or_default().to_string_lossy();
        conclude(&title, report, sizing.as_ref(), self.html.as_deref(), output)
    }
}

#[derive(Serialize)]
struct Findings<'a> {
    #[serde(flatten)]
    report: &'a Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    sizing: Option<&'a Sizing>,
}

/// Prints the report, and fails if a promise was broken or a limit missed.
pub(crate) fn conclude(
    title: &str,
    report: &Report,
    sizing: Option<&Sizing>,
    html: Option<&Path>,
    output: Output,
) -> Outcome {
    let fleets = sizing.map(ToString::to_string).unwrap_or_default();
    output.print(&Findings { report, sizing }, format!("{report}\n{fleets}"));
    if let Some(path) = html {
        let page = page::render(title, report, sizing);
        files::write(path, page)?;
        output.note(&json!({ "html": path }), format!("Wrote {}.", path.display()));
    }
    if report.passed() {
        return Ok(());
    }
    let (code, message) = if report.violations.is_empty() {
        ("expectation_missed", "the run missed a limit in [expect]; the report says which")
    } else {
        ("promise_broken", "a promise was broken; the report has the evidence")
    };
    Err(Failure::new(Exit::Failed, code, message))
}
