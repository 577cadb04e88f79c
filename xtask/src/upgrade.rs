//! `cargo xtask upgrade`: builds every release, and gives the programs to `testing/upgrade`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::install::place;
use crate::releases::{Profile, Release, homes};
use crate::{cargo, run, target_directory};

const HARNESS: &str = "coppice-upgrade";

/// Builds the earlier releases ahead of time, so that [`check`] finds them built, and tests their migrations.
pub(crate) fn prebuild(root: &Path) -> Result<()> {
    Release::all(root)?.iter().try_for_each(|release| {
        release.build(root, Profile::Test)?;
        release.test_migration(root)
    })
}

pub(crate) fn check(root: &Path, arguments: &[&str]) -> Result<()> {
    let (profile, harness) = match arguments.contains(&"--benchmark") {
        true => (Profile::Release, format!("--package {HARNESS}")),
        false => (Profile::Test, format!("--bin {HARNESS}")),
    };
    let built = target_directory(root).join(profile.folder());
    let programs = homes(root).join(profile.folder());
    cargo(root, &format!("{} {harness}", profile.build()))?;
    place(&built.join("coppice"), &programs, "coppice")?;
    for release in Release::all(root)? {
        let program = release.build(root, profile)?;
        match release.hands_over {
            true => place(&program, &programs, &release.program_name())?,
            false => place(&program, &programs.join(&release.version), "coppice")?,
        }
    }

    let mut command = Command::new(built.join(HARNESS));
    command.arg("--programs").arg(programs).arg("--sources").arg(homes(root));
    run(command.args(arguments)).context("an upgrade failed")
}
