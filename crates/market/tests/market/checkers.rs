//! A checker's failure is no verdict, and no way out for a prover that causes it.

use coppice_market::*;

use crate::world::*;

/// How long an unchecked lease stays open past its expiry, if its prover has no strikes.
const HOLD: Span = Span::seconds(600);

fn ada_holds_the_only_job() -> (World, Assignment) {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    (world, lease)
}

/// How long after its expiry the lease ends.
fn wait_for_the_end(world: &mut World, lease: &Assignment) -> Span {
    while world.ended(lease).is_none() {
        world.wait(Span::seconds(1));
    }
    let record = world.ended(lease).unwrap();
    record.ended_at - record.term.unwrap().expires_at
}

fn reliability(world: &World) -> u64 {
    world.market.prover_report(ADA).performance[0].reliability
}

#[test]
fn an_outage_of_a_majority_costs_the_prover_neither_bond_nor_record() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.receive(3, &lease);
    world.wait(lease.time_allowed + Span::seconds(120));
    assert_eq!(world.assignments(ADA), [], "nothing is offered that could not be checked");
    assert!(wait_for_the_end(&mut world, &lease) >= HOLD);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
    assert_eq!((world.market.account(ADA).stake, reliability(&world)), (STAKE, 1_000));

    world.prove_everything(ADA);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
}

#[test]
fn the_proof_wins_when_the_checkers_come_back_and_the_wait_is_not_its_pace() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.wait(Span(LEAF.0));
    world.receive(3, &lease);
    world.wait(lease.time_allowed + Span::seconds(60));

    assert!(matches!(world.deliver(&lease), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
    assert_eq!(world.market.prover_report(ADA).performance[0].pace, Some(1_000));
}

#[test]
fn a_minority_can_neither_shield_a_staller_nor_stop_offers() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.receive(2, &lease);
    assert!(wait_for_the_end(&mut world, &lease) < Span::seconds(32));
    assert!(matches!(world.outcome(&lease), Some(LeaseOutcome::Expired { .. })));
    world.take(ADA);
}

#[test]
fn two_receipts_save_a_bond_if_a_third_coordinator_is_down() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.workloads.insert(COORDINATORS[4], Workload::idle(world.market.lease_time()));
    world.receive(2, &lease);
    wait_for_the_end(&mut world, &lease);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
}

#[test]
fn a_forgery_is_still_slashed_once_it_can_be_checked() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.receive(5, &lease);
    assert!(matches!(world.forge(&lease), Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))));
    world.market.assert_consistent();
}

#[test]
fn a_poisoner_is_sidelined_for_twice_as_long_each_time() {
    let (mut world, mut lease) = ada_holds_the_only_job();
    for round in 0..3 {
        world.receive(5, &lease);
        world.join(BEN, 1);
        while world.assignments(BEN).is_empty() {
            world.wait(Span::seconds(1));
        }
        world.prove_everything(BEN);
        world.announce(BEN, 0).unwrap();
        world.submit(kestrel(round + 1)).unwrap();
        world.wait(lease.time_allowed);
        assert_eq!(world.market.prover_report(ADA).outlook, Outlook::HeldBack);
        assert!(world.market.account(ADA).bonded > Amount::ZERO);

        let held = wait_for_the_end(&mut world, &lease);
        assert_eq!(held.0 / HOLD.0, 1 << round);
        assert!(reliability(&world) < 300);
        lease = world.take(ADA);
    }
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_poisoner_cannot_give_its_lease_back_and_one_receipt_binds_nobody() {
    for (receivers, outcome) in [(5, None), (1, Some(LeaseOutcome::GivenBack))] {
        let (mut world, lease) = ada_holds_the_only_job();
        world.receive(receivers, &lease);
        let report = GiveBack { lease: lease.lease, terms: None, cause: FailureCause::Other };
        let answer = world.apply(Command::GiveBack(signed(ADA, report)));
        assert_eq!((answer.is_ok(), world.outcome(&lease)), (outcome.is_some(), outcome));
    }
}

#[test]
fn a_delivered_job_is_not_raced_while_the_queue_moves_and_has_not_overtaken_it() {
    let mut world = World::new(Policy::Race, 3);
    world.join(ADA, 8);
    world.submit(kestrel(0)).unwrap();
    let queue = world.assignments(ADA);
    for lease in &queue {
        world.claim(lease).unwrap();
        world.receive(3, lease);
    }
    world.announce(ADA, 0).unwrap();
    world.join(BEN, 8);
    for lease in &queue {
        world.wait(Span::seconds(9));
        let attempts = world.market.attempts(lease.lease.job).unwrap();
        assert_eq!((attempts.count, attempts.open[0].phase), (1, OpenPhase::Delivered));
        world.deliver(lease).unwrap();
    }
}

#[test]
fn a_rival_s_win_does_not_spare_a_delivered_proof_its_verdict() {
    let mut world = World::new(Policy::Duplicate, 0);
    [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 1));
    world.submit(kestrel(0)).unwrap();
    let [first, second] = [ADA, BEN].map(|prover| world.take(prover));
    world.receive(3, &first);
    world.deliver(&second).unwrap();
    assert!(matches!(world.forge(&first), Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))));
}

#[test]
fn checkers_that_are_all_out_get_only_probes_and_one_verdict_reopens_the_system() {
    let mut world = World::new(Policy::Race, 6);
    world.join(ADA, 64);
    world.submit(kestrel(0)).unwrap();
    for lease in world.assignments(ADA) {
        world.claim(&lease).unwrap();
        world.receive(3, &lease);
    }
    world.wait(Span::seconds(15));
    world.join(BEN, 64);
    let (before, mut probes) = (world.market.offers_made(), Vec::new());
    for _ in 0..60 {
        world.wait(Span::seconds(1));
        probes = world.assignments(BEN);
        probes.iter().for_each(|probe| _ = world.claim(probe).unwrap());
    }
    assert!((5..=7).contains(&(world.market.offers_made() - before)));

    // The queue was poison, and none of it is ever checked.
    world.deliver(&probes[0]).unwrap();
    world.wait(Span::seconds(1));
    assert_eq!(world.assignments(BEN).len(), 63);
}
