//! A false batch harms only its operator, and a false objection only its prover.

use coppice_market::FailureCause::{InvalidInput, OutOfMemory};
use coppice_market::*;
use coppice_proof::{Address, BatchId, Capabilities, Digest, Sequence};

use crate::punctual::give;
use crate::world::*;

const STEP: Span = Span(250);
const REASON: &str = "the program ran out of its budget";

fn with_a_program(levels: u8) -> World {
    let mut world = World::with_program_and_tree(levels);
    world.upload_program(1).unwrap();
    world
}

/// Starts a new process on the prover's machine.
fn start(world: &mut World, prover: Address, slots: u32) {
    let serial = world.market.now().0 + world.events.len() as u64;
    let plain = Announcement::new(serial, slots, vec![system()]);
    let announcement = Announcement { capabilities: Capabilities::ALL, instance: serial, ..plain };
    world.apply(Command::Announce(signed(prover, announcement))).unwrap();
}

fn join(world: &mut World, prover: Address) {
    world.order(prover, Instruction::Stake(STAKE)).unwrap();
    start(world, prover, 1);
}

fn objection_to(offer: &Assignment, cause: FailureCause) -> Signed<GiveBack> {
    let (input_digest, reason) = (offer.input_digest.unwrap(), FailureReason::new(REASON));
    let objection = Some(Objection { input_digest, reason, leaf: None });
    let give_back = GiveBack { lease: offer.lease, terms: None, cause, objection };
    signed(offer.prover(), give_back)
}

fn object(world: &mut World, offer: &Assignment, cause: FailureCause) -> Answer {
    world.apply(Command::GiveBack(objection_to(offer, cause)))
}

/// For so many `seconds`, the `objectors` object to each leaf. All else is proved within a step.
fn play(world: &mut World, objectors: &[Address], others: &[Address], seconds: u64) {
    play_with(world, InvalidInput, objectors, others, seconds);
}

fn play_with(
    world: &mut World,
    cause: FailureCause,
    objectors: &[Address],
    others: &[Address],
    seconds: u64,
) {
    for _ in 0..Span::seconds(seconds).0 / STEP.0 {
        for offer in
            Vec::from_iter(objectors.iter().chain(others).flat_map(|&it| world.assignments(it)))
        {
            if objectors.contains(&offer.prover()) && offer.lease.job.position.is_leaf() {
                _ = object(world, &offer, cause);
            } else if let Ok(Receipt::Leased { .. }) = world.claim(&offer) {
                world.deliver(&offer).unwrap();
            }
        }
        world.wait(STEP);
    }
}

fn offers_to(world: &World, prover: Address) -> usize {
    world
        .events
        .iter()
        .filter(|it| matches!(it, Event::Offered(offer) if offer.prover() == prover))
        .count()
}

fn reliability(world: &World, prover: Address) -> u64 {
    world.market.prover_report(prover).performance[0].reliability
}

#[test]
fn false_batches_cost_each_prover_one_offer_and_their_operator_is_told_why_within_a_minute() {
    for provers in [1, 3, 80] {
        let (mut world, fleet) = (with_a_program(4), Vec::from_iter((2..2 + provers).map(address)));
        (0..3).for_each(|batch| _ = world.submit(kestrel(batch)).unwrap());
        fleet.iter().for_each(|&prover| join(&mut world, prover));
        play(&mut world, &fleet, &[], 50);
        let view = world.market.batch(kestrel(0)).unwrap();
        assert_eq!(view.record.failing.map(|it| it.cause), Some(InvalidInput), "of {provers}");
        assert_eq!(view.objection.unwrap().reason.to_string(), REASON);
        assert_eq!(world.story().iter().filter(|it| **it == (BatchChange::Objected, 0)).count(), 1);
        for &prover in &fleet {
            // One that has objected to a later batch may still be needed for an earlier one.
            assert!(offers_to(&world, prover) <= if provers > 16 { 3 } else { 1 });
            assert_eq!(reliability(&world, prover), 1_000);
        }

        world.abandon(0).unwrap();
        let next = world.market.rollup(kestrel(0).rollup).unwrap().next_batch();
        world.submit(next).unwrap();
        play(&mut world, &[], &fleet, 20);
        assert!(world.story().contains(&(BatchChange::Final, 0)) && world.slashes().is_empty());
    }
}

