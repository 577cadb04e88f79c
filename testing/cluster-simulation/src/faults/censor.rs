//! The leader keeps some provers' requests out of the log, and is sound in all else.

use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::network::{Censor, Impairment, Link, Place, SITES};
use crate::plot::CHAOS;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    // The cluster never gets smaller than three, so one liar is a minority.
    let Some(node) = world.leader().filter(|_| world.network.censor().is_none()) else {
        return strike.crash_instead().await;
    };
    // To outlast a lease it must go on for longer than most faults do.
    strike.length = (4 * strike.length).min(CHAOS.saturating_sub(world.now()));
    let (stage, draws) = (&world.plot.stage, &mut strike.draws);
    let mut victims: Vec<_> = stage.cast.provers.iter().map(|it| stage.address_of(it)).collect();
    let everyone: bool = draws.random();
    victims.retain(|_| everyone || draws.random());
    let (place, alters) = (Place::Node(node), draws.random());
    world.network.set_censor(Some(Censor { place, victims, alters }));

    // What it is sent directly does not pass the network again, so it must be lost on the way in.
    let to_it = (0..SITES).map(|site| -> Link { (Place::Site(site), place) });
    let silence = Impairment { links: to_it.collect(), loss: 1.0, delay: Default::default() };
    world.network.impair(strike.number, silence);
    strike.last(DISTURBANCE, &[node]).await;
    world.network.mend(strike.number);
    world.network.set_censor(None);
}
