//! In a fleet with idle machines a new prover gets its first job only as a trial.

use std::collections::BTreeSet;

use coppice_market::*;
use coppice_proof::{Capabilities, Work};

use crate::fleet::Fleet;
use crate::world::*;

/// Sixty measured provers, for batches of 16 leaves. Fifteen are slow, so a new one is not expected to be fast.
fn idle_fleet() -> Fleet {
    let mut fleet = Fleet::without_rollups(60, Span::ZERO);
    fleet.speeds.extend((10..25).map(|number| (address(number), 30)));
    let terms = Registration { backlog_limit: 40, ..registration(kestrel(0).rollup, 4) };
    fleet.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    prove_batches(&mut fleet, 20);
    fleet
}

/// One batch comes every 10 s.
fn prove_batches(fleet: &mut Fleet, count: usize) {
    for _ in 0..count {
        let next = fleet.world.market.rollup(kestrel(0).rollup).unwrap().next_batch();
        fleet.world.submit(next).unwrap();
        fleet.wait(Span::seconds(10));
    }
}

fn has_won(fleet: &Fleet) -> bool {
    fleet.world.market.prover(BEN).unwrap().tally.won > 0
}

#[test]
fn a_machine_that_refuses_the_rollup_holds_up_no_other_trial() {
    let mut fleet = idle_fleet();
    fleet.world.join_on(ADA, 0, &[kestrel(0).rollup]).unwrap();
    prove_batches(&mut fleet, 1);
    fleet.hire(BEN);
    prove_batches(&mut fleet, 6);
    assert!(has_won(&fleet));
}

#[test]
fn a_newcomer_that_never_saw_its_first_offer_is_still_owed_a_trial() {
    let mut fleet = idle_fleet();
    fleet.world.join(BEN, 1);
    prove_batches(&mut fleet, 6);
    let is_its_offer = |it: &&Event| matches!(it, Event::Offered(offer) if offer.prover() == BEN);
    assert_eq!(fleet.world.events.iter().filter(is_its_offer).count(), 1);

    fleet.hire(BEN);
    prove_batches(&mut fleet, 6);
    assert!(has_won(&fleet));
}

/// It was fast before its misses, so it is first in line for a trial whenever only slow machines are idle.
#[test]
fn a_fast_machine_that_refuses_the_rollup_and_has_missed_offers_stops_no_offer() {
    let mut fleet = Fleet::without_rollups(0, Span::ZERO);
    let (leaf, merge) = (Work(4_000), Work(2_000));
    fleet.register("heron", Span::seconds(600), false);
    fleet.register("tern", Span::seconds(120), false);
    fleet.world.join_on(ADA, 0, &["tern".parse().unwrap()]).unwrap();
    fleet.honest.insert(ADA);
    fleet.speeds.insert(ADA, 2_000);
    fleet.prove("heron", 3, leaf, merge);
    (10..12).for_each(|number| fleet.hire(address(number)));
    fleet.prove("tern", 2, leaf, merge);

    fleet.honest.remove(&ADA);
    for _ in 0..2 {
        fleet.prove("heron", 0, leaf, merge);
        fleet.wait(Span::seconds(10));
        let serial = fleet.world.market.prover(ADA).unwrap().announcement_serial + 1;
        let conditions =
            Conditions { refused_rollups: vec!["tern".parse().unwrap()], ..Conditions::default() };
        let said = Announcement { conditions, ..Announcement::new(serial, 1, vec![system()]) };
        fleet.apply(Command::Announce(signed(ADA, said))).unwrap();
    }
    fleet.honest.insert(ADA);
    fleet.wait(Span::seconds(15));

    let offers = fleet.world.market.offers_made();
    fleet.submit("tern", 3, leaf, merge);
    assert_eq!(fleet.world.market.offers_made(), offers + 2);
    fleet.wait(Span::seconds(120));
    assert_eq!(fleet.late("tern"), 0);
}

/// Ada's first machine has proved itself beside some `rivals`. She then starts 39 more, all with so many
/// `slots`. Returns how many of those have had an offer after 30 s, with a batch in every 10.
fn new_machines_at_work(rivals: u8, slots: u32, speed: u64) -> usize {
    let mut fleet = Fleet::with_spans();
    let start = |fleet: &mut Fleet, prover, number: u32| {
        let machine = Some(number.to_string().parse().unwrap());
        let usual = Announcement::new(1, slots, vec![system()]);
        let said = Announcement { machine, capabilities: Capabilities::ALL, ..usual };
        fleet.apply(Command::Announce(signed(prover, said))).unwrap();
    };
    for prover in (10..10 + rivals).map(address).chain([ADA]) {
        fleet.world.order(prover, Instruction::Stake(FUNDS.scaled(1, 2))).unwrap();
        fleet.honest.insert(prover);
        start(&mut fleet, prover, 0);
    }
    fleet.speeds.insert(ADA, speed);
    let terms = Registration { backlog_limit: 40, ..registration(kestrel(0).rollup, 6) };
    fleet.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    prove_batches(&mut fleet, 20);
    assert!(fleet.world.market.prover(ADA).unwrap().tally.won > 0);

    let seen = fleet.world.events.len();
    (1..40).for_each(|number| start(&mut fleet, ADA, number));
    prove_batches(&mut fleet, 3);
    let offers = fleet.world.events[seen..].iter().filter_map(|it| match it {
        Event::Offered(offer) if offer.prover() == ADA => offer.machine,
        _ => None,
    });
    BTreeSet::from_iter(offers.filter(|name| name.to_string() != "0")).len()
}

#[test]
fn each_new_machine_of_a_proven_farm_has_work_within_30_seconds() {
    for (rivals, slots, speed) in
        [(60, 2, 100), (15, 8, 100), (60, 2, 150), (60, 8, 150), (0, 8, 100)]
    {
        assert_eq!(new_machines_at_work(rivals, slots, speed), 39, "{rivals} of {slots} slots");
    }
}

#[test]
fn new_names_bring_no_work_to_a_farm_that_is_too_slow_to_get_any() {
    assert_eq!([2, 8].map(|slots| new_machines_at_work(60, slots, 50)), [0, 0]);
}
