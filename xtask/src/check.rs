//! `cargo xtask check`: everything that must hold before a commit, quickest first.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{beside, cargo, plonky2, run, simulate, tidy, upgrade};

/// How many seeds of the simulation every check runs.
pub(crate) const SEEDS_PER_CHECK: u32 = 200;
/// The first seed of each other kind that it runs, and how many. See the simulation's `plot`.
pub(crate) const OTHER_SEEDS: &[(u32, u32)] = &[
    (9_000_000, 100),
    (20_000_000, 20),
    (30_000_000, 40),
    (40_000_000, 30),
    (50_000_000, 20),
    (55_000_000, 20),
    (60_000_000, 10),
    (80_000_000, 20),
    (70_000_000, 30),
    (90_000_000, 24),
    (100_000_000, 20),
    (130_000_000, 30),
    (150_000_000, 20),
    (160_000_000, 30),
    (170_000_000, 20),
    (180_000_000, 20),
    (200_000_000, 20),
    (300_000_000, 40),
];

/// Programs that some tests drive if they are there, how to tell, and what those tests are about.
const OPTIONAL_PROGRAMS: &[(&str, &[&str], &str)] = &[
    ("chromium", &["--version"], "the explorer"),
    ("curl", &["--version"], "the documents' curl commands"),
    ("promtool", &["--version"], "the alerts and the dashboard"),
    ("python3", &["-c", "import ensurepip, tomllib"], "the examples (Python 3.11, with venv)"),
    ("weed", &["version"], "history in a real S3 store (SeaweedFS)"),
];

pub(crate) fn everything(root: &Path) -> Result<()> {
    tidy::check(root)?;
    install_if_missing("fmt", "rustfmt")?;
    install_if_missing("clippy", "clippy")?;
    cargo(root, "fmt --all --check")?;
    let on_idle_cores = || {
        // On Linux this lowers only the present thread, and the programs that the thread starts.
        rustix::process::nice(19)?;
        simulate_each_kind(root)?;
        upgrade::prebuild(root)
    };
    beside(on_idle_cores, || lint_and_test(root))?;
    eprintln!("==> every check passed");
    for (program, probe, subject) in OPTIONAL_PROGRAMS {
        // A variable of the same name, in capitals, may say where the program is.
        let path = std::env::var_os(program.to_uppercase()).unwrap_or(program.into());
        if !Command::new(path).args(*probe).output().is_ok_and(|probe| probe.status.success()) {
            eprintln!("    but {subject} went untested, since {program} is not installed");
        }
    }
    Ok(())
}

fn lint_and_test(root: &Path) -> Result<()> {
    let clippy = "clippy --workspace --all-targets --locked -- --deny warnings";
    let build =
        || cargo(root, clippy).and_then(|()| cargo(root, "test --workspace --locked --no-run"));
    beside(|| plonky2::check_alone(root), build)?;
    // Naming no target is what makes cargo run the documentation's examples too.
    cargo(root, "test --workspace --locked --no-fail-fast")?;
    beside(|| upgrade::check(root, &[]), || plonky2::check_plugged_in(root))
}

/// The first seed of each kind, and how many of that kind every check runs.
pub(crate) fn seeds_per_check() -> impl Iterator<Item = (u32, u32)> {
    [(0, SEEDS_PER_CHECK)].into_iter().chain(OTHER_SEEDS.iter().copied())
}

fn simulate_each_kind(root: &Path) -> Result<()> {
    seeds_per_check()
        .try_for_each(|(first, seeds)| simulate(root, &format!("--first {first} --seeds {seeds}")))
}

/// The real proofs alone.
pub(crate) fn real_proofs(root: &Path) -> Result<()> {
    beside(|| plonky2::check_alone(root), || cargo(root, "build --package coppice"))?;
    plonky2::check_plugged_in(root)
}

/// A minimal Rust installation comes without the formatter and the linter.
fn install_if_missing(subcommand: &str, component: &str) -> Result<()> {
    let probe = Command::new(env!("CARGO")).args([subcommand, "--version"]).output()?;
    if probe.status.success() {
        return Ok(());
    }
    run(Command::new("rustup").args(["component", "add", component]))
        .with_context(|| format!("{component} is missing: install it, and run this again"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_toolchain_is_pinned_to_the_rust_that_the_workspace_names() {
        let pin = std::fs::read_to_string(crate::root().join("rust-toolchain.toml")).unwrap();
        assert!(pin.contains(concat!("channel = \"", env!("CARGO_PKG_RUST_VERSION"), ".")));
    }
}
