//! A valid proof saves a bond for some time after the expiry.

use coppice_market::LeaseOutcome::{Discharged, Excused, Expired, Forged, GivenBack, Won};
use coppice_market::*;
use coppice_proof::BatchId;

use crate::long_proofs::report_missing;
use crate::world::*;

const MAKE_GOOD: Span = Span::seconds(300);
const SECOND: Span = Span::seconds(1);

fn world_with(make_good: Span, policy: Policy, levels: u8) -> World {
    assert_eq!(MAKE_GOOD, Rules::default().make_good);
    let mut genesis = genesis(policy);
    genesis.rules.make_good = make_good;
    World::starting_from(&genesis, levels)
}

/// Ada has claimed the only job of a batch with so much of its window `left`, and takes no other.
pub(crate) fn ada_holds_the_job(left: Span) -> (World, Assignment) {
    let mut world = world_with(MAKE_GOOD, Policy::Race, 0);
    world.submit(kestrel(0)).unwrap();
    world.wait(WINDOW - left);
    world.join(ADA, 1);
    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    (world, lease)
}

/// Her lease has just expired.
fn ada_has_stalled() -> (World, Assignment) {
    let (mut world, lease) = ada_holds_the_job(WINDOW);
    world.wait(lease.time_allowed);
    (world, lease)
}

fn ben_proves_it(world: &mut World) {
    world.join(BEN, 1);
    world.prove_everything(BEN);
}

fn give_back(world: &mut World, lease: &Assignment) -> Answer {
    let cause = FailureCause::Other;
    let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
    world.apply(Command::GiveBack(signed(ADA, report)))
}

fn owed(world: &World) -> Vec<(LeaseId, Span)> {
    let owed = world.market.prover(ADA).unwrap().owed.into_iter();
    owed.map(|it| (it.assignment.lease, it.make_good_until - world.market.lease_time())).collect()
}

fn reliability(world: &World) -> u64 {
    world.market.prover_report(ADA).performance[0].reliability
}

#[test]
fn a_proof_saves_the_bond_of_a_final_batch_until_the_last_moment_and_no_longer() {
    for is_in_time in [true, false] {
        let (mut world, lease) = ada_has_stalled();
        ben_proves_it(&mut world);
        assert!(world.story().contains(&(BatchChange::Final, 0)));
        world.wait(MAKE_GOOD - Span(is_in_time.into()));
        assert_eq!(owed(&world), Vec::from_iter(is_in_time.then_some((lease.lease, Span(1)))));
        assert!(world.market.inputs(lease.lease.job).is_some());
        assert_eq!(world.market.open_blobs().count(), 1);

        let answer = world.deliver(&lease);
        world.wait(world.market.rules().slash_delay + SECOND);
        let (expected, outcome) = match is_in_time {
            true => (Ok(Receipt::Delivered(Discharged)), Discharged),
            false => (Err(Refusal::LeaseExpired(lease.lease)), Expired { slashed: lease.bond }),
        };
        assert_eq!((answer, world.outcome(&lease)), (expected, Some(outcome)));
        assert!(world.events.contains(&Event::Closed(kestrel(0))));
    }
}

#[test]
fn a_lease_that_is_longer_than_the_rule_has_its_own_length_again() {
    let mut world = world_with(SECOND, Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    assert_eq!(owed(&world), []);
    world.wait(lease.time_allowed);
    assert_eq!(owed(&world), [(lease.lease, lease.time_allowed)]);
}

#[test]
fn a_late_proof_is_paid_if_it_is_the_first_and_its_job_is_offered_no_more() {
    for after in [SECOND, Span::seconds(60)] {
        let (mut world, lease) = ada_has_stalled();
        world.wait(after);
        assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward: lease.reward })));
        world.join(BEN, 1);
        assert_eq!(world.assignments(BEN), []);
        assert!(world.story().contains(&(BatchChange::Final, 0)));
    }
}

#[test]
fn the_miss_counts_at_the_expiry_and_making_good_does_not_undo_it() {
    let clean = reliability(&ada_holds_the_job(WINDOW).0);
    let (mut staller, _) = ada_has_stalled();
    staller.wait(staller.market.rules().slash_delay + SECOND);
    assert!(reliability(&staller) < clean, "{} against {clean}", reliability(&staller));
    assert!(staller.slashes().is_empty());
    for after in [SECOND, Span::seconds(60)] {
        let (mut world, lease) = ada_has_stalled();
        world.wait(after);
        world.deliver(&lease).unwrap();
        assert_eq!(reliability(&world), reliability(&staller), "{after:?} late");
    }
}