#[test]
fn an_objector_still_works_for_earlier_batches_and_other_rollups() {
    let mut world = with_a_program(0);
    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    world.order(OPERATOR, Instruction::Register(registration(tern.rollup, 0))).unwrap();
    (0..3).for_each(|batch| _ = world.submit(kestrel(batch)).unwrap());
    join(&mut world, BEN);
    join(&mut world, ADA);
    let offer = world.offer_to(ADA);
    assert_eq!(offer.lease.job.batch, kestrel(1));
    object(&mut world, &offer, InvalidInput).unwrap();
    world.submit(tern).unwrap();
    play(&mut world, &[], &[ADA], 20);
    assert_eq!(offers_to(&world, ADA), 3);
    assert_eq!(
        [kestrel(0), tern].map(|it| world.market.rollup(it.rollup).unwrap().next_final.0),
        [1, 1]
    );
}

#[test]
fn an_objection_is_free_though_a_friend_proves_the_leaf_but_for_a_miss_on_an_overdue_lease() {
    for (is_claimed, is_overdue) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = with_a_program(0);
        join(&mut world, ADA);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        let extra_time = Some(offer.time_allowed);
        let claim = Claim { is_renewal: !is_claimed, extra_time, ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, claim))).unwrap();
        let to_due =
            world.market.attempts(offer.lease.job).unwrap().open[0].due_at - offer.offered_at;
        world.wait(if is_overdue { to_due } else { to_due - STEP });
        object(&mut world, &offer, InvalidInput).unwrap();
        start(&mut world, ADA, 0);
        join(&mut world, BEN);
        play(&mut world, &[], &[BEN], 1);
        world.wait(offer.time_allowed + Span::seconds(20));
        assert!(world.story().contains(&(BatchChange::Final, 0)));
        let is_free = !(is_claimed && is_overdue);
        assert_eq!(
            (world.slashes().is_empty(), reliability(&world, ADA) == 1_000),
            (true, is_free)
        );
    }
}

#[test]
fn an_objection_that_is_kept_out_of_the_log_counts_from_when_a_majority_had_it() {
    let mut world = with_a_program(0);
    join(&mut world, ADA);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    let objection = objection_to(&lease, InvalidInput);
    let due_at = world.market.attempts(lease.lease.job).unwrap().open[0].due_at;
    world.wait(due_at - lease.offered_at);
    for &coordinator in &COORDINATORS[..3] {
        give(&mut world, coordinator, (&objection).into(), Some(due_at.before(STEP)));
    }
    join(&mut world, BEN);
    play(&mut world, &[], &[BEN], 1);
    assert!(world.story().contains(&(BatchChange::Final, 0)));
    world.apply(Command::GiveBack(objection)).unwrap();
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
}

#[test]
fn a_prover_that_objects_to_sound_leaves_gets_ever_fewer_of_that_rollup_s_jobs() {
    let mut world = with_a_program(1);
    [ADA, BEN].into_iter().for_each(|prover| join(&mut world, prover));
    let mut offers = Vec::new();
    for batch in 0..200 {
        world.submit(kestrel(batch)).unwrap();
        play(&mut world, &[ADA], &[BEN], 5);
        offers.push(offers_to(&world, ADA));
    }
    assert!(world.story().contains(&(BatchChange::Final, 199)));
    assert!(offers[199] < 12 && offers[199] - offers[99] <= 2, "it had {offers:?} of 600");
    assert!(offers[199] > offers[0], "its suspension never ended");
}

#[test]
fn liars_get_no_sound_batch_shown_as_failing_even_while_the_honest_are_cut_off() {
    let mut world = with_a_program(3);
    let [liars, honest] = [2..41, 41..82].map(|numbers| Vec::from_iter(numbers.map(address)));
    liars.iter().chain(&honest).for_each(|&prover| join(&mut world, prover));
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &liars, &[], 400);
    honest.iter().for_each(|&prover| start(&mut world, prover, 1));
    play(&mut world, &liars, &honest, 30);
    let changes = [BatchChange::Admitted, BatchChange::Objected, BatchChange::Final];
    assert_eq!(world.story(), changes.map(|change| (change, 0)));
}

#[test]
fn a_restart_lifts_an_objection_for_lack_of_memory_and_none_to_the_inputs() {
    for (cause, offers) in [(OutOfMemory, 2), (InvalidInput, 1)] {
        let mut world = with_a_program(0);
        join(&mut world, ADA);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        object(&mut world, &offer, cause).unwrap();
        world.wait(if cause == InvalidInput { WINDOW } else { Span::seconds(15) });
        assert_eq!(offers_to(&world, ADA), 1);
        start(&mut world, ADA, 1);
        world.wait(STEP);
        assert_eq!(offers_to(&world, ADA), offers);
    }
}

