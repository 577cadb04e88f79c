//! Checks of `backends/zkvm`, `backends/openvm` and `backends/evm-rollup`, each a workspace of its own.
//!
//! `.ci/run` runs the first three steps, which prove nothing and never optimise OpenVM. The others
//! make some fifty real proofs, one at a time, in hours of CPU time and 16 GiB of memory.

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};

use crate::{cargo_command, run, target_directory};

const SHARED: &str = "backends/zkvm";
const MERGE: &str = "backends/zkvm/merge";
const COUNTER: &str = "backends/zkvm/examples/counter";
const OPENVM: &str = "backends/openvm";
const HOSTILE_GUEST: &str = "backends/openvm/tests/hostile-guest";
const EVM: &str = "backends/evm-rollup";
const EVM_GUEST: &str = "backends/evm-rollup/guest";

type Step = fn(&Path) -> Result<()>;

/// Quickest first.
const STEPS: &[(&str, Step)] = &[
    ("lints", lint),
    ("adapter", |root| run(&mut cargo(root, SHARED, "test --locked --no-fail-fast"))),
    ("evm", |root| {
        run(cargo(root, EVM, "test --locked --no-fail-fast").env("COPPICE", coppice(root)?))
    }),
    ("hostile", |root| run(&mut openvm_tests(root, "--skip soundness::"))),
    ("evm-guest", execute_evm_guest),
    ("guide", |root| script(root, "backends/openvm/tests/guide")),
    ("demo", |root| script(root, "backends/evm-rollup/demo")),
    ("false-batches", |root| script(root, "backends/openvm/tests/false-batches")),
    ("conformance", |root| script(root, "backends/openvm/tests/conformance")),
    ("soundness", |root| run(openvm_tests(root, "soundness::").env("COPPICE", coppice(root)?))),
    ("faults", |root| script(root, "backends/evm-rollup/faults/run")),
];

/// Runs the `chosen` steps, or all.
pub(crate) fn check(root: &Path, chosen: &[&str]) -> Result<()> {
    let names: Vec<_> = STEPS.iter().map(|&(name, _)| name).collect();
    if let Some(unknown) = chosen.iter().find(|name| !names.contains(name)) {
        bail!("there is no step `{unknown}`; the steps are {}", names.join(", "));
    }
    for (name, step) in STEPS.iter().filter(|(name, _)| chosen.is_empty() || chosen.contains(name))
    {
        eprintln!("==> zkvm: {name}");
        step(root).with_context(|| format!("`cargo xtask zkvm {name}` failed"))?;
    }
    Ok(())
}

/// The backends' lock files also list the dependencies of Coppice's own crates, and must follow them.
pub(crate) fn refresh_locks(root: &Path) -> Result<()> {
    let homes = ["backends/plonky2", SHARED, MERGE, COUNTER, OPENVM, EVM, EVM_GUEST, HOSTILE_GUEST];
    homes.into_iter().try_for_each(|home| {
        run(cargo(root, home, "metadata --format-version 1").stdout(Stdio::null()))
    })
}

/// Also builds the EVM rollup's tests, so that their own step only has to run them.
fn lint(root: &Path) -> Result<()> {
    for home in [SHARED, MERGE, COUNTER, OPENVM, EVM, EVM_GUEST, HOSTILE_GUEST] {
        run(&mut cargo(root, home, "fmt --check")).context(home)?;
    }
    // The last two compile only for the zkVM.
    for home in [SHARED, MERGE, COUNTER, OPENVM, EVM] {
        let features = if home == OPENVM { "--features wrap" } else { "" };
        run(&mut clippy(root, home, features)).with_context(|| {
            format!("{home}; if its lock file is stale, run `cargo xtask locks`")
        })?;
    }
    lint_gpu_build(root).context("the build for GPUs")?;
    run(&mut Command::new(root.join("contracts/tools/install")))?;
    for verifier in [None, Some("batcher/tests/recorded/Verifier.txt")] {
        let mut compile = Command::new("node");
        run(compile
            .current_dir(root.join(EVM))
            .args(["tools/compile.js", "--check"])
            .args(verifier))?;
    }
    run(&mut cargo(root, EVM, "test --locked --no-run"))
}

/// Type-checks all of its Rust with no CUDA. A stub takes the place of nvcc, so no kernel is compiled.
fn lint_gpu_build(root: &Path) -> Result<()> {
    let (stub, path) =
        (root.join(OPENVM).join("tests/stub"), env::var_os("PATH").unwrap_or_default());
    let path = env::join_paths([stub].into_iter().chain(env::split_paths(&path)))?;
    run(clippy(root, OPENVM, "--features cuda").env("PATH", path).env("CUDA_ARCH", "90"))
}

fn clippy(root: &Path, home: &str, flags: &str) -> Command {
    cargo(root, home, &format!("clippy --all-targets --locked {flags} -- --deny warnings"))
}

fn openvm_tests(root: &Path, filter: &str) -> Command {
    cargo(
        root,
        OPENVM,
        &format!("test --release --locked --features wrap --lib --test proofs -- {filter}"),
    )
}

/// The EVM rollup's tests, with each leaf also executed in the zkVM. Nothing is proved.
fn execute_evm_guest(root: &Path) -> Result<()> {
    let target = root.join(OPENVM).join("target");
    let build = "run --release --locked -- build ../evm-rollup/guest --out target/evm.elf";
    run(&mut cargo(root, OPENVM, build))?;
    let mut tests =
        cargo(root, EVM, "test --locked --test rollup -- --skip batcher:: --test-threads 4");
    tests.env("EVM_TEST_BACKEND", target.join("release/coppice-openvm"));
    run(tests.env("EVM_TEST_GUEST", target.join("evm.elf")))
}

fn script(root: &Path, path: &str) -> Result<()> {
    run(Command::new(root.join(path)).env("COPPICE", coppice(root)?))
}

/// The program that `COPPICE` names, or else a debug build.
fn coppice(root: &Path) -> Result<PathBuf> {
    if let Some(path) = env::var_os("COPPICE") {
        return Ok(std::path::absolute(path)?);
    }
    crate::cargo(root, "build --workspace --locked --bin coppice")?;
    Ok(target_directory(root).join("debug/coppice"))
}

fn cargo(root: &Path, home: &str, arguments: &str) -> Command {
    let mut cargo = cargo_command(&root.join(home), arguments);
    cargo.env("CARGO_TARGET_DIR", "target");
    cargo
}
