//! `Market::apply`, under any rules and any run of commands.
//!
//! Random commands would all be refused. So the input chooses a `genesis` and then `moves`, each of
//! which is filled in from the market's present state: claim *an offer that was made*, forge *a
//! lease that is held*. The `referee` holds the market to its promises after every command, with
//! `books` and `stories` that it keeps from the events alone.

mod amendments;
mod books;
mod bridge;
mod clients;
mod custody;
mod fleet;
mod genesis;
mod idleness;
mod make_good;
mod membership;
mod mischief;
mod moves;
mod owners;
mod prices;
mod programs;
mod quotes;
mod referee;
mod spans;
mod stories;
mod terms;

use coppice_market::{Market, Rules};
use coppice_proof::Digest;

use self::bridge::Bridged;
use self::clients::Clients;
use crate::dice::Dice;
use crate::noise;

/// Bounds the time that one input can take.
const MOST_COMMANDS: usize = 4_000;
const PINNED_RUNS: u64 = 128;
const BRIDGED_RUNS: u64 = 32;
/// How many seeds open with each story. A bug that one variant in ten shows is then missed once in 800.
const VARIANTS: u64 = 64;

pub(crate) fn commands(input: &[u8]) {
    let mut clients = play(&mut Dice(input));
    check_handover(clients.market());
    let rules = clients.market().rules();
    // Wild rules may rightly stop all work, with leases that last for ever or proofs of no bytes.
    if *rules == (Rules { policy: rules.policy, ..Rules::default() }) && clients.settle_amendments()
    {
        clients.finish_every_batch();
    }
}

pub(crate) fn bridged_commands(input: &[u8]) {
    let mut bridged = play_bridged(&mut Dice(input));
    check_handover(bridged.clients.market());
    bridged.wind_up();
}

pub(crate) fn bridged_seeds() -> Vec<Vec<u8>> {
    (0..BRIDGED_RUNS).map(|seed| noise(seed, 1_000)).collect()
}

/// The next release gets a market as a tree of CBOR values, which cannot tell `Some(None)` from `None`.
fn check_handover(market: &Market) {
    let tree = ciborium::Value::serialized(market).expect("a market can be handed over");
    let taken_over: Market = tree.deserialized().expect("and taken over");
    assert!(taken_over == *market, "a hand-over lost something");
}

/// Long runs of any moves, and short ones that tell one story in an ordinary market.
pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let opening = &plain_opening();
    let stories = (0..moves::STORIES).flat_map(|story| {
        (0..VARIANTS).map(move |seed| [opening.clone(), vec![story], noise(seed, 16)].concat())
    });
    (0..32).map(|seed| noise(seed, 1_000)).chain(stories).collect()
}

/// The input that makes the plainest choices, up to the first move.
fn plain_opening() -> Vec<u8> {
    let zeros = [0; 256];
    let mut dice = Dice(&zeros);
    Clients::new(&genesis::draw(&mut dice)).open_for_business(&mut dice);
    zeros[dice.0.len()..].to_vec()
}

/// Markets in the middle of their work.
pub(crate) fn specimens() -> Vec<Market> {
    (0..4).map(|seed| play(&mut Dice(&noise(seed, 300))).market().clone()).collect()
}

/// Commits to every answer, event and final state in the same runs of commands every time.
pub fn behaviour() -> Digest {
    let plain = (0..PINNED_RUNS).map(|seed| play(&mut Dice(&noise(seed, 1_000))));
    let bridged = bridged_seeds().into_iter().map(|it| play_bridged(&mut Dice(&it)).clients);
    let digest = |it: Clients| Digest::of_value("run", &(it.referee.outcomes, it.market()));
    Digest::of_value("behaviour", &Vec::from_iter(plain.chain(bridged).map(digest)))
}

fn play(dice: &mut Dice) -> Clients {
    let mut clients = Clients::new(&genesis::draw(dice));
    clients.open_for_business(dice);
    while !dice.is_spent() && clients.referee.commands < MOST_COMMANDS {
        clients.make_a_move(dice);
    }
    clients
}

fn play_bridged(dice: &mut Dice) -> Bridged {
    let mut bridged = Bridged::found(dice);
    bridged.clients.open_for_business(dice);
    while !dice.is_spent() && bridged.clients.referee.commands < MOST_COMMANDS {
        bridged.make_a_move(dice);
    }
    bridged
}
