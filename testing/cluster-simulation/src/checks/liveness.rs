//! A sound majority keeps working, whatever is happening to the rest, and waits for none of them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppice_consensus::LogIndex;
use coppice_proof::Address;
use itertools::Itertools;

use crate::network::Place;
use crate::world::World;

const GLANCE: Duration = Duration::from_millis(200);
/// Room for several elections.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Liveness {
    next_glance: Duration,
    /// Each sound majority, the furthest that it has applied, and since when.
    majorities: BTreeMap<Vec<usize>, (LogIndex, Duration)>,
    /// Whether each of them needs a node that censors, and so has failed too.
    needs_the_censor: bool,
}

impl Liveness {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        let now = world.now();
        if now < self.next_glance {
            return Ok(());
        }
        self.next_glance = now + GLANCE;
        let mut earlier = std::mem::take(&mut self.majorities);
        let needs_the_censor = world.network.censor().is_some_and(|censor| {
            sound_majorities(world).all(|nodes| nodes.iter().any(|it| Place::Node(*it) == censor))
        });
        // A censor is deposed. If half have then failed, the elections for that are counted anew.
        if !std::mem::replace(&mut self.needs_the_censor, needs_the_censor) && needs_the_censor {
            earlier.clear();
        }
        for nodes in sound_majorities(world) {
            let applied = nodes.iter().filter_map(|node| world.host(*node).node());
            let applied = applied.map(|node| node.inspect(|_, applied| applied)).max();
            let applied = applied.unwrap_or_default();
            let stuck = earlier.get(&nodes).filter(|(then, _)| *then == applied);
            let since = stuck.map_or(now, |(_, since)| *since);
            ensure!(now - since < PATIENCE, "{nodes:?} are sound, yet idle since {since:?}");
            self.majorities.insert(nodes, (applied, since));
        }
        Ok(())
    }
}

/// The sets of nodes that are well, have passed the boot gate since their machines last rebooted,
/// and reach each other.
pub(super) fn sound_majorities(world: &World) -> impl Iterator<Item = Vec<usize>> {
    let sound: Vec<_> =
        world.hosts().filter(|host| host.should_serve()).map(|it| it.number).collect();
    let quorum = world.quorum();
    sound.into_iter().powerset().filter(move |nodes| {
        let is_among = |it: Address| nodes.iter().any(|node| world.plot.address(*node) == it);
        let places = nodes.iter().copied().map(Place::Node);
        let mut links = places.clone().cartesian_product(places).filter(|(from, to)| from != to);
        quorum.is_met(is_among) && links.all(|link| world.network.is_clear(link))
    })
}
