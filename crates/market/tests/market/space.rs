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
    assert_eq!(world.market.space_taken_by(OPERATOR).all, data.size);

    world.wait(lease.time_allowed + Span::seconds(60));
    assert_eq!(world.market.space_taken_by(OPERATOR).all, 0);
}

#[test]
fn a_stolen_key_can_be_revoked_however_full_the_disks_are() {
    let mut world = World::new(Policy::Timeout, 1);
    world.order(ADA, Authorize(Some(STRANGER))).unwrap();
    report(&mut world, &COORDINATORS, Space::Full);
    world.order(ADA, Authorize(None)).unwrap();
    for instruction in [Authorize(None), Authorize(Some(BEN))] {
        assert_eq!(world.order(ADA, instruction), Err(Refusal::OUT_OF_SPACE), "but only once");
    }
}

#[test]
fn a_prover_can_leave_however_full_the_disks_are() {
    let mut world = World::new(Policy::Timeout, 1);
    world.order(ADA, Stake(Amount(100))).unwrap();
    report(&mut world, &COORDINATORS, Space::Full);
    assert_eq!(world.order(ADA, Unbond(Amount(1))), Err(Refusal::OUT_OF_SPACE), "not bit by bit");
    world.order(ADA, Unbond(world.market.account(ADA).stake)).unwrap();
    assert_eq!(world.order(ADA, Stake(Amount(100))), Err(Refusal::OUT_OF_SPACE), "and only once");
}
