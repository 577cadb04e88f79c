//! `cargo xtask outside`: the checker in `testing/outside`, which judges real processes by what
//! their clients see.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, run, target_directory};

/// Runs a network under load and faults, and judges the record against the promises.
pub(crate) fn check(root: &Path, arguments: &[&str]) -> Result<()> {
    script(root, &program(root)?, "testing/outside/run", arguments)
}

/// Runs scripts that each stage one bug.
pub(crate) fn cases(root: &Path, arguments: &[&str]) -> Result<()> {
    cases_of(root, &program(root)?, arguments)
}

/// The same for this `program`.
pub(crate) fn cases_of(root: &Path, program: &Path, arguments: &[&str]) -> Result<()> {
    script(root, program, "testing/outside/run_cases.py", arguments)
}

/// The release program, unless `COPPICE` names another.
fn program(root: &Path) -> Result<PathBuf> {
    if let Some(program) = std::env::var_os("COPPICE") {
        return Ok(std::path::absolute(program)?);
    }
    cargo(root, "build --release --locked")?;
    Ok(target_directory(root).join("release/coppice"))
}

fn script(root: &Path, program: &Path, script: &str, arguments: &[&str]) -> Result<()> {
    let mut python = Command::new("python3");
    python.current_dir(root).env("COPPICE", program).arg(script).args(arguments);
    run(&mut python).with_context(|| format!("`python3 {script}` failed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_altered_coordinator_s_patch_still_fits_the_code() {
        let mut git = Command::new("git");
        git.current_dir(crate::root()).args([
            "apply",
            "--check",
            "testing/outside/cases/rogue.patch",
        ]);
        run(&mut git).unwrap();
    }
}
