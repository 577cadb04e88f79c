//! `cargo xtask check`: everything that must hold before a commit, quickest first.

mod fuzz;
mod layout;
mod mutants;
mod plonky2;
mod tidy;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "\
usage: cargo xtask check   tidiness, formatting, clippy, every test, some simulation and real proofs
       cargo xtask tidy    tidiness alone
       cargo xtask plonky2 the real proofs alone
       cargo xtask layout [--compatible]
                           after a stored type has changed, raises the data directory's layout
                           number, or keeps it if old bytes still mean the same
       cargo xtask simulate --seeds N [--first SEED] [--trace]
                           whole coordinators under seeded faults (--help says more)
       cargo xtask fuzz --seconds N [TARGET...]
                           coverage-guided fuzzing, of each target in turn (needs g++)
       cargo xtask mutants [NAME...]
                           plants each bug in mutants/, and shows what catches it";

/// How many seeds of the simulation every check runs.
const SEEDS_PER_CHECK: u32 = 200;

/// Programs that some tests drive if they are there, how to tell, and what those tests are about.
const OPTIONAL_PROGRAMS: &[(&str, &[&str], &str)] = &[
    ("chromium", &["--version"], "the explorer"),
    ("curl", &["--version"], "the documents' curl commands"),
    ("promtool", &["--version"], "the alerts and the dashboard"),
    ("python3", &["-c", "import ensurepip, tomllib"], "the examples (Python 3.11, with venv)"),
];

fn main() -> Result<()> {
    let root = root();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["check"] => check(root),
        ["tidy"] => tidy::check(root),
        ["plonky2"] => {
            beside(|| plonky2::check_alone(root), || cargo(root, "build --package coppice"))?;
            plonky2::check_plugged_in(root)
        }
        ["layout"] => layout::record(root, false),
        ["layout", "--compatible"] => layout::record(root, true),
        ["simulate", ref options @ ..] => simulate(root, &options.join(" ")),
        ["fuzz", "--seconds", seconds, ref targets @ ..] => fuzz::fuzz(root, seconds, targets),
        ["mutants", ref names @ ..] => mutants::hunt(root, names),
        _ => bail!("{USAGE}"),
    }
}

fn check(root: &Path) -> Result<()> {
    tidy::check(root)?;
    install_if_missing("fmt", "rustfmt")?;
    install_if_missing("clippy", "clippy")?;
    cargo(root, "fmt --all --check")?;
    let clippy = "clippy --workspace --all-targets --locked -- --deny warnings";
    beside(|| plonky2::check_alone(root), || cargo(root, clippy))?;
    // Naming no target is what makes cargo run the documentation's examples too.
    cargo(root, "test --workspace --locked --no-fail-fast")?;
    let seeds = format!("--seeds {SEEDS_PER_CHECK}");
    beside(|| plonky2::check_plugged_in(root), || simulate(root, &seeds))?;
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

/// Does both at once, and waits for both.
fn beside(
    background: impl FnOnce() -> Result<()> + Send,
    foreground: impl FnOnce() -> Result<()>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let background = scope.spawn(background);
        foreground().and(background.join().expect("a check does not panic"))
    })
}

fn simulate(root: &Path, options: &str) -> Result<()> {
    cargo(
        root,
        &format!("run --release --locked --package coppice-cluster-simulation -- {options}"),
    )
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
    run(&mut cargo_command(root, arguments)).with_context(|| format!("`cargo {arguments}` failed"))
}

fn cargo_command(root: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO"));
    // Cargo describes this program's own package in variables that some build scripts watch.
    // Passing them on would rebuild those crates whenever a plain `cargo test` ran in between.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command.current_dir(root).args(arguments.split_whitespace());
    command
}

fn run(command: &mut Command) -> Result<()> {
    let status = command.status()?;
    ensure!(status.success(), "{status}");
    Ok(())
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the workspace")
}

fn target_directory(root: &Path) -> PathBuf {
    root.join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// Every file under `directory` that is neither hidden nor built, in order.
fn files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        if name == "target" || name.as_encoded_bytes().starts_with(b".") {
            continue;
        }
        if entry.file_type()?.is_dir() {
            found.extend(files(&path)?);
        } else {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}
