//! Two proof systems on one network, neither of which can harm the other's rollups.

use coppice_market::*;
use coppice_proof::{Address, BatchId, Sequence, SystemName};

use crate::world::*;

/// Kestrel is on the first system and tern on the other, each with a batch of 2^`levels` leaves.
fn two_systems(levels: u8) -> World {
    let mut world = World::new(Policy::Race, levels);
    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    let mut terms = registration(tern.rollup, levels);
    terms.profile.system = other_system();
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world.submit(kestrel(0)).unwrap();
    world.submit(tern).unwrap();
    world
}

fn join(world: &mut World, prover: Address, slots: u32, systems: &[SystemName]) {
    world.order(prover, Instruction::Stake(STAKE)).unwrap();
    world.announce_for(prover, slots, systems).unwrap();
}

fn offers(world: &World, prover: Address, system: SystemName) -> usize {
    world.assignments(prover).iter().filter(|it| it.task.profile.system == system).count()
}

#[test]
fn a_running_machine_with_no_fit_backend_is_not_told_to_start() {
    let mut world = two_systems(0);
    join(&mut world, ADA, 1, &[]);
    let explanation = world.market.prover_report(ADA).explanation;
    assert!(explanation.contains("backend") && !explanation.contains("Start"), "{explanation}");
}

#[test]
fn a_prover_is_offered_only_what_it_runs() {
    let mut world = two_systems(1);
    join(&mut world, ADA, 4, &[other_system()]);
    assert_eq!([system(), other_system()].map(|it| offers(&world, ADA, it)), [0, 2]);
}

#[test]
fn a_record_belongs_to_one_system_and_is_not_shed_by_leaving_it() {
    let mut world = two_systems(1);
    join(&mut world, ADA, 1, &[system()]);
    let lease = world.take(ADA);
    world.announce_for(ADA, 0, &[other_system()]).unwrap();
    world.forge(&lease).unwrap();

    world.announce_for(ADA, 0, &[system(), other_system()]).unwrap();
    let records = world.market.prover_report(ADA).performance;
    assert_eq!([records[0].reliability, records[1].reliability], [300, 1_000]);
}

#[test]
fn systems_that_share_a_prover_share_its_time() {
    let mut world = two_systems(5);
    join(&mut world, ADA, 1, &[system(), other_system()]);
    let mut jobs = [0, 0];
    for _ in 0..40 {
        let lease = world.take(ADA);
        jobs[usize::from(lease.task.profile.system == other_system())] += 1;
        world.deliver(&lease).unwrap();
    }
    assert_eq!(jobs, [20, 20]);
}

#[test]
fn slow_or_dead_checkers_hold_back_only_their_own_system() {
    for (rate, most) in [(0, 0), (2, 8)] {
        let mut world = two_systems(5);
        world.report(3, rate, &[]);
        join(&mut world, ADA, 64, &[system(), other_system()]);
        assert!(offers(&world, ADA, system()) <= most);
        assert_eq!(offers(&world, ADA, other_system()), 32);
    }
}
