//! Offers go out no faster than a majority says that the lines can carry their bytes.

use coppice_market::*;
use coppice_proof::{BatchId, Depth, Sequence, StandInSettings};

use crate::world::*;

/// With its three copies, a leaf's proof is a tenth of [`RATE`].
const PROOF_BYTES: u32 = 100_000;
const RATE: u64 = 3_050_000;

fn report(world: &mut World, coordinators: usize, limit: impl FnOnce(&mut Workload)) {
    let mut workload = Workload::idle(LeaseTime(u64::MAX));
    limit(&mut workload);
    world.workloads.extend(COORDINATORS[..coordinators].iter().map(|&it| (it, workload)));
    world.wait(Span::seconds(1));
}

/// Registers a rollup with long proofs, and submits a batch.
fn submit(world: &mut World, name: &str, depth: u8) {
    let batch = BatchId::new(name.parse().unwrap(), Sequence(0));
    let settings =
        StandInSettings { proof_bytes: PROOF_BYTES, ..StandInSettings::new(LEAF, MERGE) };
    let profile = settings.profile(Depth::new(depth).unwrap());
    let terms = Registration { profile, ..registration(batch.rollup, depth) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world.submit(batch).unwrap();
}

/// 256 leaves wait for 512 slots, after a quiet hour in which so many `coordinators` have reported a `limit`.
fn flooded(coordinators: usize, limit: impl FnOnce(&mut Workload)) -> World {
    let mut world = World::without_rollups(&genesis(Policy::Race));
    report(&mut world, coordinators, limit);
    world.wait(Span::seconds(3_600));
    [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 256));
    submit(&mut world, "flood", 8);
    world
}

fn thin(workload: &mut Workload) {
    workload.bytes_per_second = Some(RATE);
}

/// Claims every offer for so many `seconds`, and gives the leases that are then held.
fn claim_for(world: &mut World, seconds: u64) -> Vec<Assignment> {
    let all = |world: &World| [ADA, BEN].map(|prover| world.assignments(prover)).concat();
    for _ in 0..4 * seconds {
        all(world).iter().filter(|it| it.expires_at.is_none()).for_each(|it| _ = world.claim(it));
        world.wait(Span(250));
    }
    all(world)
}

#[test]
fn a_burst_starts_with_a_second_of_the_lines_however_long_the_quiet_and_a_minority_bounds_nothing()
{
    assert_eq!(claim_for(&mut flooded(3, thin), 0).len(), 11);
    assert_eq!(claim_for(&mut flooded(3, thin), 2).len(), 31);
    assert_eq!(claim_for(&mut flooded(2, thin), 0).len(), 256);
}

#[test]
fn while_no_proof_comes_neither_a_job_nor_a_race_is_offered() {
    let mut world = flooded(5, thin);
    let held = claim_for(&mut world, 12);
    assert_eq!(held.len(), 117, "that is a leaf's 10 s of the lines, and 1.5 s");
    assert_eq!(claim_for(&mut world, 6).len(), 117);

    held[..5].iter().for_each(|lease| _ = world.deliver(lease).unwrap());
    let offered = claim_for(&mut world, 1)
        .into_iter()
        .filter(|it| held.iter().all(|old| old.lease != it.lease));
    // The five proofs make room for at least one merge, and for at most 14 leaves that seem three times as long.
    assert!((1..=14).contains(&offered.count()));
}

#[test]
fn a_small_rollup_does_not_wait_behind_a_flood_of_the_lines_or_of_the_coordinators() {
    let few_offers = |workload: &mut Workload| workload.checks_per_second = 10;
    for mut world in [flooded(5, thin), flooded(5, few_offers)] {
        claim_for(&mut world, 1);
        submit(&mut world, "small", 2);
        let leases = claim_for(&mut world, 1);
        assert_eq!(
            leases.iter().filter(|it| it.lease.job.batch.rollup.as_str() == "small").count(),
            4
        );
    }
}
