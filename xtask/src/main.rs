//! `cargo xtask check`: everything that must hold before a commit, quickest first.

mod tidy;

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "\
usage: cargo xtask check   tidiness, formatting, clippy, every test and some simulation
       cargo xtask tidy    tidiness alone
       cargo xtask simulate --seeds N [--first SEED] [--trace]
                           whole coordinators under seeded faults (--help says more)";

/// How many seeds of the simulation every check runs.
const SEEDS_PER_CHECK: u32 = 200;

fn main() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the workspace");
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["check"] => check(root),
        ["tidy"] => tidy::check(root),
        ["simulate", ref options @ ..] => simulate(root, &options.join(" ")),
        _ => bail!("{USAGE}"),
    }
}

fn check(root: &Path) -> Result<()> {
    tidy::check(root)?;
    install_if_missing("fmt", "rustfmt")?;
    install_if_missing("clippy", "clippy")?;
    cargo(root, "fmt --all --check")?;
    cargo(root, "clippy --workspace --all-targets --locked -- --deny warnings")?;
    // Naming no target is what makes cargo run the documentation's examples too.
    cargo(root, "test --workspace --locked --no-fail-fast")?;
    simulate(root, &format!("--seeds {SEEDS_PER_CHECK}"))?;
    eprintln!("==> every check passed");
    Ok(())
}

fn simulate(root: &Path, options: &str) -> Result<()> {
    cargo(root, &format!("run --release --locked --package coppice-simulation -- {options}"))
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

fn cargo(root: &Path, arguments: &str) -> Result<()> {
    eprintln!("==> cargo {arguments}");
    let mut command = Command::new(env!("CARGO"));
    // Cargo describes this program's own package in variables that some build scripts watch.
    // Passing them on would rebuild those crates whenever a plain `cargo test` ran in between.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    run(command.current_dir(root).args(arguments.split_whitespace()))
        .with_context(|| format!("`cargo {arguments}` failed"))
}

fn run(command: &mut Command) -> Result<()> {
    let status = command.status()?;
    ensure!(status.success(), "{status}");
    Ok(())
}