#[test]
fn a_sole_prover_is_offered_the_job_again_while_it_owes_it() {
    let (mut world, lease) = ada_has_stalled();
    world.announce(ADA, 1).unwrap();
    world.wait(world.market.rules().slash_delay + SECOND);
    let again = world.take(ADA);
    assert_eq!(world.deliver(&again), Ok(Receipt::Delivered(Won { reward: again.reward })));
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Discharged)));
}

#[test]
fn a_late_proof_is_checked_after_its_batch_is_final_or_abandoned() {
    for is_abandoned in [false, true] {
        let (mut world, lease) = ada_has_stalled();
        world.wait(Span::seconds(60));
        match is_abandoned {
            true => abandon(&mut world),
            false => ben_proves_it(&mut world),
        }
        assert!(matches!(world.forge(&lease), Ok(Receipt::Delivered(Forged { .. }))));
    }
}

fn abandon(world: &mut World) {
    let coppice_proof::BatchId { rollup, sequence: from, epoch } = kestrel(0);
    let request = Abandon { rollup, from, epoch, data: None };
    world.apply(Command::Abandon(signed(OPERATOR, request))).unwrap();
}

#[test]
fn a_root_that_is_withheld_until_its_batch_is_late_cannot_be_made_good() {
    let (mut world, lease) = ada_holds_the_job(Span::seconds(200));
    world.wait(Span::seconds(199));
    assert_eq!(owed(&world).len(), 1);
    world.wait(SECOND + SECOND);
    assert_eq!(owed(&world), []);
    assert_eq!(refused(world.deliver(&lease)), RefusalCode::LeaseExpired);
    world.wait(world.market.rules().slash_delay + SECOND);
    assert_eq!(world.outcome(&lease), Some(Expired { slashed: lease.bond }));
}

#[test]
fn a_lease_of_a_late_batch_has_its_whole_term_and_no_more() {
    for left in [SECOND, Span::ZERO] {
        let mut world = world_with(MAKE_GOOD, Policy::Race, 0);
        world.submit(kestrel(0)).unwrap();
        world.wait(WINDOW + SECOND - left - left);
        world.join(ADA, 1);
        let lease = world.take(ADA);
        world.wait(lease.time_allowed - Span(1));
        let until = world.market.make_good_until(lease.lease);
        assert_eq!(until, Some(world.market.lease_time() + Span(1)));
    }
}

#[test]
fn a_batch_that_goes_late_for_another_job_takes_no_time_from_a_proved_one() {
    let mut world = world_with(MAKE_GOOD, Policy::Timeout, 1);
    world.submit(kestrel(0)).unwrap();
    world.wait(WINDOW - Span::seconds(200));
    world.join(ADA, 1);
    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    world.wait(lease.time_allowed);
    world.join(BEN, 1);
    while world.market.batch(kestrel(0)).unwrap().levels[0].proved < 2 {
        let leaf = world.take(BEN);
        world.deliver(&leaf).unwrap();
    }
    world.wait(Span::seconds(200));
    assert!(world.story().contains(&(BatchChange::Late, 0)));
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Discharged)));
}

#[test]
fn a_late_give_back_bars_no_proof() {
    for is_proved in [false, true] {
        let (mut world, lease) = ada_holds_the_job(WINDOW);
        world.wait(Span::seconds(20));
        give_back(&mut world, &lease).unwrap();
        assert_eq!(
            owed(&world),
            [(lease.lease, lease.time_allowed + MAKE_GOOD - Span::seconds(20))]
        );
        if is_proved {
            ben_proves_it(&mut world);
        }
        world.wait(MAKE_GOOD);
        let outcome = if is_proved { Discharged } else { Won { reward: lease.reward } };
        assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(outcome)));
    }
}

