//! No node follows a thief, and none takes an honest node's history for a fork.

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_proof::Address;
use coppice_testbed::THIEF_TERM;

use crate::world::World;

pub(super) fn inspect(world: &World, number: usize, node: &Node) -> Result<()> {
    let (status, stolen) = (node.status(), world.stolen_keys());
    // A node that slept may still name the key as leader of an honest term.
    let thief = status.leader.filter(|it| stolen.contains(it) && status.term == THIEF_TERM);
    let is_misled = thief.is_some_and(|thief| !has_missed_the_removal(world, number, thief));
    ensure!(!is_misled, "node {number} follows a removed key");
    for fork in status.fork.iter().flat_map(|forks| forks.split("; ")) {
        let is_theft = stolen.iter().any(|key| fork.starts_with(&key.to_string()));
        ensure!(is_theft, "node {number} says that {fork}");
    }
    Ok(())
}

/// To a node that was cut off, and needs nobody's word to pass its gate, the thief is a member that
/// lies inside Raft. It must still apply nothing of the forged log, which `agreement` would see.
fn has_missed_the_removal(world: &World, number: usize, key: Address) -> bool {
    let host = world.host(number);
    world.plot.is_wide() && host.has_been_led && !host.anchor.saved().removed().contains(&key)
}
