//! The two restores that nothing on the restored machines can show, and that the promise leaves out.
//!
//! - The machine has its memory again, and no peer that has seen it since is in reach.
//! - A key of its old anchor is a thief's, and most of that anchor is stolen or unaware.
//!
//! The other faults know nothing of these. So when they bring one about, the machine loses its power.
//! In the second it boots when somebody can tell it of the change. No other restore is spared anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_market::Quorum;
use itertools::Itertools;

use crate::clients::monitor::Monitor;
use crate::host::{Backup, Duty, Memory};
use crate::network::Place;
use crate::plot::CHAOS;
use crate::world::World;

/// For two sound nodes to compare their moments, and to save the result.
const TIME_TO_SIGHT: Duration = Duration::from_secs(2);
/// By then every other fault has ended, so everybody stays in reach.
const LAST_GUARD: Duration = CHAOS.saturating_add(Duration::from_secs(10));

/// Which peers are sure to have seen each node at a later moment than its backup.
#[derive(Default)]
pub(super) struct Observations {
    /// Each is of a node, and then a peer.
    in_touch_since: BTreeMap<(usize, usize), Duration>,
    sure: BTreeSet<(usize, usize)>,
}

impl Observations {
    /// Call it when `node` is backed up again.
    pub(super) fn forget(&mut self, node: usize) {
        self.in_touch_since.retain(|(seen, _), _| *seen != node);
        self.sure.retain(|(seen, _)| *seen != node);
    }

    pub(super) fn update(&mut self, world: &World, backups: &BTreeMap<usize, Backup>) {
        let (now, earlier) = (world.now(), std::mem::take(&mut self.in_touch_since));
        self.sure.retain(|(_, peer)| world.host(*peer).memory != Memory::Lost);
        let sound = world.hosts().filter(|it| it.is_sound()).map(|it| it.number).collect_vec();
        for (&node, backup) in backups.iter().filter(|(node, _)| sound.contains(node)) {
            // A restored node takes no call from a key that its anchor lacks.
            let is_known = |peer| backup.anchor.present().includes(world.plot.address(peer));
            let has_moved_on = world.host(node).has_synced_since(backup);
            for &peer in sound.iter().filter(|it| has_moved_on && **it != node && is_known(**it)) {
                if is_clear(world, node, Place::Node(peer)) {
                    let since = earlier.get(&(node, peer)).copied().unwrap_or(now);
                    self.in_touch_since.insert((node, peer), since);
                    self.sure.extend((now - since >= TIME_TO_SIGHT).then_some((node, peer)));
                }
            }
        }
    }
}

/// Those who can tell a restored machine what it has lost.
pub(super) struct Informers<'a> {
    pub(super) world: &'a World,
    /// A client that has confirmed the latest change.
    pub(super) monitor: Option<Monitor>,
    pub(super) observations: Observations,
}

impl Informers<'_> {
    /// Keeps the condition for `node`, which has just been restored, until it needs nobody's word.
    pub(super) async fn guard(&self, node: usize, mut has_memory: bool) {
        let (world, mut is_held) = (self.world, false);
        if could_fork(world, node) {
            tracing::info!(node, "restored with a majority of its old anchor unaware");
        }
        if has_memory && self.is_in_sight(node) {
            tracing::info!(node, "restored with its memory");
        }
        let watch = || {
            let is_over = world.now() >= LAST_GUARD || world.host(node).duty != Duty::Enlisted;
            has_memory &= !is_over && !world.host(node).node().is_some_and(|it| it.is_past_gate());
            let is_at_risk = !is_over && could_fork(world, node);
            let is_untold = is_at_risk && !self.can_tell_of_the_change(node);
            let must_hold = is_untold && self.has_false_assurance(node);
            if must_hold && !is_held || has_memory && (is_untold || !self.is_in_sight(node)) {
                world.host(node).cut_power();
                has_memory = false;
            }
            match (std::mem::replace(&mut is_held, must_hold), must_hold) {
                (false, true) => world.host(node).ail(|it| it.outages += 1),
                (true, false) => world.host(node).ail(|it| it.outages -= 1),
                _ => {}
            }
            is_over || !has_memory && !unaware(world).contains(&node)
        };
        world.until(watch).await;
    }

    /// Whether a thief could complete what the boot gate of `node` waits for.
    fn has_false_assurance(&self, node: usize) -> bool {
        let members = self.world.host(node).anchor.saved().present().addresses();
        self.world.stolen_keys().iter().any(|key| members.contains(key))
    }

    fn is_in_sight(&self, node: usize) -> bool {
        let mut peers = self.observations.sure.iter().filter(|it| it.0 == node).map(|it| it.1);
        peers.any(|it| self.reaches(node, it) && self.world.host(it).memory != Memory::Lost)
    }

    fn can_tell_of_the_change(&self, node: usize) -> bool {
        let world = self.world;
        let own = world.host(node).anchor.saved().latest().serial;
        let knows = |peer: &usize| {
            let anchor = world.host(*peer).anchor.saved();
            anchor.latest().serial > own && anchor.has_vote(world.plot.address(*peer))
        };
        self.monitor.is_some() && is_clear(world, node, Monitor::PLACE)
            || (0..world.plot.keys.len()).filter(knows).any(|peer| self.reaches(node, peer))
    }

    fn reaches(&self, node: usize, peer: usize) -> bool {
        self.world.host(peer).is_running() && is_clear(self.world, node, Place::Node(peer))
    }
}

fn is_clear(world: &World, node: usize, other: Place) -> bool {
    let place = Place::Node(node);
    world.network.is_clear((place, other)) && world.network.is_clear((other, place))
}

/// The nodes whose anchors are behind another's, and that hold no proof of that.
pub(super) fn unaware(world: &World) -> Vec<usize> {
    let serials = world.hosts().map(|host| {
        let shown = host.anchor.promotions().last().map_or(0, |it| it.proposal.serial);
        (host.number, host.anchor.saved().latest().serial, shown)
    });
    let serials = serials.collect_vec();
    let latest = serials.iter().map(|it| it.1).max().unwrap_or(0);
    let behind = serials.into_iter().filter(|&(_, own, shown)| own < latest && shown <= own);
    behind.map(|(node, ..)| node).collect()
}

/// Whether `node` is unaware, and makes a majority of its anchor with others that are, or have left.
fn could_fork(world: &World, node: usize) -> bool {
    let unaware = unaware(world);
    let aware = world.hosts().map(|it| it.number).filter(|it| !unaware.contains(it));
    let aware = aware.map(|it| world.plot.address(it)).collect_vec();
    let members = world.host(node).anchor.saved().present().addresses();
    unaware.contains(&node) && Quorum::of([members]).is_met(|it| !aware.contains(&it))
}