#[test]
fn an_objection_counts_only_for_a_program_and_for_the_true_inputs() {
    for mut world in [with_a_program(0), World::new(Policy::Race, 0)] {
        join(&mut world, ADA);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        let misled = Assignment { input_digest: Some(Digest::of(b"other")), ..offer.clone() };
        assert_eq!(refused(object(&mut world, &misled, InvalidInput)), RefusalCode::WrongTerms);
        object(&mut world, &offer, InvalidInput).unwrap();
        let has_program = offer.task.profile.settings.program().is_some();
        assert_eq!(world.market.batch(kestrel(0)).unwrap().objection.is_some(), has_program);
        assert_eq!(reliability(&world, ADA) == 1_000, has_program);
    }
}

#[test]
fn a_reason_is_short_and_safe_to_print() {
    assert_eq!(FailureReason::new("a\u{1b}[2J\r\nb\u{202e}é").to_string(), "a?[2J  b??");
    assert_eq!(FailureReason::new(&"é".repeat(2_000)).to_string().len(), FailureReason::MAX_BYTES);
}

#[test]
fn a_proof_that_overrules_an_objection_starts_no_panel_in_an_abandoned_batch() {
    let mut world = with_a_program(1);
    [ADA, BEN].into_iter().for_each(|prover| join(&mut world, prover));
    world.submit(kestrel(0)).unwrap();
    let offers = [ADA, BEN].map(|prover| world.offer_to(prover));
    assert_ne!(offers[0].lease.job, offers[1].lease.job);
    offers.iter().for_each(|offer| _ = object(&mut world, offer, InvalidInput).unwrap());
    join(&mut world, address(9));
    let lease = world.take(address(9));
    world.abandon(0).unwrap();
    world.deliver(&lease).unwrap();
    world.wait(STEP);
    assert!(matches!(world.outcome(&lease), Some(LeaseOutcome::Won { .. })));
}

#[test]
fn a_machine_that_failed_a_sound_leaf_once_is_tried_again_and_nothing_is_shown_as_failing() {
    for cause in [OutOfMemory, FailureCause::Other] {
        let mut world = with_a_program(0);
        join(&mut world, ADA);
        world.submit(kestrel(0)).unwrap();
        let offer = world.take(ADA);
        object(&mut world, &offer, cause).unwrap();
        play(&mut world, &[], &[ADA], 30);
        let changes = [BatchChange::Admitted, BatchChange::Objected, BatchChange::Final];
        assert_eq!(world.story(), changes.map(|change| (change, 0)));
    }
}

#[test]
fn every_objector_is_tried_again_and_ever_more_seldom() {
    for (cause, offers) in [(OutOfMemory, 8..=9), (InvalidInput, 2..=2)] {
        let mut world = with_a_program(0);
        join(&mut world, ADA);
        world.submit(kestrel(0)).unwrap();
        for _ in 0..7_200 {
            for offer in world.assignments(ADA) {
                object(&mut world, &offer, cause).unwrap();
            }
            world.wait_in_steps(Span::seconds(1), Span::seconds(1));
        }
        assert!(offers.contains(&offers_to(&world, ADA)), "{}", offers_to(&world, ADA));
        assert!(world.story().contains(&(BatchChange::Failing, 0)));
    }
}

#[test]
fn a_suspension_forgets_no_objection() {
    let (mut world, objectors) = (with_a_program(0), [ADA, BEN]);
    [ADA, BEN, address(4)].into_iter().for_each(|prover| join(&mut world, prover));
    world.wait(STEP);
    start(&mut world, address(4), 0);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &objectors, &[], 2);
    world.amend(&[Change::SuspendSystem(system())]);
    world.amend(&[Change::ResumeSystem(system())]);
    assert!(!world.story().contains(&(BatchChange::Failing, 0)));
    world.wait(WINDOW);
    assert!(world.story().contains(&(BatchChange::Failing, 0)));
}

#[test]
fn a_rollback_forgets_no_objection() {
    let (mut world, objectors) = (with_a_program(0), [ADA, BEN]);
    [ADA, BEN, address(4)].into_iter().for_each(|prover| join(&mut world, prover));
    world.wait(STEP);
    start(&mut world, address(4), 0);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &objectors, &[], 2);
    let same_members = world.market.membership().propose(COORDINATORS.map(member).into());
    let rollback = Proposal { serial: Proposal::ROLLBACK_STRIDE, ..same_members };
    COORDINATORS[..3].iter().for_each(|&member| _ = world.consent(member, &rollback).unwrap());
    assert!(!world.story().contains(&(BatchChange::Failing, 0)));
    world.wait(WINDOW);
    assert!(world.story().contains(&(BatchChange::Failing, 0)));
}

