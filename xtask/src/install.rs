//! `cargo xtask install`: `coppice`, and beside it each earlier release that a node may have to run.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};

use crate::releases::{Profile, Release};
use crate::{cargo, target_directory};

/// Builds every program, and only then puts them into `folder`, or where `cargo install` would.
pub(crate) fn install(root: &Path, folder: Option<&str>) -> Result<()> {
    let folder = folder.map(PathBuf::from).or_else(cargo_bin).context("name a folder")?;
    let mut programs = Vec::new();
    for release in Release::all(root)?.iter().filter(|release| release.hands_over) {
        programs.push((release.build(root, Profile::Release)?, release.program_name()));
    }
    cargo(root, Profile::Release.build())?;
    // Last, so that a node which restarts meanwhile never finds it without the earlier ones.
    programs.push((target_directory(root).join("release/coppice"), "coppice".into()));
    for (program, name) in programs {
        place(&program, &folder, &name)?;
        eprintln!("==> installed {}", folder.join(name).display());
    }
    Ok(())
}

fn cargo_bin() -> Option<PathBuf> {
    let home = env::var_os("CARGO_HOME").map(PathBuf::from);
    Some(home.or_else(|| Some(env::home_dir()?.join(".cargo")))?.join("bin"))
}

/// Copies `program` into `folder`. The file is replaced in one step, so it may be running.
pub(crate) fn place(program: &Path, folder: &Path, name: &str) -> Result<()> {
    let draft = folder.join(format!(".{name}.draft"));
    let replace = || {
        fs::create_dir_all(folder)?;
        fs::copy(program, &draft)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(&draft, folder.join(name))
    };
    replace().with_context(|| format!("cannot put {name} into {}", folder.display()))
}
