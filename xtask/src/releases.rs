//! The earlier releases in `releases.toml`, built from their commits.
//!
//! ```text
//! target/releases/VERSION/source/    the commit's files
//! target/releases/VERSION/commit     which commit that is, written last
//! target/releases/VERSION/PROFILE/   the program
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::{cargo_command, run, target_directory};

/// How programs are built.
#[derive(Clone, Copy)]
pub(crate) enum Profile {
    /// As the tests are, so that their dependencies are not built again.
    Test,
    Release,
}

impl Profile {
    /// Cargo's arguments for `coppice`.
    pub(crate) fn build(self) -> &'static str {
        match self {
            // With an example among the targets, dependencies get the features that tests give them.
            Self::Test => "build --locked --workspace --examples --bin coppice",
            Self::Release => "build --locked --release --package coppice",
        }
    }

    /// The folder of the programs, under a target directory.
    pub(crate) fn folder(self) -> &'static str {
        match self {
            Self::Test => "debug",
            Self::Release => "release",
        }
    }
}

/// The folder that has one for each release.
pub(crate) fn homes(root: &Path) -> PathBuf {
    target_directory(root).join("releases")
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    release: Vec<Release>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Release {
    pub(crate) version: String,
    commit: String,
    pub(crate) hands_over: bool,
}

impl Release {
    /// Every earlier release, oldest first.
    pub(crate) fn all(root: &Path) -> Result<Vec<Release>> {
        let list: List = toml::from_str(&fs::read_to_string(root.join("releases.toml"))?)?;
        Ok(list.release)
    }

    /// The release whose state this one migrates.
    pub(crate) fn previous(root: &Path) -> Result<Release> {
        Release::all(root)?.pop().context("releases.toml lists no release")
    }

    /// The name under which `coppice node` looks for the program.
    pub(crate) fn program_name(&self) -> String {
        format!("coppice-{}", self.version)
    }

    /// The folder of the commit's files, once the release has been built.
    fn source(&self, root: &Path) -> PathBuf {
        self.home(root).join("source")
    }

    fn home(&self, root: &Path) -> PathBuf {
        homes(root).join(&self.version)
    }

    /// Builds the program, unless it has been built from the same commit, and returns its path.
    ///
    /// All releases share the workspace's intermediate files, so a dependency is built once. Cargo
    /// tells their own crates apart by the version alone.
    pub(crate) fn build(&self, root: &Path, profile: Profile) -> Result<PathBuf> {
        let Release { version, commit, .. } = self;
        ensure!(
            version != env!("CARGO_PKG_VERSION"),
            "raise the workspace's version past {version}"
        );
        self.unpack(root)?;
        let program = self.home(root).join(profile.folder()).join("coppice");
        if !program.exists() {
            eprintln!("==> building release {version}, from commit {commit}");
            let built = run(&mut self.cargo(root, profile.build()));
            built.with_context(|| format!("cannot build release {version}"))?;
        }
        Ok(program)
    }

    fn cargo(&self, root: &Path, arguments: &str) -> Command {
        // From inside the source, cargo would join both `.cargo/config.toml` files' flags.
        let mut cargo = cargo_command(root, arguments);
        cargo.arg("--manifest-path").arg(self.source(root).join("Cargo.toml"));
        // These files never change, so an incremental cache would only fill the disk.
        cargo.env("CARGO_BUILD_BUILD_DIR", target_directory(root)).env("CARGO_INCREMENTAL", "0");
        cargo.env("CARGO_TARGET_DIR", self.home(root)).env("COPPICE_COMMIT", &self.commit);
        cargo
    }

    fn unpack(&self, root: &Path) -> Result<()> {
        let (home, Release { version, commit, .. }) = (self.home(root), self);
        let (marker, archive) = (home.join("commit"), home.join("source.tar"));
        if fs::read_to_string(&marker).is_ok_and(|unpacked| unpacked == *commit) {
            return Ok(());
        }
        if home.exists() {
            fs::remove_dir_all(&home)?;
        }
        fs::create_dir_all(self.source(root))?;
        let mut git = Command::new("git");
        git.current_dir(root).args(["archive", "--output"]).arg(&archive).arg(commit);
        run(&mut git).with_context(|| {
            format!(
                "release {version} is built from commit {commit}, which needs git and a whole \
                 clone; in a shallow clone, run `git fetch --unshallow`"
            )
        })?;
        // `-m` dates the files now, so that cargo reuses nothing that another commit left.
        run(Command::new("tar").current_dir(self.source(root)).arg("-xmf").arg(&archive))?;
        fs::remove_file(archive)?;
        Ok(fs::write(marker, commit)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A branch, a tag or a short hash could come to mean another commit.
    #[test]
    fn every_release_is_named_by_a_whole_hash() {
        for Release { commit, .. } in Release::all(crate::root()).unwrap() {
            assert!(commit.len() == 40 && commit.bytes().all(|it| it.is_ascii_hexdigit()));
        }
    }
}
