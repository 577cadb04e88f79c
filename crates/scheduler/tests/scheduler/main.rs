//! The scheduler alone, in virtual time.

#![cfg(test)]

mod world;

use coppice_proof::Span;
use coppice_scheduler::Purpose;

use crate::world::{WORK, World};

/// The time for a batch of 64 leaves, after one on which the machines were measured.
fn second_batch(mut world: World) -> Span {
    world.prove(vec![WORK; 64]);
    world.prove(vec![WORK; 64])
}

#[test]
fn with_slots_to_spare_a_batch_takes_its_critical_path() {
    assert_eq!(second_batch(World::new(&[(64, 100)])), WORK + Span::seconds(6));
}

#[test]
fn slow_machines_do_not_delay_a_batch() {
    let alone = second_batch(World::new(&[(16, 100)]));
    for time in [300, 500, 2_000] {
        let machines = Vec::from_iter([(16, 100)].into_iter().chain([(1, time); 40]));
        let beside = second_batch(World::new(&machines));
        assert!(beside <= alone.scaled(105, 100), "{beside:?} at {time}%, and {alone:?} alone");
    }
}

#[test]
fn slow_machines_shorten_a_long_queue() {
    let alone = second_batch(World::new(&[(4, 100)]));
    let beside = second_batch(World::new(&[(4, 100), (24, 400)]));
    assert!(beside < alone.scaled(2, 3), "{beside:?}, and {alone:?} alone");
}

#[test]
fn misses_at_leaves_do_not_pile_up_behind_one_near_the_root() {
    let mut world = World::new(&[(1, 100)]);
    // The root of a tree of 255 jobs is missed twice, and then one job in seven.
    world.machines[0].misses = |lease| lease >= 254 && (lease < 256 || lease % 7 == 0);
    world.prove(vec![Span::seconds(1); 128]);
    world.prove(vec![Span::seconds(1); 64]);
    let measurement = world.measurement(0);
    assert!(!measurement.is_distrusted, "{measurement:?}");
}

#[test]
fn a_few_huge_leaves_are_not_all_raced() {
    let mut world = World::new(&[(8, 100); 16]);
    world.prove(vec![WORK; 64]);
    world.leases.clear();
    world.prove([vec![Span::seconds(200); 16], vec![Span(100); 48]].concat());
    let races = world.leases.iter().filter(|it| it.offer.purpose == Purpose::Race);
    let of_leaves = races.filter(|it| it.offer.job.position.is_leaf()).count();
    assert!((1..=3).contains(&of_leaves), "{of_leaves} races");
}

#[test]
fn a_fast_machine_that_is_seen_late_still_gets_the_slow_machines_jobs() {
    // Each new machine gets one job before any gets two, so at first nearly all are on slow ones.
    let machines = Vec::from_iter([(32, 100)].into_iter().chain([(1, 1_200); 63]));
    let leaves = (1..=64).map(|step| WORK.scaled(step, 32)).collect();
    let time = World::new(&machines).prove(leaves);
    assert!(time < Span::seconds(45), "{time:?}");
}
