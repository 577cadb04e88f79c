//! No node follows a thief, and none takes an honest node's history for a fork.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_proof::Address;
use coppice_testbed::THIEF_TERM;

use crate::network::Place;
use crate::world::World;

const GLANCE: Duration = Duration::from_millis(100);
/// For a node that is back to give up on the questions that were lost, and have one answered.
const TIME_TO_HEAR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Forks {
    next_glance: Duration,
    /// When each node was last out of touch with all who have the latest anchor.
    cut_off_at: BTreeMap<usize, Duration>,
}

impl Forks {
    pub(super) fn inspect(&mut self, world: &World, number: usize, node: &Node) -> Result<()> {
        if world.plot.is_wide() && world.now() >= self.next_glance {
            self.next_glance = world.now() + GLANCE;
            self.cut_off_at.extend(cut_off(world).into_iter().map(|node| (node, world.now())));
        }
        let (status, stolen) = (node.status(), world.stolen_keys());
        // A node that slept may still name the key as leader of an honest term.
        let thief = status.leader.filter(|it| stolen.contains(it) && status.term == THIEF_TERM);
        let is_misled = thief.is_some_and(|thief| !self.cannot_know(world, number, thief));
        ensure!(!is_misled, "node {number} follows a removed key");
        for fork in status.fork.iter().flat_map(|forks| forks.split("; ")) {
            let is_theft = stolen.iter().any(|key| fork.starts_with(&key.to_string()));
            ensure!(is_theft, "node {number} says that {fork}");
        }
        Ok(())
    }

    /// To a node that missed the removal of `key`, is still cut off, and is past its gate, the thief
    /// is a member that lies inside Raft. It must still apply nothing of the forged log, which
    /// `agreement` would see.
    fn cannot_know(&self, world: &World, number: usize, key: Address) -> bool {
        let host = world.host(number);
        self.cut_off_at.get(&number).is_some_and(|then| world.now() - *then < TIME_TO_HEAR)
            && host.has_been_led
            && !host.anchor.saved().removed().contains(&key)
    }
}

/// The nodes that are down or frozen, or can exchange no word with one that has the latest anchor.
fn cut_off(world: &World) -> Vec<usize> {
    let hosts =
        world.hosts().map(|it| (it.number, it.is_running(), it.anchor.saved().present().serial));
    let hosts: Vec<_> = hosts.collect();
    let latest = hosts.iter().map(|(.., serial)| *serial).max();
    let is_clear = |from, to| world.network.is_clear((Place::Node(from), Place::Node(to)));
    let hears = |node| {
        hosts.iter().any(|&(other, is_running, serial)| {
            is_running && Some(serial) == latest && is_clear(node, other) && is_clear(other, node)
        })
    };
    let deaf = hosts.iter().filter(|(node, is_running, _)| !(*is_running && hears(*node)));
    deaf.map(|(node, ..)| *node).collect()
}