#[test]
fn a_give_back_after_the_expiry_is_free_only_if_nobody_proves_the_job() {
    for is_proved in [false, true] {
        let (mut world, lease) = ada_has_stalled();
        world.wait(Span::seconds(60));
        assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
        if is_proved {
            ben_proves_it(&mut world);
        }
        world.wait(WINDOW);
        let outcome = if is_proved { Expired { slashed: lease.bond } } else { GivenBack };
        assert_eq!(world.outcome(&lease), Some(outcome));
    }
}

#[test]
fn an_abandon_frees_no_staller_whose_job_was_proved() {
    let (mut world, lease) = ada_has_stalled();
    world.takes_custody = false;
    ben_proves_it(&mut world);
    abandon(&mut world);
    give_back(&mut world, &lease).unwrap();
    world.wait(WINDOW);
    assert_eq!(world.outcome(&lease), Some(Expired { slashed: lease.bond }));
}

#[test]
fn missing_inputs_excuse_silence_only_if_they_are_back_too_late_to_make_good() {
    for (before, is_excused) in [(310, false), (100, false), (10, true)] {
        let (mut world, lease) = ada_holds_the_job(WINDOW);
        world.wait(lease.time_allowed + MAKE_GOOD - Span::seconds(before));
        report_missing(&mut world, &COORDINATORS, lease.lease.job);
        world.wait(Span::seconds(before + 11));
        let outcome = if is_excused { Excused } else { Expired { slashed: lease.bond } };
        assert_eq!(world.outcome(&lease), Some(outcome), "{before} s before the last moment");
    }
}

#[test]
fn a_bond_that_may_yet_be_slashed_cannot_leave_after_the_unbonding_delay() {
    let (mut world, lease) = ada_has_stalled();
    let free = STAKE - lease.bond;
    world.order(ADA, Instruction::Unbond(free)).unwrap();
    world.wait(world.market.rules().unbonding_delay + SECOND);
    assert!(world.order(ADA, Instruction::Unbond(lease.bond)).is_err());
    assert!(world.order(ADA, Instruction::Withdraw(free)).is_err(), "it may yet forge");
    world.wait(MAKE_GOOD);
    assert_eq!(world.outcome(&lease), Some(Expired { slashed: lease.bond }));
}

#[test]
fn an_amendment_s_notice_covers_the_time_and_takes_none_of_it() {
    let (mut world, lease) = ada_has_stalled();
    let shorter = Change::Set(RuleValue { name: "make_good".into(), value: 0 });
    let amendment = world.market.rulebook().propose(vec![shorter]);
    for coordinator in &COORDINATORS[..3] {
        let (amendment, signed_at) = (amendment.clone(), world.market.lease_time());
        let consent = signed(*coordinator, AmendmentConsent { amendment, signed_at });
        world.apply(Command::Amend(consent)).unwrap();
    }
    let Rules { slash_delay, unbonding_delay, .. } = *world.market.rules();
    let settled_at = world.market.make_good_until(lease.lease).unwrap() + slash_delay;
    assert_eq!(world.market.amendments()[0].due_at, settled_at + unbonding_delay.scaled(2, 1));
}

/// Ada has stalled, and Ben has proved the only job, whose proof no majority can get.
fn the_proved_root_is_failing() -> (World, Assignment) {
    let (mut world, lease) = ada_has_stalled();
    world.wait(world.market.rules().slash_delay + SECOND);
    world.takes_custody = false;
    ben_proves_it(&mut world);
    while !world.story().contains(&(BatchChange::Failing, 0)) {
        crate::custody::testify(&mut world, &COORDINATORS, kestrel(0), None);
        world.wait(Span::seconds(5));
    }
    (world, lease)
}

#[test]
fn a_failing_root_is_given_back_after_its_batch_was_abandoned() {
    let (mut world, lease) = the_proved_root_is_failing();
    let BatchId { rollup, sequence: from, epoch } = kestrel(0);
    let abandon = signed(OPERATOR, Abandon { rollup, from, epoch, data: None });
    world.apply(Command::Abandon(abandon)).unwrap();
    assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
    world.wait(MAKE_GOOD);
    assert!(world.market.batch(kestrel(0)).is_none(), "its last lease has ended");
}

#[test]
fn a_failing_root_that_is_proved_is_not_offered_again() {
    let (mut world, lease) = the_proved_root_is_failing();
    assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
    world.wait(SECOND);
    assert_eq!((world.market.headroom().waiting_jobs, world.assignments(BEN)), (0, Vec::new()));
}
