//! Sets `COPPICE_VERSION` to the release and its commit, as in `0.2.0+1a2b3c4d`.
//!
//! Only this crate knows the commit, so a new commit rebuilds no other. Without a git directory the
//! commit is that in `COPPICE_COMMIT`, and without that the version is the release alone.

use std::env;
use std::path::Path;
use std::process::Command;

/// The top of the repository, from this crate's folder.
const ROOT: &str = "../..";
const COMMIT_DIGITS: usize = 8;

fn main() {
    println!("cargo::rerun-if-env-changed=COPPICE_COMMIT");
    let commit = env::var("COPPICE_COMMIT").ok().or_else(checked_out_commit);
    let digits = commit.as_ref().and_then(|commit| commit.get(..COMMIT_DIGITS));
    let suffix = digits.map(|digits| format!("+{digits}")).unwrap_or_default();
    println!("cargo::rustc-env=COPPICE_VERSION={}{suffix}", env!("CARGO_PKG_VERSION"));
}

/// Also has cargo watch the files in which git records a move to another commit.
fn checked_out_commit() -> Option<String> {
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let file = Path::new(ROOT).join(git(&["rev-parse", "--git-path", name])?);
        // Cargo would take a missing file for one that changes at every build.
        if file.exists() {
            println!("cargo::rerun-if-changed={}", file.display());
        }
    }
    git(&["rev-parse", "HEAD"])
}

/// The git directory is named, so that an unpacked copy inside another repository gets no answer.
fn git(arguments: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    let output = git.current_dir(ROOT).arg("--git-dir=.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
