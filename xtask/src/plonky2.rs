//! Checks of `backends/plonky2`, which is a workspace of its own.
//!
//! They run beside the other checks, so each says nothing until it ends.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::{cargo_command, quietly, target_directory};

const HOME: &str = "backends/plonky2";
const PROGRAM: &str = "backends/plonky2/target/release/coppice-plonky2";

/// What needs no `coppice`. It is all optimised, since one proof would otherwise take minutes.
pub(crate) fn check_alone(root: &Path) -> Result<()> {
    let steps = [
        "fmt --check",
        "clippy --release --all-targets --locked -- --deny warnings",
        "test --release --locked",
        "build --release --locked",
    ];
    steps.into_iter().try_for_each(|arguments| {
        let mut cargo = cargo_command(&root.join(HOME), arguments);
        quietly(HOME, &format!("cargo {arguments}"), cargo.env("CARGO_TARGET_DIR", "target"))
    })
}

/// Real proofs through the debug build of `coppice`, which must be there already.
pub(crate) fn check_plugged_in(root: &Path) -> Result<()> {
    let coppice = target_directory(root).join("debug/coppice");
    let drill = format!("drill {HOME}/scenarios/small.toml --backend plonky2={PROGRAM}");
    let run = |arguments: &str| {
        let mut command = Command::new(&coppice);
        quietly(
            HOME,
            &format!("coppice {arguments}"),
            command.current_dir(root).args(arguments.split(' ')),
        )
    };
    let demo = || {
        quietly(HOME, "demo", Command::new(root.join(HOME).join("demo")).env("COPPICE", &coppice))
    };
    crate::beside(|| demo().and_then(|()| run(&format!("backend test {PROGRAM}"))), || run(&drill))
}
