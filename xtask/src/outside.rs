//! `cargo xtask outside`: the checker in `testing/outside`, which judges real processes by what
//! their clients see.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{cargo, run, target_directory};

/// Runs a network under load and faults, and judges the record against the promises.
pub(crate) fn check(root: &Path, arguments: &[&str]) -> Result<()> {
    script(root, "testing/outside/run", arguments)
}

/// Runs scripts that each stage one bug.
pub(crate) fn cases(root: &Path, arguments: &[&str]) -> Result<()> {
    script(root, "testing/outside/run_cases.py", arguments)
}

/// The script tests the release program, unless `COPPICE` names another.
fn script(root: &Path, script: &str, arguments: &[&str]) -> Result<()> {
    let program = match std::env::var_os("COPPICE") {
        Some(program) => std::path::absolute(program)?,
        None => {
            cargo(root, "build --release --locked")?;
            target_directory(root).join("release/coppice")
        }
    };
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