#[test]
fn a_farm_whose_willing_machine_has_stopped_is_silent_though_its_others_run() {
    let refusal = Conditions { refused_rollups: vec![kestrel(0).rollup], ..Default::default() };
    let (mut world, farms) = (with_a_program(0), [4, 5, 6].map(address));
    for farm in farms {
        join(&mut world, farm);
        let (machine, conditions) = (Some("other".parse().unwrap()), refusal.clone());
        let plain = Announcement::new(1, 1, vec![system()]);
        let other = Announcement { machine, conditions, capabilities: Capabilities::ALL, ..plain };
        world.apply(Command::Announce(signed(farm, other))).unwrap();
        world.wait(STEP);
        start(&mut world, farm, 0);
    }
    join(&mut world, ADA);
    world.submit(kestrel(0)).unwrap();
    play(&mut world, &[ADA], &[], 400);
    farms.into_iter().for_each(|farm| start(&mut world, farm, 1));
    play(&mut world, &[ADA], &farms, 30);
    let changes = [BatchChange::Admitted, BatchChange::Objected, BatchChange::Final];
    assert_eq!(world.story(), changes.map(|change| (change, 0)));
}

#[test]
fn an_objection_at_the_last_moment_saves_the_bond_and_suspends_its_prover_though_a_rival_has_won() {
    let mut world = with_a_program(0);
    join(&mut world, ADA);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    join(&mut world, BEN);
    play(&mut world, &[], &[BEN], lease.time_allowed.0 / 1_000 - 1);
    assert!(world.story().contains(&(BatchChange::Final, 0)));
    object(&mut world, &lease, OutOfMemory).unwrap();

    start(&mut world, BEN, 0);
    world.submit(kestrel(1)).unwrap();
    play(&mut world, &[], &[ADA], lease.time_allowed.0 / 1_000 - 1);
    assert!(world.slashes().is_empty());
    assert!(offers_to(&world, ADA) == 1 && reliability(&world, ADA) < 1_000);
    play(&mut world, &[], &[ADA], 5);
    assert!(world.story().contains(&(BatchChange::Final, 1)));
}

#[test]
fn an_objector_is_in_line_only_while_some_open_batch_does_not_bar_it() {
    let mut world = with_a_program(0);
    world.submit(kestrel(0)).unwrap();
    join(&mut world, ADA);
    let offer = world.offer_to(ADA);
    object(&mut world, &offer, InvalidInput).unwrap();
    let ProverReport { outlook, explanation, .. } = world.market.prover_report(ADA);
    assert!(outlook == Outlook::NoDemand && explanation.contains("objection"), "{explanation}");

    let tern = BatchId::new("tern".parse().unwrap(), Sequence(0));
    world.order(OPERATOR, Instruction::Register(registration(tern.rollup, 0))).unwrap();
    world.submit(tern).unwrap();
    start(&mut world, ADA, 3);
    assert!(world.market.prover_report(ADA).outlook > Outlook::NoDemand);
}

#[test]
fn a_leaf_is_not_failing_because_most_machines_are_too_small_for_it() {
    // The large machines answer at once, or after a third of the panel's patience.
    for is_away in [false, true] {
        let mut world = with_a_program(0);
        let [small, large] = [2..81, 81..82].map(|numbers| Vec::from_iter(numbers.map(address)));
        small.iter().chain(&large).for_each(|&prover| join(&mut world, prover));
        world.wait(STEP);
        large.iter().for_each(|&prover| start(&mut world, prover, (!is_away).into()));
        world.submit(kestrel(0)).unwrap();
        let seconds = world.market.rules().panel_patience(WINDOW).0 / 3_000;
        play_with(&mut world, OutOfMemory, &small, &large, seconds);
        large.iter().for_each(|&prover| start(&mut world, prover, 1));
        play_with(&mut world, OutOfMemory, &small, &large, 5);
        let changes = [BatchChange::Admitted, BatchChange::Objected, BatchChange::Final];
        assert_eq!(world.story(), changes.map(|change| (change, 0)));
    }
}

#[test]
fn a_leaf_that_is_too_large_for_all_is_failing_at_once_or_at_its_deadline_if_some_never_take_it() {
    for silent in [0, 10] {
        let (mut world, fleet) = (with_a_program(0), Vec::from_iter((2..82).map(address)));
        fleet.iter().for_each(|&prover| join(&mut world, prover));
        world.submit(kestrel(0)).unwrap();
        let seconds = if silent == 0 { 20 } else { WINDOW.0 / 1_000 + 1 };
        play_with(&mut world, OutOfMemory, &fleet[silent..], &[], seconds);
        let failing = world.market.batch(kestrel(0)).unwrap().record.failing;
        assert_eq!(failing.map(|it| it.cause), Some(OutOfMemory), "with {silent} silent");
    }
}
