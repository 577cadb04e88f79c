//! A checker's failure is no verdict, and no way out for a prover that causes it.

use coppice_market::*;

use crate::world::*;

const OUT: u32 = 0;
const FINE: u32 = 1_000;
/// How long an unchecked lease stays open past its expiry, if its prover has no strikes.
const HOLD: Span = Span::seconds(120);

fn ada_holds_the_only_job() -> (World, Assignment) {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    (world, lease)
}

fn abstain(world: &mut World, count: usize, rate: u32, lease: &Assignment) {
    let proof = world.delivery(lease, true).signed.request.proof.digest;
    world.report(count, rate, &[Abstention { lease: lease.lease, proof }]);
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
    abstain(&mut world, 3, OUT, &lease);
    assert!(wait_for_the_end(&mut world, &lease) >= HOLD);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
    assert_eq!((world.market.account(ADA).stake, reliability(&world)), (STAKE, 1_000));

    assert_eq!(world.assignments(ADA), [], "nothing is offered that could not be checked");
    world.report(1, FINE, &[]);
    world.prove_everything(ADA);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
}

#[test]
fn the_proof_wins_when_the_checkers_come_back_but_other_bytes_are_late() {
    let (mut world, lease) = ada_holds_the_only_job();
    abstain(&mut world, 3, OUT, &lease);
    world.wait(lease.time_allowed + Span::seconds(60));

    let mut other = world.delivery(&lease, true);
    other.signed.request.proof = Blob::of(b"made at leisure");
    assert_eq!(refused(world.apply(Command::Deliver(other))), RefusalCode::LeaseExpired);
    assert!(matches!(world.deliver(&lease), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
    assert_eq!(
        world.market.prover_report(ADA).performance[0].pace,
        None,
        "the wait is not its pace"
    );
}

#[test]
fn a_minority_can_neither_shield_a_staller_nor_stop_offers() {
    let (mut world, lease) = ada_holds_the_only_job();
    abstain(&mut world, 2, OUT, &lease);
    assert!(wait_for_the_end(&mut world, &lease) < Span::seconds(12));
    assert!(matches!(world.outcome(&lease), Some(LeaseOutcome::Expired { .. })));
    world.take(ADA);
}

#[test]
fn two_abstentions_save_a_bond_if_a_third_coordinator_is_down() {
    let (mut world, lease) = ada_holds_the_only_job();
    world.workloads.insert(COORDINATORS[4], Workload::idle(world.market.lease_time()));
    abstain(&mut world, 2, OUT, &lease);
    wait_for_the_end(&mut world, &lease);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
}

#[test]
fn a_forgery_is_still_slashed_once_it_can_be_checked() {
    let (mut world, lease) = ada_holds_the_only_job();
    abstain(&mut world, 5, OUT, &lease);
    assert!(matches!(world.forge(&lease), Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))));
    world.market.assert_consistent();
}

#[test]
fn a_poisoner_is_sidelined_for_twice_as_long_each_time() {
    let (mut world, mut lease) = ada_holds_the_only_job();
    for round in 0..3 {
        abstain(&mut world, 5, FINE, &lease);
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
fn a_poisoner_cannot_give_its_lease_back_and_one_abstention_binds_nobody() {
    for (abstainers, outcome) in [(5, None), (1, Some(LeaseOutcome::GivenBack))] {
        let (mut world, lease) = ada_holds_the_only_job();
        abstain(&mut world, abstainers, FINE, &lease);
        let report = GiveBack {
            lease: lease.lease,
            terms: None,
            cause: FailureCause::Other,
            objection: None,
        };
        let answer = world.apply(Command::GiveBack(signed(ADA, report)));
        assert_eq!((answer.is_ok(), world.outcome(&lease)), (outcome.is_some(), outcome));
    }
}

#[test]
fn an_old_checkup_or_a_strangers_does_nothing() {
    let (mut world, _) = ada_holds_the_only_job();
    let (signed_at, rates) = (world.market.lease_time(), vec![(system(), OUT)]);
    let old = |coordinator| {
        let (rates, abstentions) = (rates.clone(), Vec::new());
        Command::Checkup(Checkup {
            coordinator,
            signed_at,
            rates,
            abstentions,
            missing_inputs: Vec::new(),
        })
    };
    world.wait(Span::seconds(1));
    world.report(5, FINE, &[]);
    assert_eq!(refused(world.apply(old(STRANGER))), RefusalCode::NotCoordinator);
    COORDINATORS.into_iter().for_each(|member| _ = world.apply(old(member)).unwrap());
    world.submit(kestrel(1)).unwrap();
    world.join(BEN, 1);
    world.take(BEN);
}

#[test]
fn a_give_back_that_overtakes_the_abstentions_does_not_avoid_the_strike() {
    let (mut world, lease) = ada_holds_the_only_job();
    let report =
        GiveBack { lease: lease.lease, terms: None, cause: FailureCause::Other, objection: None };
    world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
    let before = reliability(&world);
    abstain(&mut world, 5, FINE, &lease);
    world.announce(ADA, 0).unwrap();
    world.wait(lease.time_allowed + HOLD + HOLD);
    assert!(reliability(&world) < before, "its record is clean");
}
