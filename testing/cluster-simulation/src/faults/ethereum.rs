//! Any number of the coordinators' Ethereum nodes are away, or a minority of them lie in concert, or each lies
//! in its turn.

use std::time::Duration;

use coppice_lab::cast::Draws;
use coppice_proof::Address;
use coppice_testbed::Condition;
use rand::Rng;
use rand::seq::SliceRandom;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::chain::Ethereum;
use crate::log_watch::count;
use crate::plot::{CHAOS, pick};
use crate::world::World;

const LONGEST_REST: Duration = Duration::from_secs(8);
/// A coordinator reads its node each second, and a word counts once it has been repeated.
const LONGEST_TURN: Duration = Duration::from_secs(4);

/// One trouble after another, until the chaos is over.
pub(super) async fn inflict(mut strike: Strike<'_>, ethereum: &Ethereum) {
    let world = strike.world;
    let mut turns = Some(world.plot.seed.draws("turns", 0));
    loop {
        world.sleep(strike.draws.random_range(LONGEST_REST / 4..LONGEST_REST)).await;
        let longest = Duration::from_secs(pick(&mut strike.draws, [3, 10, 25]));
        strike.length = strike.draws.random_range(longest / 3..longest);
        if world.now() + strike.length > CHAOS {
            return;
        }
        match strike.draws.random_ratio(1, 3) {
            true => go_away(&mut strike, ethereum).await,
            false => {
                let lie = lie(&mut strike, ethereum).await;
                if let Some(draws) = turns.take_if(|_| would_be_believed(lie)) {
                    pass_on(lie, world, ethereum, draws).await;
                }
            }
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

async fn lie(strike: &mut Strike<'_>, ethereum: &Ethereum) -> Condition {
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
        world.sleep(strike.length).await;
        return lie;
    }
    // Their coordinators leave service, and need a recent block to return, as they do after a reboot.
    let end = world.now() + strike.length;
    let doubt = world.until(|| {
        strike.each(&ethereum.liars, |host| host.forget_service());
        world.now() >= end
    });
    futures::join!(strike.last(DISTURBANCE, &ethereum.liars), doubt);
    lie
}

/// Whether a majority that told it at once would do harm for good.
fn would_be_believed(lie: Condition) -> bool {
    use Condition::*;
    matches!(lie, Hasty | Inventing(_) | Freezing | Misdating(u64::MAX))
}

/// Every other node tells the liars' `lie`, alone, from the instant at which the last has stopped. That
/// one mostly goes away, so its coordinator cannot take its word back.
async fn pass_on(lie: Condition, world: &World, ethereum: &Ethereum, mut draws: Draws) {
    let mut others = Vec::from_iter(world.hosts().map(|it| it.number));
    others.retain(|it| !ethereum.liars.contains(it));
    others.shuffle(&mut draws);
    let mut last = ethereum.liars.clone();
    for node in others {
        let turn = draws.random_range(LONGEST_TURN / 2..LONGEST_TURN);
        if world.now() + turn > CHAOS {
            return;
        }
        for last in std::mem::replace(&mut last, vec![node]) {
            let ends = [Condition::Refusing, Condition::Hanging, Condition::Sound];
            ethereum.nodes[last].set(pick(&mut draws, ends));
        }
        tracing::info!(node, "an Ethereum node lies in its turn: {lie:?}");
        ethereum.nodes[node].set(lie);
        world.sleep(turn).await;
    }
    count("bridge: every node has lied in its turn".into());
}
