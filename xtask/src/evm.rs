//! Checks of `backends/evm-rollup`, which is a workspace of its own. They run natively, against
//! anvil, and prove nothing.
//!
//! They run beside the other checks, so each says nothing until it ends.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::{cargo_command, quietly, target_directory};

pub(crate) const HOME: &str = "backends/evm-rollup";

/// anvil and the Solidity compiler come from npm.
pub(crate) fn can_run() -> bool {
    let npm = Command::new("npm").arg("--version").output();
    npm.is_ok_and(|it| it.status.success()) || std::env::var_os("CI").is_some()
}

/// What needs no `coppice`.
pub(crate) fn build(root: &Path) -> Result<()> {
    let contracts = || {
        let tools = root.join(HOME).join("tools");
        quietly(HOME, "tools/install", &mut Command::new(tools.join("install")))?;
        let mut compile = Command::new("node");
        quietly(HOME, "contracts", compile.arg(tools.join("compile.js")).arg("--check"))
    };
    let steps = ["fmt --check", "clippy --all-targets -- --deny warnings", "test --no-run"];
    crate::beside(contracts, || steps.into_iter().try_for_each(|step| cargo(root, step)))
}

/// The tests, some of which run the debug build of `coppice`. That must be there already.
pub(crate) fn test(root: &Path) -> Result<()> {
    cargo(root, "test --no-fail-fast")
}

/// Not `--locked`: the lock file also lists the dependencies of Coppice's own crates, and follows them.
fn cargo(root: &Path, arguments: &str) -> Result<()> {
    let mut cargo = cargo_command(&root.join(HOME), arguments);
    cargo.env("CARGO_TARGET_DIR", "target");
    cargo.env("COPPICE", target_directory(root).join("debug/coppice"));
    quietly(HOME, &format!("cargo {arguments}"), &mut cargo)
}
