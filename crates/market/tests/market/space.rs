//! What the market does while the coordinators are short of disk space.

use coppice_market::Instruction::*;
use coppice_market::*;

use crate::world::*;

fn report(world: &mut World, coordinators: &[coppice_proof::Address], space: Space) {
    let workload = Workload { space, ..Workload::idle(LeaseTime(u64::MAX)) };
    world.workloads = coordinators.iter().map(|it| (*it, workload)).collect();
    world.wait(Span::seconds(1));
}

#[test]
fn it_takes_a_majority_to_refuse_for_lack_of_space() {
    let mut world = World::new(Policy::Timeout, 1);
    let transfer = Transfer { to: STRANGER, amount: Amount(1) };
    report(&mut world, &COORDINATORS[..2], Space::Full);
    let admitted = world.submit(kestrel(0)).unwrap();
    world.order(BEN, transfer.clone()).unwrap();

    report(&mut world, &COORDINATORS[..3], Space::Short);
    assert_eq!(world.submit(kestrel(1)), Err(Refusal::OUT_OF_SPACE));
    assert_eq!(world.submit(kestrel(0)), Ok(admitted), "a repeat still gets its answer");
    for instruction in [transfer.clone(), Register(registration("tern".parse().unwrap(), 1))] {
        assert_eq!(world.order(BEN, instruction), Err(Refusal::OUT_OF_SPACE));
    }
    world.join(ADA, 1);

    report(&mut world, &COORDINATORS[..3], Space::Full);
    assert_eq!(world.order(BEN, Stake(STAKE)), Err(Refusal::OUT_OF_SPACE));

    report(&mut world, &[], Space::Ample);
    world.submit(kestrel(1)).unwrap();
    world.order(BEN, transfer).unwrap();
}

#[test]
fn an_abandoned_batch_counts_against_its_operator_while_a_lease_keeps_its_data() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let (lease, data) = (world.take(ADA), world.market.batch(kestrel(0)).unwrap().record.data);
    world.abandon(0).unwrap();
    assert_eq!(world.market.space_taken_by(OPERATOR).total(), data.size);

    world.wait(lease.time_allowed + Span::seconds(60));
    assert_eq!(world.market.space_taken_by(OPERATOR).total(), 0);
}

#[test]
fn while_space_for_proofs_is_scarce_merges_go_on_and_leaves_wait() {
    let mut world = World::new(Policy::Timeout, 2);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    report(&mut world, &COORDINATORS[..3], Space::Scarce);
    world.prove_everything(ADA);
    let proved = |world: &World| {
        Vec::from_iter(world.market.batch(kestrel(0)).unwrap().levels.iter().map(|it| it.proved))
    };
    assert_eq!(proved(&world), [2, 1, 0]);

    report(&mut world, &COORDINATORS[..3], Space::Short);
    world.prove_everything(ADA);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
}

#[test]
fn each_coordinator_reserves_its_share_of_the_long_proofs_on_its_workers() {
    let mut world = World::new(Policy::Timeout, 0);
    let batch = coppice_proof::BatchId { rollup: "tern".parse().unwrap(), ..kestrel(0) };
    world.register(batch, 2, Declaration::fixed(1_000_000, 0)).unwrap();
    world.submit(batch).unwrap();
    let Reserved { own, on_workers, leased } = world.market.space_reserved();
    assert_eq!((own / 1_000_000, on_workers, leased), (1, 4_000_000 * 3 / 5, 0));

    for _ in 0..60 {
        let time = world.market.now() + Span(100);
        COORDINATORS[..3].iter().for_each(|&member| world.clock_reads(member, time));
    }
    assert_eq!(world.market.space_reserved().on_workers, 4_000_000, "the other two are gone");
}
