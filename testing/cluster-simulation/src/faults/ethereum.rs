//! Any number of the coordinators' Ethereum nodes are away, or a minority of them lie in concert.

use std::time::Duration;

use coppice_proof::Address;
use coppice_testbed::Condition;
use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::chain::Ethereum;
use crate::plot::{CHAOS, pick};

const LONGEST_REST: Duration = Duration::from_secs(8);

/// One trouble after another, until the chaos is over.
pub(super) async fn inflict(mut strike: Strike<'_>, ethereum: &Ethereum) {
    let world = strike.world;
    loop {
        world.sleep(strike.draws.random_range(LONGEST_REST / 4..LONGEST_REST)).await;
        let longest = Duration::from_secs(pick(&mut strike.draws, [3, 10, 25]));
        strike.length = strike.draws.random_range(longest / 3..longest);
        if world.now() + strike.length > CHAOS {
            return;
        }
        match strike.draws.random_ratio(1, 3) {
            true => go_away(&mut strike, ethereum).await,
            false => lie(&mut strike, ethereum).await,
        }
        ethereum.nodes.iter().for_each(|node| node.set(Condition::Sound));
    }
}

/// It is on no record, so it excuses nothing.
async fn go_away(strike: &mut Strike<'_>, ethereum: &Ethereum) {
    let nodes = if strike.draws.random() { strike.victims() } else { strike.line_up() };
    tracing::info!(?nodes, length = ?strike.length, "fault: ethereum_outage");
    for node in nodes {
        ethereum.nodes[node]
            .set(pick(&mut strike.draws, [Condition::Refusing, Condition::Hanging]));
    }
    strike.world.sleep(strike.length).await;
}

async fn lie(strike: &mut Strike<'_>, ethereum: &Ethereum) {
    let (world, finalized) = (strike.world, ethereum.chain.lock().finalized);
    let lies = [
        Condition::StuckAt(strike.draws.random_range(0..=finalized)),
        Condition::Hasty,
        Condition::Inventing(Address([66; 20])),
        Condition::Forging,
        Condition::Freezing,
        Condition::Misdating(pick(&mut strike.draws, [1, u64::MAX])),
    ];
    let lie = pick(&mut strike.draws, lies);
    tracing::info!(liars = ?ethereum.liars, "Ethereum nodes lie: {lie:?}");
    ethereum.liars.iter().for_each(|node| ethereum.nodes[*node].set(lie));
    if lie != Condition::Forging {
        return world.sleep(strike.length).await;
    }
    // Their coordinators leave service, and need a recent block to return, as they do after a reboot.
    let end = world.now() + strike.length;
    let doubt = world.until(|| {
        strike.each(&ethereum.liars, |host| host.forget_service());
        world.now() >= end
    });
    futures::join!(strike.last(DISTURBANCE, &ethereum.liars), doubt);
}
