//! One proof system does not take away the machines that also run another.

use coppice_market::*;
use coppice_proof::{SystemName, Work};

use crate::fleet::Fleet;
use crate::world::*;

const SHORT_WINDOW: Span = Span::seconds(20);

/// So many machines run both systems, and so many only the other. The rollup `short` is on the first.
fn fleet(both: u8, only_other: u8) -> Fleet {
    let mut fleet = Fleet::without_rollups(both + only_other, Span(100));
    let systems = [system(), other_system()];
    for (number, prover) in (0..).zip(fleet.honest.clone()) {
        fleet.world.announce_for(prover, 1, &systems[usize::from(number >= both)..]).unwrap();
    }
    fleet.register("short", SHORT_WINDOW, false);
    fleet
}

fn register(fleet: &mut Fleet, name: &str, system: SystemName, window: Span) {
    let usual = registration(name.parse().unwrap(), 8);
    let mut terms = Registration { window, backlog_limit: 100, ..usual };
    terms.profile.system = system;
    fleet.world.order(OPERATOR, Instruction::Register(terms)).unwrap();
}

fn send_short_batches(fleet: &mut Fleet, count: usize) {
    for _ in 0..count {
        fleet.submit("short", 2, Work(1_000), Work(1_000));
        fleet.wait(Span::seconds(4));
    }
}

fn held_by(fleet: &Fleet, name: &str) -> usize {
    let leases = fleet.honest.iter().flat_map(|&it| fleet.world.assignments(it));
    leases.filter(|it| it.lease.job.batch.rollup.as_str() == name).count()
}

#[test]
fn a_flood_of_long_jobs_leaves_room_for_a_steady_rollup_of_another_system() {
    for (only_other, leaf) in [(0, Work(25_000)), (0, Work(60_000)), (16, Work(60_000))] {
        let mut fleet = fleet(16, only_other);
        send_short_batches(&mut fleet, 8);
        register(&mut fleet, "flood", other_system(), Span::seconds(600));
        fleet.submit("flood", 8, leaf, leaf);
        send_short_batches(&mut fleet, 22);
        assert_eq!(fleet.late("short"), 0, "beside {leaf:?} and {only_other} more machines");
        assert!(held_by(&fleet, "flood") >= usize::from(only_other) + 11);
    }
}

#[test]
fn long_jobs_leave_a_reserve_for_the_first_batch_of_another_system() {
    let mut fleet = fleet(16, 0);
    register(&mut fleet, "long", other_system(), Span::seconds(86_400));
    fleet.submit("long", 6, Work(100_000), Work(1_000));
    send_short_batches(&mut fleet, 8);
    assert_eq!(fleet.late("short"), 0);
}

#[test]
fn a_flood_of_short_jobs_gets_no_more_room_than_half_of_the_shared_machines() {
    let mut fleet = fleet(16, 0);
    (0..6).for_each(|_| _ = fleet.submit("short", 7, Work(1_000), Work(1_000)));
    fleet.wait(Span::seconds(20));
    register(&mut fleet, "long", other_system(), Span::seconds(3_600));
    fleet.submit("long", 5, Work(60_000), Work(1_000));
    fleet.wait(Span::seconds(10));
    assert!(held_by(&fleet, "long") >= 7, "it holds {}", held_by(&fleet, "long"));
}

#[test]
fn floods_in_both_systems_share_what_the_room_leaves() {
    let mut fleet = fleet(16, 0);
    for (name, system) in [("first", system()), ("second", other_system())] {
        send_short_batches(&mut fleet, 5);
        register(&mut fleet, name, system, Span::seconds(1_200));
        fleet.submit(name, 8, Work(60_000), Work(1_000));
    }
    send_short_batches(&mut fleet, 32);
    let held = ["first", "second"].map(|name| held_by(&fleet, name));
    assert!(held.iter().all(|&it| it >= 5), "they hold {held:?}");
    assert_eq!(fleet.late("short"), 0);
}

#[test]
fn machines_that_join_while_long_jobs_wait_keep_the_reserve_too() {
    let mut fleet = fleet(0, 0);
    register(&mut fleet, "long", other_system(), Span::seconds(86_400));
    fleet.submit("long", 6, Work(100_000), Work(1_000));
    for prover in (10..26).map(address) {
        fleet.world.order(prover, Instruction::Stake(STAKE)).unwrap();
        fleet.world.announce_for(prover, 1, &[system(), other_system()]).unwrap();
        fleet.honest.insert(prover);
    }
    send_short_batches(&mut fleet, 8);
    assert_eq!(fleet.late("short"), 0);
}

#[test]
fn a_system_with_enough_machines_of_its_own_keeps_no_shared_one_idle() {
    let mut fleet = fleet(2, 0);
    (30..46).for_each(|number| fleet.hire(address(number)));
    send_short_batches(&mut fleet, 8);
    register(&mut fleet, "long", other_system(), Span::seconds(150));
    fleet.submit("long", 1, Work(60_000), Work(1_000));
    send_short_batches(&mut fleet, 3);
    assert_eq!((held_by(&fleet, "long"), fleet.late("short")), (2, 0));
}
