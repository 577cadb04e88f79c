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
/// The syncs in a row that those and the first commit take, each of which counts on a slow host.
const SYNCS_IN_A_ROW: u32 = 4;
/// What a member's restart takes off its majority's idle time: room for one election.
const TO_REJOIN: Duration = Duration::from_secs(4);
/// A majority that was unsound for longer than a restart takes begins afresh.
const LONGEST_BREAK: Duration = Duration::from_secs(1);

/// Some nodes, each with the number of its process. A process that is killed has failed, however soon the next starts.
pub(super) type Processes = Vec<(usize, u64)>;

pub(super) fn processes(world: &World, nodes: &[usize]) -> Processes {
    nodes.iter().map(|node| (*node, world.host(*node).starts)).collect()
}

#[derive(Default)]
pub(super) struct Liveness {
    next_glance: Duration,
    majorities: BTreeMap<Vec<usize>, Standstill>,
    /// Whether each of them needs a node that censors, and so has failed too.
    needs_the_censor: bool,
}

/// The time since a sound majority last applied an entry.
struct Standstill {
    applied: LogIndex,
    processes: Processes,
    last_seen: Duration,
    idle: Duration,
    /// The greatest slowness of its own hosts in that time.
    slowness: Duration,
}

impl Liveness {
    pub(super) fn inspect(&mut self, world: &World) -> Result<()> {
        let now = world.now();
        if now < self.next_glance {
            return Ok(());
        }
        self.next_glance = now + GLANCE;
        let needs_the_censor = world.network.censor().is_some_and(|censor| {
            sound_majorities(world).all(|nodes| nodes.iter().any(|it| Place::Node(*it) == censor))
        });
        // A censor is deposed. If half have then failed, the elections for that are counted anew.
        if !std::mem::replace(&mut self.needs_the_censor, needs_the_censor) && needs_the_censor {
            self.majorities.clear();
        }
        self.majorities.retain(|_, it| now - it.last_seen <= LONGEST_BREAK);
        for nodes in sound_majorities(world) {
            let applied = nodes.iter().filter_map(|node| world.host(*node).node());
            let applied = applied.map(|node| node.inspect(|_, applied| applied)).max();
            let (applied, processes) = (applied.unwrap_or_default(), processes(world, &nodes));
            let mut slowness =
                nodes.iter().map(|it| world.host(*it).slowness()).max().unwrap_or_default();
            let mut idle = Duration::ZERO;
            // A restarted node applies its log again, which is no progress.
            let stuck = self.majorities.remove(&nodes).filter(|it| applied <= it.applied);
            if let Some(stuck) = &stuck {
                let gap = now - stuck.last_seen;
                let is_unbroken = stuck.processes == processes && gap < 2 * GLANCE;
                idle = if is_unbroken {
                    stuck.idle + gap
                } else {
                    stuck.idle.saturating_sub(TO_REJOIN)
                };
                slowness = slowness.max(stuck.slowness);
            }
            let patience = PATIENCE + SYNCS_IN_A_ROW * slowness;
            ensure!(idle < patience, "{nodes:?} are sound, yet have been idle for {idle:?}");
            let applied = stuck.map_or(applied, |it| it.applied);
            let standstill = Standstill { applied, processes, last_seen: now, idle, slowness };
            self.majorities.insert(nodes, standstill);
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

#[cfg(test)]
mod tests {
    use coppice_lab::cast::Seed;

    use super::*;
    use crate::plot::Plot;
    use crate::{log_watch, system_clock};

    const HANG_AT: Duration = Duration::from_secs(10);

    /// Every log hangs, unknown to the check, and the `victims` are killed `every` so many seconds. Gives the
    /// time from then until the check fails, if it does.
    fn time_to_fail(victims: &[usize], every: u64) -> Option<Duration> {
        system_clock::set(Duration::ZERO);
        log_watch::begin(false);
        let mut plots = (0..).map(|seed| Plot::draw(Seed(seed)));
        let world = World::new(plots.find(|plot| plot.size() == 3).unwrap());
        let (mut check, mut next_kill) = (Liveness::default(), HANG_AT);
        while world.now() < HANG_AT + 2 * PATIENCE {
            system_clock::set(world.now());
            if world.now() >= next_kill {
                victims.iter().for_each(|victim| world.host(*victim).kill());
                next_kill += Duration::from_secs(every);
            }
            for host in world.hosts() {
                let hangs = world.now() >= HANG_AT && host.node().is_some();
                host.disks.log.set_sync_time(if hangs { 10 * PATIENCE } else { Duration::ZERO });
            }
            world.run().unwrap();
            if check.inspect(&world).is_err() {
                return Some(world.now() - HANG_AT);
            }
        }
        None
    }

    #[test]
    fn an_idle_majority_is_reported_in_time_though_the_third_node_keeps_restarting() {
        assert!(time_to_fail(&[2], 3).is_some_and(|time| time <= PATIENCE + 2 * GLANCE));
    }

    #[test]
    fn a_node_that_is_killed_between_two_glances_was_not_sound() {
        assert_eq!(time_to_fail(&[1, 2], 3), None);
    }

    #[test]
    fn kills_now_and_then_do_not_hide_an_idle_majority() {
        assert!(time_to_fail(&[1, 2], 7).is_some());
    }
}
