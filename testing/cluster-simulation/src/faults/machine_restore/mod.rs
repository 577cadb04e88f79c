//! Whole machines are restored from backups: both disks, the trust anchor, and sometimes the memory.
//!
//! The restored are a minority of the present members, but may be a majority of those in their old
//! anchors. Nothing may be lost, whether or not anybody reaches them, within two [`limits`].

mod limits;
mod past;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use itertools::Itertools;
use rand::Rng;

use self::limits::{Informers, unaware};
use self::past::Past;
use super::strike::DISTURBANCE;
use super::{Strike, churn};
use crate::clients::administrator::Change;
use crate::clients::monitor::Monitor;
use crate::host::Backup;
use crate::network::{Impairment, Place};
use crate::plot::{CHAOS, pick};
use crate::world::World;

/// How long a change of members is waited for. A restore may also strike in the middle of one.
const CHANGE_PATIENCE: Duration = Duration::from_secs(15);
/// How long the restored nodes are left to themselves, or to a client. A node that boots has
/// stopped listening, and could have been elected, well before.
const ALONE: Duration = Duration::from_secs(8);

/// Restores machines across whatever the other faults have done meanwhile.
pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let mut past = Past::back_up(world, None);
    let age = strike.draws.random_range(Duration::from_secs(3)..Duration::from_secs(15));
    past.wait(age.min(CHAOS.saturating_sub(world.now() + strike.length)), || false).await;
    restore(strike, past, None).await;
}

/// Changes the members, or signs a rollback, once or twice, perhaps while one of them is away, and then restores machines.
pub(super) async fn across_changes(mut strike: Strike<'_>) {
    let world = strike.world;
    let stages = strike.draws.random_ratio(2, 3).then(|| world.plot.seed.draws("backups", 0));
    let (mut past, monitor) = (Past::back_up(world, stages), Monitor::start(world));
    let founders = strike.line_up();
    if founders.len() >= 3 && strike.draws.random_ratio(2, 3) {
        cut_off(&strike, &founders[..1]);
        strike.record_prelude(&founders[..1]);
    }
    for _ in 0..pick(&mut strike.draws, [1, 1, 2]) {
        if strike.draws.random_ratio(1, 6) && world.roll_back() {
            // Every node restarts for it, and that goes on record like any other fault.
            let draws = world.plot.seed.draws("signed rollback", 0);
            let restart =
                Strike { name: "signed_rollback", length: Duration::ZERO, draws, ..strike };
            restart.last(DISTURBANCE, &Vec::from_iter(world.member_sets().remove(0))).await;
        } else if world.member_sets().len() == 1
            && let Some(members) = (0..8).find_map(|_| choose(&mut strike))
        {
            let has_false_start = strike.draws.random_ratio(1, 8);
            tracing::info!(?members, "the members change after a backup");
            world.change_members(Change { members, has_false_start });
        }
        past.wait(CHANGE_PATIENCE, || world.member_sets().len() == 1).await;
    }
    past.wait(strike.draws.random_range(Duration::ZERO..Duration::from_secs(6)), || false).await;
    world.network.mend(strike.number);
    restore(strike, past, Some(monitor)).await;
}

/// Half the time two newcomers join, which leaves the most old members to be restored.
fn choose(strike: &mut Strike<'_>) -> Option<BTreeSet<usize>> {
    let (present, spares) = (strike.world.member_sets().remove(0), strike.world.spares());
    match spares.first_chunk::<2>().filter(|_| strike.draws.random()) {
        Some(newcomers) => Some(present.into_iter().chain(*newcomers).collect())
            .filter(|it| strike.world.may_change_to(it)),
        None => churn::choose(strike),
    }
}

/// Cuts the links between `nodes` and the other nodes, until the strike mends them.
fn cut_off(strike: &Strike<'_>, nodes: &[usize]) {
    cut_off_from(strike, nodes, (0..strike.world.plot.keys.len()).map(Place::Node));
}

fn cut_off_from(strike: &Strike<'_>, nodes: &[usize], all: impl Iterator<Item = Place> + Clone) {
    let is_inside = |place: &Place| matches!(place, Place::Node(node) if nodes.contains(node));
    let pairs = all.clone().cartesian_product(all);
    let links = pairs.filter(|(from, to)| is_inside(from) != is_inside(to)).collect();
    let cut = Impairment { links, loss: 1.0, delay: Duration::ZERO };
    strike.world.network.impair(strike.number, cut);
}

async fn restore(mut strike: Strike<'_>, mut past: Past<'_>, monitor: Option<Monitor>) {
    let world = strike.world;
    let mut restored = Vec::new();
    for node in strike.line_up() {
        let Some(backup) = past.backups.remove(&node) else { continue };
        if may_restore(world, node, &backup)
            && (restored.is_empty() || strike.draws.random_bool(0.9))
        {
            let has_memory = strike.draws.random_ratio(if monitor.is_some() { 1 } else { 3 }, 4);
            world.host(node).restore(backup, has_memory);
            restored.push((node, has_memory));
        }
    }
    let unaware = unaware(world);
    let is_alone = monitor.is_some() && !unaware.is_empty() && strike.draws.random_ratio(3, 4);
    let monitor = monitor.filter(|it| it.knows_the_members(world) && strike.draws.random());
    if is_alone && monitor.is_some() {
        tracing::info!("only a client can tell restored machines of the change");
        cut_off(&strike, &unaware);
    } else if is_alone {
        tracing::info!("nobody can tell restored machines of the change");
        cut_off_from(&strike, &unaware, world.places());
    }
    let informers = Informers { world, monitor, observations: past.observations };
    let guards = restored.iter().map(|&(node, has_memory)| informers.guard(node, has_memory));
    let mending = async {
        world.sleep(if is_alone { ALONE } else { Duration::ZERO }).await;
        world.network.mend(strike.number);
    };
    let nodes = restored.iter().map(|(node, _)| *node).collect_vec();
    join(join(strike.last(DISTURBANCE, &nodes), mending), join_all(guards)).await;
}

/// A member that the others can spare, and whose old anchor has no majority of removed keys. One
/// that missed the latest change is left as it is, since it has nothing of that to forget.
fn may_restore(world: &World, node: usize, backup: &Backup) -> bool {
    let members = world.member_sets().pop().expect("there are members");
    let then = backup.anchor.present();
    let stayers = members.iter().filter(|it| then.includes(world.plot.address(**it))).count();
    members.contains(&node)
        && 2 * stayers >= then.members.len()
        && !unaware(world).contains(&node)
        && world.can_spare(node)
}
