//! A prover that forged a level-7 merge gets few jobs afterwards, and cannot buy them back with
//! misses that cost no stake.

use coppice_market::BatchChange::Final;
use coppice_market::*;
use coppice_proof::Address;

use crate::world::*;

/// Ben takes this share of Ada's time, in percent. So Ada is preferred while she is trusted.
const BENS_TIME: u64 = 160;
/// How many low jobs Ada delivers on time after her forgery. It is too few to make up for one.
const GOOD_JOBS: u32 = 12;
/// How many leaves she holds at once and delivers slowly, but before they expire.
const SLOW_LEAVES: u32 = 24;

/// The only prover with slots proves the batch, taking `percent` of the declared time for each job.
/// It stops at the first offer at `last_level`, if there is one.
fn prove(world: &mut World, prover: Address, sequence: u64, percent: u64, last_level: Option<u8>) {
    for _ in 0..1_000 {
        let offers = world.assignments(prover);
        let is_last = |offer: &Assignment| Some(offer.lease.job.position.level) == last_level;
        if world.story().contains(&(Final, sequence)) || offers.iter().any(is_last) {
            return;
        }
        offers.iter().for_each(|offer| _ = world.claim(offer).unwrap());
        let work = offers.iter().map(|offer| offer.work.0).max().unwrap_or(1_000);
        world.wait(Span(work * percent / 100));
        offers.iter().for_each(|offer| _ = world.deliver(offer).unwrap());
    }
    panic!("{prover} is offered too little to finish batch {sequence}");
}

/// Ada proves batch 0 up to level 7 and, if `forges`, forges one merge there. Ben finishes it.
/// Batch 1 is then open, and nobody has a slot.
fn after_level_7(forges: bool) -> World {
    let mut world = World::new(Policy::Race, 8);
    world.join(ADA, 256);
    world.submit(kestrel(0)).unwrap();
    prove(&mut world, ADA, 0, 100, Some(7));
    let merges = world.assignments(ADA);
    merges.iter().for_each(|merge| _ = world.claim(merge).unwrap());
    world.announce(ADA, 0).unwrap();
    world.wait(Span(MERGE.0));
    for (index, merge) in merges.iter().enumerate().rev() {
        if forges && index == 0 { world.forge(merge) } else { world.deliver(merge) }.unwrap();
    }
    world.join(BEN, 256);
    prove(&mut world, BEN, 0, BENS_TIME, None);
    world.announce(BEN, 0).unwrap();
    world.submit(kestrel(1)).unwrap();
    world
}

/// Ada takes `count` jobs at once, and delivers each after `percent` of its declared time.
fn ada_delivers(world: &mut World, count: u32, percent: u64) {
    world.announce(ADA, count).unwrap();
    let mut offers = world.assignments(ADA);
    assert_eq!(offers.len(), count as usize, "nobody else has a slot");
    offers.iter().for_each(|offer| _ = world.claim(offer).unwrap());
    world.announce(ADA, 0).unwrap();
    offers.sort_by_key(|offer| offer.work);
    for offer in &offers {
        let done_at = offer.offered_at + Span(offer.work.0 * percent / 100);
        world.wait(done_at - world.market.lease_time());
        world.deliver(offer).unwrap();
    }
}

/// Ada delivers her good jobs and Ben finishes batch 1. Returns how many of batch 2's leaves go
/// to Ada, when each of the two has slots for all of them.
fn leaves_offered_to_ada(mut world: World) -> usize {
    ada_delivers(&mut world, GOOD_JOBS, 100);
    world.announce(BEN, 256).unwrap();
    prove(&mut world, BEN, 1, BENS_TIME, None);
    world.announce(ADA, 256).unwrap();
    world.submit(kestrel(2)).unwrap();
    world.assignments(ADA).len()
}

fn fork(world: &World) -> World {
    let (market, events) = (world.market.clone(), world.events.clone());
    World {
        market,
        events,
        workloads: world.workloads.clone(),
        boots: world.boots.clone(),
        ..*world
    }
}

#[test]
fn a_forger_is_offered_far_less_than_an_honest_prover() {
    let [honest, forger] = [false, true].map(|forges| leaves_offered_to_ada(after_level_7(forges)));
    assert!(forger < honest / 2, "{forger} leaves after a forgery, and {honest} without");
}

#[test]
fn a_lapsed_offer_does_not_help_a_forger() {
    let mut world = after_level_7(true);
    let without = leaves_offered_to_ada(fork(&world));

    world.announce(ADA, 1).unwrap();
    world.offer_to(ADA);
    world.wait(world.market.rules().offer_lifetime.scaled(2, 1));
    assert_eq!(world.market.prover(ADA).unwrap().standing, Standing::Paused);
    let with = leaves_offered_to_ada(world);
    assert!(with <= without, "{with} leaves after a lapse, and {without} without");
}

#[test]
fn a_paused_prover_that_was_slashed_is_not_told_that_nothing_was_lost() {
    let mut world = after_level_7(true);
    world.announce(ADA, 1).unwrap();
    world.offer_to(ADA);
    world.wait(world.market.rules().offer_lifetime.scaled(2, 1));
    let ProverReport { outlook, explanation, prover, .. } = world.market.prover_report(ADA);
    assert!(outlook == Outlook::Paused && prover.unwrap().tally.slashed > Amount::ZERO);
    assert!(!explanation.contains("lost"), "{explanation}");
}

#[test]
fn proofs_that_run_a_little_long_do_not_help_a_forger() {
    let forged = after_level_7(true);
    let without = leaves_offered_to_ada(fork(&forged));
    // Some of these are past the due time, wherever the scheduler sets it.
    for percent in [125, 150, 175] {
        let mut world = fork(&forged);
        ada_delivers(&mut world, SLOW_LEAVES, percent);
        let with = leaves_offered_to_ada(world);
        assert!(with <= without, "{with} leaves after proofs at {percent}%, and {without} without");
    }
}
