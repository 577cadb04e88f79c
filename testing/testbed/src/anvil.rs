//! A real anvil on loopback: the one that `contracts/package-lock.json` pins.

use std::env;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use coppice_ethereum::LocalChain;

/// The folder of `anvil`, `cast` and `forge`.
pub const CONTRACT_TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../contracts/tools");

/// A chain with ten blocks a second. Nothing on a machine without npm, which CI has.
pub async fn anvil() -> Option<LocalChain> {
    anvil_with(Some(Duration::from_millis(100))).await
}

/// The same with another `block_time`. Without one, only [`LocalChain::mine`] makes blocks.
pub async fn anvil_with(block_time: Option<Duration>) -> Option<LocalChain> {
    if Command::new("npm").arg("--version").output().is_err() {
        assert!(env::var_os("CI").is_none(), "CI must install npm");
        eprintln!("NOT RUN a test on anvil: it needs npm");
        return None;
    }
    let program = Path::new(CONTRACT_TOOLS).join("anvil");
    Some(LocalChain::start(&program, 0, block_time).await.expect("anvil starts"))
}
