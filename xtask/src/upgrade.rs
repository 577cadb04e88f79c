//! `cargo xtask upgrade`: builds earlier releases, and gives the programs to `testing/upgrade`.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::install::place;
use crate::releases::{Profile, Release, homes};
use crate::{cargo, run, target_directory};

const HARNESS: &str = "coppice-upgrade";

/// Builds the previous release ahead of time, so that [`check`] finds it built.
pub(crate) fn prebuild(root: &Path) -> Result<()> {
    Release::previous(root)?.build(root, Profile::Test).map(drop)
}

pub(crate) fn check(root: &Path, arguments: &[&str]) -> Result<()> {
    let profile = if arguments.contains(&"--benchmark") { Profile::Release } else { Profile::Test };
    let programs = place_programs(root, profile, arguments.contains(&"--every-release"))?;
    let mut command = Command::new(target_directory(root).join(profile.folder()).join(HARNESS));
    command.arg("--programs").arg(programs).arg("--sources").arg(homes(root));
    run(command.args(arguments)).context("an upgrade failed")
}

/// Builds this release and the previous one, or `every_release`, and gives the folder that has them. There
/// they are side by side as `install` leaves them, and each earlier one is `VERSION/coppice` too.
pub(crate) fn place_programs(
    root: &Path,
    profile: Profile,
    every_release: bool,
) -> Result<PathBuf> {
    let harness = match profile {
        Profile::Release => format!("--package {HARNESS}"),
        Profile::Test => format!("--bin {HARNESS}"),
    };
    let built = target_directory(root).join(profile.folder());
    let programs = homes(root).join(profile.folder());
    cargo(root, &format!("{} {harness}", profile.build()))?;
    place(&built.join("coppice"), &programs, "coppice")?;
    let releases = match every_release {
        true => Release::all(root)?,
        false => vec![Release::previous(root)?],
    };
    for release in releases {
        let program = release.build(root, profile)?;
        place(&program, &programs.join(&release.version), "coppice")?;
        if release.hands_over {
            place(&program, &programs, &release.program_name())?;
        }
    }
    Ok(programs)
}
