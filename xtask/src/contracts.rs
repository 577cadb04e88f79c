//! Checks of `contracts/`: forge's tests, and then the vectors, the bytecode and the gas on anvil.
//!
//! They run beside the other checks, so each says nothing until it ends.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::quietly;

const HOME: &str = "contracts";

pub(crate) fn check(root: &Path) -> Result<()> {
    let home = root.join(HOME);
    for arguments in ["fmt --check", "test"] {
        let mut forge = Command::new(home.join("tools/forge"));
        quietly(HOME, &format!("forge {arguments}"), forge.args(arguments.split(' ')))?;
    }
    let arguments = ["--test", "test/anvil/test.mjs"];
    let mut node = Command::new("node");
    quietly(HOME, &format!("node {}", arguments.join(" ")), node.current_dir(&home).args(arguments))
}
