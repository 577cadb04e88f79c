//! The leader drops every segment of some other members, whoever proposes it. It must be deposed.

use std::time::Duration;

use futures::future::join;
use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::network::{Censorship, Place};
use crate::world::World;

/// As `docs/guarantees.md` promises.
const DEPOSED_WITHIN: Duration = Duration::from_secs(15);
const GLANCE: Duration = Duration::from_millis(100);

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let Some(leader) = world.leader() else { return };
    let (members, mut victims) = (world.quorum().members(), strike.line_up());
    victims.retain(|node| *node != leader && members.contains(&world.plot.address(*node)));
    victims.truncate(strike.draws.random_range(1..=2));
    let authors = victims.iter().map(|node| world.plot.address(*node)).collect();
    world.network.censor(strike.number, Censorship { leader: Place::Node(leader), authors });

    strike.length = DEPOSED_WITHIN + 2 * GLANCE;
    let is_at_fault =
        || world.leader() == Some(leader) && is_undisturbed(world) && !victims.is_empty();
    let watch = async {
        let end = world.now() + DEPOSED_WITHIN;
        // A process that is killed may be back between two glances, with its timers started afresh.
        let starts = || world.hosts().map(|host| host.starts).sum::<u64>();
        let first = starts();
        while is_at_fault() && world.quorum().members() == members && starts() == first {
            assert!(world.now() < end, "node {leader} censors {victims:?}, and still leads");
            world.sleep(GLANCE).await;
        }
    };
    join(strike.last(DISTURBANCE, &victims), watch).await;
    world.network.mend(strike.number);
}

/// Whether every member is well and reaches every other.
fn is_undisturbed(world: &World) -> bool {
    let members = world.quorum().members();
    let is_member = |node| members.contains(&world.plot.address(node));
    world.hosts().all(|host| !is_member(host.number) || host.should_serve())
        && world.network.is_all_clear()
}
