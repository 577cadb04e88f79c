//! The same tests for the guest. `cargo xtask zkvm` sets these two variables.

use std::process::Command;
use std::{env, fs};

use alloy_primitives::{B256, hex};
use coppice_evm::Error;
use serde_json::Value;

/// A zkVM backend's program.
const BACKEND: &str = "EVM_TEST_BACKEND";
/// The guest that it has built.
const GUEST: &str = "EVM_TEST_GUEST";

/// Runs a leaf natively. If a guest is given, its execution must give the same hash or error.
pub(crate) fn run(before: B256, blocks: &[Vec<u8>], witness: &[u8]) -> Result<B256, Error> {
    let native = coppice_evm::run(before.0, blocks, witness).map(B256::from);
    let Some(backend) = env::var_os(BACKEND) else { return native };

    let folder = tempfile::tempdir().unwrap();
    let leaf = folder.path().join("leaf");
    fs::write(&leaf, String::from_iter(blocks.iter().map(|it| hex::encode(it) + "\n"))).unwrap();
    fs::write(leaf.with_extension("witness"), witness).unwrap();
    let mut prepare = Command::new(backend);
    prepare.args(["prepare", "--format", "hex", "--start", &before.to_string()]);
    let plan = leaf.with_extension("plan");
    prepare.arg("--program").arg(env::var_os(GUEST).unwrap()).arg("--plan").arg(&plan);
    let output =
        prepare.arg("--out").arg(leaf.with_extension("batch")).arg(&leaf).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    match &native {
        Ok(hash) => {
            assert!(output.status.success(), "{said}");
            let executed: Value = serde_json::from_slice(&fs::read(plan).unwrap()).unwrap();
            assert_eq!(executed["leaves"][0]["after"], hash.to_string());
        }
        Err(error) => {
            assert!(!output.status.success() && said.contains(&error.to_string()), "{said}")
        }
    }
    native
}
