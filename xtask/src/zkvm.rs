//! Checks of `backends/zkvm`, `backends/openvm` and `backends/sp1`, each a workspace of its own.
//!
//! Only the first is part of `cargo xtask check`. The rest makes some thirty real proofs, one at a
//! time, which takes about three hours of CPU time and 16 GiB of memory. SP1's steps need 32 GiB
//! and four hours more, so they run only when they are named, or all together as `sp1`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::{cargo_command, evm, quietly, run, target_directory};

const SHARED: &str = "backends/zkvm";
const OPENVM: &str = "backends/openvm";
const SP1: &str = "backends/sp1";

/// The compiler that made `merge.elf`, as its commit's hash appears in the file. Debian's 1.96.0.
const MERGE_COMPILER: &[u8] = b"/rustc/ac68faa20c58cbccd01ee7208bf3b6e93a7d7f96/";

type Step = fn(&Path) -> Result<()>;

/// Quickest first.
const STEPS: &[(&str, Step)] = &[
    ("shared", check_shared),
    ("lints", |root| lint(root, OPENVM, "--release")),
    ("merge", |root| check_merge_program(root, OPENVM)),
    ("evm-guest", |root| check_evm_guest(root, OPENVM)),
    ("tests", |root| run(&mut cargo(root, OPENVM, "test --release"))),
    ("conformance", |root| script(root, "backends/zkvm/conformance", &["openvm"])),
    ("network", |root| script(root, "backends/openvm/tests/network", &[])),
    ("guide", |root| script(root, "backends/openvm/tests/guide", &[])),
    ("demo", |root| script(root, "backends/evm-rollup/demo", &[])),
    ("sp1-lints", |root| lint(root, SP1, "--release")),
    ("sp1-merge", |root| check_merge_program(root, SP1)),
    ("sp1-tests", |root| run(&mut cargo(root, SP1, "test --release"))),
    ("sp1-evm-guest", |root| check_evm_guest(root, SP1)),
    ("sp1-conformance", |root| script(root, "backends/zkvm/conformance", &["sp1"])),
    ("sp1-demo", |root| script(root, "backends/evm-rollup/demo", &["sp1", "2", "2"])),
];

/// Runs the `chosen` steps, or all but SP1's.
pub(crate) fn check(root: &Path, chosen: &[&str]) -> Result<()> {
    let names: Vec<_> = STEPS.iter().map(|&(name, _)| name).collect();
    if let Some(unknown) = chosen.iter().find(|name| **name != "sp1" && !names.contains(name)) {
        bail!("there is no step `{unknown}`; the steps are {}", names.join(", "));
    }
    let is_chosen = |name: &str| {
        let by_default =
            if name.starts_with("sp1-") { chosen.contains(&"sp1") } else { chosen.is_empty() };
        by_default || chosen.contains(&name)
    };
    for (name, step) in STEPS.iter().filter(|it| is_chosen(it.0)) {
        eprintln!("==> zkvm: {name}");
        step(root).with_context(|| format!("`cargo xtask zkvm {name}` failed"))?;
    }
    Ok(())
}

/// The guest library and the adapter, natively. It needs no vendor's crates.
pub(crate) fn check_shared(root: &Path) -> Result<()> {
    lint(root, SHARED, "")?;
    quietly(SHARED, "cargo test", &mut cargo(root, SHARED, "test"))
}

fn lint(root: &Path, home: &str, profile: &str) -> Result<()> {
    let clippy = format!("clippy {profile} --all-targets -- --deny warnings");
    quietly(home, "cargo fmt", &mut cargo(root, home, "fmt --check"))?;
    quietly(home, "cargo clippy", &mut cargo(root, home, &clippy))
}

/// `merge.elf` must be what its source compiles to. Only its own compiler can show that.
fn check_merge_program(root: &Path, home: &str) -> Result<()> {
    let built = fs::read(build_guest(root, home, "backends/zkvm/merge")?.1)?;
    if !built.windows(MERGE_COMPILER.len()).any(|bytes| bytes == MERGE_COMPILER) {
        eprintln!("    merge.elf was NOT compared with its source, since this is another compiler");
        return Ok(());
    }
    let is_same = built == fs::read(root.join(home).join("merge.elf"))?;
    ensure!(is_same, "the merge program's source has changed; see Keys in {home}/README.md");
    Ok(())
}

/// The EVM rollup's tests, with each leaf also executed in the zkVM. Nothing is proved.
fn check_evm_guest(root: &Path, home: &str) -> Result<()> {
    let (backend, guest) = build_guest(root, home, "backends/evm-rollup/guest")?;
    let mut tests =
        cargo(root, evm::HOME, "test --test rollup -- --skip batcher:: --test-threads 4");
    run(tests.env("EVM_TEST_BACKEND", backend).env("EVM_TEST_GUEST", guest))
}

/// Builds the backend in `home`, and with it a guest. Returns both programs.
fn build_guest(root: &Path, home: &str, guest: &str) -> Result<(PathBuf, PathBuf)> {
    run(&mut cargo(root, home, "build --release"))?;
    let target = root.join(home).join("target");
    let backend = target.join("release").join(home.replace("backends/", "coppice-"));
    let (scratch, mut build) = (target.join("tmp/guests"), Command::new(&backend));
    let elf = scratch.join(guest.replace('/', "-")).with_extension("elf");
    build.current_dir(root).env("CARGO_TARGET_DIR", &scratch);
    run(build.args(["build", guest, "--out"]).arg(&elf))?;
    Ok((backend, elf))
}

fn script(root: &Path, path: &str, arguments: &[&str]) -> Result<()> {
    crate::cargo(root, "build --package coppice")?;
    let coppice = target_directory(root).join("debug/coppice");
    run(Command::new(root.join(path)).args(arguments).env("COPPICE", coppice))
}

/// Not `--locked`: the lock files also list the dependencies of Coppice's own crates, and follow them.
fn cargo(root: &Path, home: &str, arguments: &str) -> Command {
    let mut cargo = cargo_command(&root.join(home), arguments);
    cargo.env("CARGO_TARGET_DIR", "target");
    cargo
}
