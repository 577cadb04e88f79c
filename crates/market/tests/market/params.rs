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

/// The genesis with each of the market's own rules at each extreme, or why that is refused.
fn with_extreme_rules() -> impl Iterator<Item = (String, Result<Genesis, GenesisError>)> {
    let usual = serde_json::to_value(Rules::default()).unwrap();
    let numbers = usual.as_object().unwrap().iter().filter(|(_, value)| value.is_u64());
    let extremes = EXTREMES.into_iter().chain([MAX_SLOTS.into(), u32::MAX.into()]);
    let pairs = numbers.flat_map(|(name, _)| extremes.clone().map(|value| (name.clone(), value)));
    Vec::from_iter(pairs).into_iter().filter_map(move |(name, value)| {
        let mut rules = usual.clone();
        rules[&name] = value.into();
        let genesis =
            Genesis { rules: serde_json::from_value(rules).ok()?, ..genesis(Policy::Race) };
        Some((name, genesis.validate().map(|()| genesis)))
    })
}

#[test]
fn each_rule_is_refused_by_name_or_harmless_at_its_extremes() {
    for (name, genesis) in with_extreme_rules() {
        let genesis = match genesis {
            Ok(genesis) => genesis,
            Err(error) => {
                assert!(error.to_string().contains(&name), "{name}: {error}");
                continue;
            }
        };
        let (mut events, slots) = (Vec::new(), genesis.rules.max_slots);
        let market = Market::new(&genesis, &mut events);
        let mut world = World {
            market,
            events,
            workloads: Default::default(),
            boots: Default::default(),
            takes_custody: true,
        };
        world.clocks_read(Timestamp(1_000_000));
        let terms = Registration { backlog_limit: 1, ..registration(kestrel(0).rollup, 1) };
        let is_registered = world.order(OPERATOR, Instruction::Register(terms)).is_ok();
        _ = world.order(ADA, Instruction::Stake(STAKE));
        for name in 0..if name == "max_slots" { MAX_MACHINES } else { 2 } {
            let (machine, systems) = (name.to_string().parse().ok(), vec![system()]);
            let said = Announcement { machine, ..Announcement::new(1, slots, systems) };
            _ = world.market.apply(Command::Announce(signed(ADA, said)), &mut world.events);
        }
        _ = is_registered.then(|| world.submit(kestrel(0)));
        for (is_valid, offer) in [true, false].into_iter().zip(world.assignments(ADA)) {
            _ = world.claim(&offer);
            _ = world.apply(Command::Deliver(world.delivery(&offer, is_valid)));
        }
        world.wait(Span::seconds(3));
        _ = world.order(ADA, Instruction::Unbond(Amount(1)));
        world.market.prover_report(ADA);
    }
}

/// Its rewards would add up to more than there is in its escrow.
#[test]
fn a_batch_whose_fee_has_no_sum_is_refused_even_to_the_owner_of_all_the_money() {
    let mut genesis =
        Genesis { balances: [(OPERATOR, Amount(u64::MAX))].into(), ..genesis(Policy::Race) };
    let Rules { price, registration_fee, storage_price, .. } = &mut genesis.rules;
    (price.0, registration_fee.0, storage_price.0) = (u64::MAX, 0, 0);
    let mut world = World::starting_from(&genesis, 1);
    assert_eq!(refused(world.submit(kestrel(0))), RefusalCode::InsufficientFunds);
}
