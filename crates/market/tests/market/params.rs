//! No number of the scheduler that a genesis file may hold makes the market panic or loop.

use coppice_market::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::world::*;

const EXTREMES: [u64; 7] = [0, 1, 3, 255, 1_000_000, 1 << 32, u64::MAX];

/// The `genesis` with one number changed, if that is valid.
fn with(mut genesis: Genesis, name: &str, value: u64) -> Option<Genesis> {
    let mut params = serde_json::to_value(genesis.rules.scheduler).unwrap();
    params[name] = value.into();
    genesis.rules.scheduler = serde_json::from_value(params).ok()?;
    genesis.validate().ok().map(|()| genesis)
}

/// Provers prove, stall and ignore their offers at random.
fn play(genesis: &Genesis, random: &mut StdRng) {
    let mut world = World::starting_from(genesis, 2);
    let provers = [ADA, BEN, address(4)];
    provers.into_iter().for_each(|prover| world.join(prover, 2));
    for step in 0..30 {
        if step % 10 == 0 {
            world.submit(kestrel(step / 10)).unwrap();
        }
        for offer in provers.map(|prover| world.assignments(prover)).concat() {
            let _ = random.random_bool(0.9).then(|| world.claim(&offer));
            let _ = (offer.expires_at.is_some() && random.random()).then(|| world.deliver(&offer));
        }
        world.wait(Span(random.random_range(1..3_000)));
        world.market.batches_at_risk(None);
    }
}

#[test]
fn each_number_is_refused_or_harmless_at_its_extremes() {
    let mut random = StdRng::seed_from_u64(1);
    for [name, ..] in Params::DOCS {
        let valid = EXTREMES.into_iter().filter_map(|it| with(genesis(Policy::Race), name, it));
        valid.for_each(|genesis| play(&genesis, &mut random));
    }
}

#[test]
fn so_are_all_at_once() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let change = |genesis: Genesis, [name, ..]: &[&str; 3]| {
            with(genesis.clone(), name, *EXTREMES.choose(&mut random).unwrap()).unwrap_or(genesis)
        };
        let genesis = Params::DOCS.iter().fold(genesis(Policy::Race), change);
        play(&genesis, &mut random);
    }
}
