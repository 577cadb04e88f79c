//! No node follows a thief, and none takes an honest node's history for a fork.

use anyhow::{Result, ensure};
use coppice_coordinator::Node;

use crate::world::World;

pub(super) fn inspect(world: &World, number: usize, node: &Node) -> Result<()> {
    let (status, stolen) = (node.status(), world.stolen_keys());
    // A node that slept may still name the key as leader of an honest term.
    let is_misled = status.leader.is_some_and(|leader| stolen.contains(&leader))
        && status.term == coppice_testbed::THIEF_TERM;
    ensure!(!is_misled, "node {number} follows a removed key");
    for fork in status.fork.iter().flat_map(|forks| forks.split("; ")) {
        let is_theft = stolen.iter().any(|key| fork.starts_with(&key.to_string()));
        ensure!(is_theft, "node {number} says that {fork}");
    }
    Ok(())
}
