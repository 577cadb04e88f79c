//! Runs `coppice sim` as a program, and reads its report.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::scenario::{Scenario, Seconds};

#[derive(Deserialize)]
pub(crate) struct Report {
    #[serde(flatten)]
    pub(crate) all: Service,
    pub(crate) on_time_worst: f64,
    pub(crate) extra_work: f64,
    pub(crate) rollups: BTreeMap<String, Service>,
    pub(crate) violations: Vec<serde_json::Value>,
}

#[derive(Deserialize)]
pub(crate) struct Service {
    pub(crate) late: u32,
    pub(crate) refused: u32,
    /// No scenario of the survey has a batch that cannot be proved.
    pub(crate) abandoned: u32,
    seal_to_final_s: Percentiles,
}

#[derive(Deserialize)]
struct Percentiles {
    p99: Seconds,
}

impl Service {
    pub(crate) fn misses(&self) -> u32 {
        self.late + self.refused + self.abandoned
    }

    pub(crate) fn p99(&self) -> Seconds {
        self.seal_to_final_s.p99
    }
}

pub(crate) fn simulate(binary: &Path, scenario: &Scenario) -> Result<Report> {
    let mut file = tempfile::Builder::new().suffix(".toml").tempfile()?;
    file.write_all(scenario.file().as_bytes())?;
    let output = Command::new(binary).arg("sim").arg(file.path()).arg("--json").output();
    let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
    // A run that breaks a promise exits with 1, and still prints its report.
    serde_json::from_slice(&output.stdout).with_context(|| {
        let complaint = String::from_utf8_lossy(&output.stderr);
        format!("no report ({}): {}", output.status, complaint.trim())
    })
}
