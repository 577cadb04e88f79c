//! `cargo xtask`: the project's own chores, a file for each, and how they call cargo.

mod check;
mod fuzz;
mod imports;
mod install;
mod layout;
mod lint;
mod mutants;
mod outside;
mod plonky2;
mod release_check;
mod releases;
mod tidy;
mod upgrade;
mod zkvm;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "\
usage: cargo xtask check   tidiness, formatting, clippy, every test, some simulation, real proofs
                           and the upgrade from the previous release
       cargo xtask release-check [STEP...]
                           the upgrades from every release, new seeds, the planted bugs, the
                           outside checker and its guards (needs root, and takes hours)
       cargo xtask lint    lints and type-checks Python, JavaScript and Solidity (needs npm)
       cargo xtask contracts
                           installs, builds and tests the contracts (needs npm)
       cargo xtask install [FOLDER]
                           builds coppice, and the earlier releases that a node runs until its
                           network upgrades, and puts them into FOLDER or ~/.cargo/bin
       cargo xtask upgrade [CASE...] [--every-release] [--benchmark]
                           upgrades networks of the previous release, or of every release, under
                           load (--help says more)
       cargo xtask tidy    tidiness alone
       cargo xtask plonky2 the real proofs alone
       cargo xtask zkvm [STEP...]
                           the OpenVM backend and the EVM rollup; all steps take hours
       cargo xtask locks   after a crate's dependencies have changed, updates the backends' lock files
       cargo xtask layout [--compatible]
                           after a stored type has changed, raises the data directory's layout
                           number, or keeps it if old bytes still mean the same
       cargo xtask layout --freeze
                           for a release, freezes the variants that the frozen types have gained
       cargo xtask rules [--same]
                           records what the market makes of fixed commands, while its VERSION is
                           unreleased, or after only the fuzzer's moves have changed
       cargo xtask simulate --seeds N [--first SEED] [--trace]
                           whole coordinators under seeded faults (--help says more)
       cargo xtask fuzz --seconds N [TARGET...]
                           coverage-guided fuzzing, of each target in turn (needs g++)
       cargo xtask mutants [NAME...]
                           plants each bug in testing/mutants/, and shows what catches it
       cargo xtask outside [--seeds 1,2] [--seconds N]
                           real nodes under faults, judged by what clients see (needs root)
       cargo xtask outside cases [WORD...]
                           the scripts in testing/outside/cases, which each stage one bug";

fn main() -> Result<()> {
    let root = root();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["check"] => check::everything(root),
        ["release-check", ref steps @ ..] => release_check::check(root, steps),
        ["lint"] => lint::check(root),
        ["contracts"] => contracts(root),
        ["install"] => install::install(root, None),
        ["install", folder] if !folder.starts_with('-') => install::install(root, Some(folder)),
        ["upgrade", ref arguments @ ..] => upgrade::check(root, arguments),
        ["tidy"] => tidy::check(root),
        ["plonky2"] => check::real_proofs(root),
        ["zkvm", ref steps @ ..] => zkvm::check(root, steps),
        ["locks"] => zkvm::refresh_locks(root),
        ["layout"] => layout::record(root, false),
        ["layout", "--compatible"] => layout::record(root, true),
        ["layout", "--freeze"] => layout::freeze(root),
        ["rules"] => record_rules(root, "new"),
        ["rules", "--same"] => record_rules(root, "same"),
        ["simulate", ref options @ ..] => simulate(root, &options.join(" ")),
        ["fuzz", "--seconds", seconds, ref targets @ ..] => fuzz::fuzz(root, seconds, targets),
        ["mutants", ref names @ ..] => mutants::hunt(root, names),
        ["outside", "cases", ref arguments @ ..] => outside::cases(root, arguments),
        ["outside", ref arguments @ ..] => outside::check(root, arguments),
        _ => bail!("{USAGE}"),
    }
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

/// The test that checks the record also writes it, and refuses if the version has not been raised.
fn record_rules(root: &Path, how: &str) -> Result<()> {
    let mut test = cargo_command(root, "test --workspace --locked --test rules");
    run(test.env("COPPICE_RECORD_RULES", how))
}

fn contracts(root: &Path) -> Result<()> {
    ["fmt --check", "test"].into_iter().try_for_each(|arguments| {
        eprintln!("==> forge {arguments}");
        run(Command::new(root.join("contracts/tools/forge")).args(arguments.split(' ')))
    })?;
    eprintln!("==> the embedded bytecode");
    run(Command::new(root.join("contracts/tools/embed")).arg("--check"))
}

fn simulate(root: &Path, options: &str) -> Result<()> {
    cargo(
        root,
        &format!("run --release --locked --package coppice-cluster-simulation -- {options}"),
    )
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

/// Every file under `directory` that is not hidden, built or installed, in order.
fn files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        if name == "target" || name == "node_modules" || name.as_encoded_bytes().starts_with(b".") {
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
