//! Whatever befalls a span, no honest bond is lost, and no staller keeps one.

use coppice_market::FailureCause::{InvalidInput, OutOfMemory, OutOfTime};
use coppice_market::LeaseOutcome::{Cancelled, Discharged, Excused, Expired, GivenBack, Won};
use coppice_market::*;
use coppice_proof::{Address, Digest, Position, Settings};

use crate::spans::{TREE, genesis_with_spans, world_with_spans};
use crate::world::*;

const SECOND: Span = Span::seconds(1);
const CARL: Address = address(4);

fn give_back(world: &mut World, lease: &Assignment, cause: FailureCause) -> Answer {
    let report = GiveBack { lease: lease.lease, terms: None, cause, objection: None };
    world.apply(Command::GiveBack(signed(lease.prover(), report)))
}

fn object(
    world: &mut World,
    lease: &Assignment,
    leaf: Option<u16>,
    input_digest: Digest,
) -> Answer {
    let objection = Some(Objection { input_digest, reason: FailureReason::new("it traps"), leaf });
    let report = GiveBack { lease: lease.lease, terms: None, cause: InvalidInput, objection };
    world.apply(Command::GiveBack(signed(lease.prover(), report)))
}

/// Ada holds the whole tree, and takes no more.
fn ada_holds_the_tree(mut world: World) -> (World, Assignment) {
    let lease = world.lease_the_tree();
    world.announce(ADA, 0).unwrap();
    (world, lease)
}

fn outcome_in_the_end(mut world: World, lease: &Assignment) -> LeaseOutcome {
    for _ in 0..2 * WINDOW.0 / SECOND.0 {
        match world.outcome(lease) {
            Some(outcome) => return outcome,
            None => world.wait_in_steps(SECOND, SECOND),
        }
    }
    panic!("{} never ends", lease.lease)
}

fn with_a_program() -> World {
    let (mut world, blob) =
        (World::without_rollups(&genesis_with_spans(Policy::Race)), Blob::of(b"program"));
    let mut terms = registration(kestrel(0).rollup, 2);
    terms.profile.settings = Settings::with_program(blob, &[]).unwrap();
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    let signed =
        signed(OPERATOR, Upload { target: UploadTarget::Program(kestrel(0).rollup), blob });
    world
        .apply(Command::Upload(Vetted { signed, finding: (), verdicts: world.verdicts() }))
        .unwrap();
    world
}

fn with_time_to_make_good(window: Span) -> World {
    let mut genesis = genesis_with_spans(Policy::Race);
    genesis.rules.make_good = Rules::default().make_good;
    let mut world = World::without_rollups(&genesis);
    let terms = Registration { window, ..registration(kestrel(0).rollup, 2) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    world
}

#[test]
fn a_stalled_span_loses_the_bonds_of_all_its_jobs_though_rivals_have_proved_them() {
    let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
    world.finish_with(BEN, 1);
    assert_eq!(outcome_in_the_end(world, &lease), Expired { slashed: lease.bond });
}

#[test]
fn a_span_is_made_good_unless_its_batch_went_late_with_one_of_its_jobs_unproved() {
    for is_late in [false, true] {
        let (mut world, lease) = ada_holds_the_tree(with_time_to_make_good(Span::seconds(150)));
        match is_late {
            true => _ = world.win_one_job(BEN),
            false => world.finish_with(BEN, 1),
        }
        world.wait_in_steps(lease.time_allowed + SECOND, SECOND);
        assert_eq!(world.story().contains(&(BatchChange::Late, 0)), is_late);
        _ = world.deliver(&lease);
        let expected = if is_late { Expired { slashed: lease.bond } } else { Discharged };
        assert_eq!(outcome_in_the_end(world, &lease), expected);
    }
}

#[test]
fn a_span_that_is_given_back_late_loses_its_bond_only_if_its_top_is_proved() {
    for is_provable in [false, true] {
        let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
        world.wait(Span(lease.work.0));
        give_back(&mut world, &lease, OutOfMemory).unwrap();
        match is_provable {
            true => world.finish_with(BEN, 1),
            false => _ = world.win_one_job(BEN),
        }
        let expected = if is_provable { Expired { slashed: lease.bond } } else { GivenBack };
        assert_eq!(outcome_in_the_end(world, &lease), expected);
    }
}

#[test]
fn a_late_give_back_of_its_top_alone_does_not_stand_in_for_that_of_a_span() {
    let (mut world, span) = ada_holds_the_tree(world_with_spans(2));
    world.wait(Span(span.work.0));
    give_back(&mut world, &span, OutOfMemory).unwrap();
    (10..16).for_each(|number| _ = world.win_one_job(address(number)));
    world.announce(ADA, 1).unwrap();
    let top = world.await_offer(ADA);
    assert_eq!(top.lease.job, span.lease.job);
    world.claim(&top).unwrap();
    world.announce(ADA, 0).unwrap();
    world.wait(Span(top.work.0));
    give_back(&mut world, &top, OutOfMemory).unwrap();
    world.finish_with(BEN, 1);
    assert_eq!(outcome_in_the_end(world, &span), Expired { slashed: span.bond });
}

#[test]
fn a_span_that_ran_out_of_time_keeps_its_bond_only_if_one_of_its_jobs_was_hard_enough_to_explain_it()
 {
    // How long the first leaf then takes. The others take no time.
    let outcome = |taken: Span| {
        let (mut world, lease) = ada_holds_the_tree(with_time_to_make_good(Span::seconds(3_000)));
        world.wait(Span(lease.work.0));
        give_back(&mut world, &lease, OutOfTime).unwrap();
        world.join(BEN, 1);
        let leaf = world.take(BEN);
        world.wait_in_steps(taken, SECOND);
        world.deliver(&leaf).unwrap();
        world.finish_with(BEN, 1);
        (outcome_in_the_end(world, &lease), lease.bond)
    };
    let (a_little_late, slashed) = outcome(Span(LEAF.0 + 3_000));
    assert_eq!(a_little_late, Expired { slashed });
    assert_eq!(outcome(Span(3 * LEAF.0)).0, GivenBack);
}

#[test]
fn give_backs_split_a_span_until_the_job_that_nobody_can_prove_is_failing_alone() {
    let (mut world, bad) = (world_with_spans(3), Position::leaf(5));
    [ADA, BEN, CARL].into_iter().for_each(|prover| world.join(prover, 8));
    world.submit(kestrel(0)).unwrap();
    while world.market.batch(kestrel(0)).unwrap().record.failing.is_none() {
        assert!(!world.story().contains(&(BatchChange::Late, 0)));
        for offer in [ADA, BEN, CARL].map(|it| world.assignments(it)).concat() {
            if offer.job_span().contains(bad) {
                _ = give_back(&mut world, &offer, OutOfMemory);
            } else if let Ok(Receipt::Leased { .. }) = world.claim(&offer) {
                world.deliver(&offer).unwrap();
            }
        }
        world.wait(Span(250));
    }
    let view = world.market.batch(kestrel(0)).unwrap();
    assert_eq!((view.record.failing.unwrap().position, view.levels[0].proved), (bad, 7));
    let spans = world.offers().filter(|it| it.span.is_some() && it.job_span().contains(bad));
    assert!((1..=3).contains(&spans.count()) && world.slashes().is_empty());
}

#[test]
fn an_objection_from_a_span_is_free_and_to_one_leaf_and_the_rest_are_offered_again() {
    let (mut world, lease) = ada_holds_the_tree(with_a_program());
    world.wait(Span(lease.work.0));
    let whole = lease.input_digest.unwrap();
    assert_eq!(refused(object(&mut world, &lease, Some(2), whole)), RefusalCode::WrongTerms);
    object(&mut world, &lease, Some(2), lease.span.as_ref().unwrap().jobs[2].input_digest.unwrap())
        .unwrap();
    assert_eq!(world.outcome(&lease), Some(GivenBack));
    let objection = world.market.batch(kestrel(0)).unwrap().objection.unwrap();
    assert_eq!((objection.position, objection.provers), (Position::leaf(2), 1));

    world.finish_with(BEN, 4);
    let later = world.offers().skip(1).filter(|it| it.job_span().contains(objection.position));
    assert!(later.map(|it| it.job_span().height).eq([0]) && world.slashes().is_empty());
}

#[test]
fn an_objection_is_to_the_leaf_that_it_names_though_others_have_the_same_inputs() {
    let mut world = with_a_program();
    world.join(ADA, 4);
    let mut batch = world.submission(kestrel(0), "four equal leaves");
    batch.finding.manifest.leaves.iter_mut().for_each(|leaf| leaf.transactions = Digest::ZERO);
    world.apply(Command::Submit(batch)).unwrap();
    let lease = world.take(ADA);
    let jobs = &lease.span.as_ref().unwrap().jobs;
    assert_eq!(jobs[0].input_digest, jobs[3].input_digest);
    let inputs = jobs[3].input_digest.unwrap();
    for unnamed in [None, Some(4)] {
        assert_eq!(refused(object(&mut world, &lease, unnamed, inputs)), RefusalCode::WrongTerms);
    }
    object(&mut world, &lease, Some(3), inputs).unwrap();
    let objection = world.market.batch(kestrel(0)).unwrap().objection.unwrap();
    assert_eq!(objection.position, Position::leaf(3));
}

#[test]
fn an_abandon_keeps_in_escrow_one_reward_for_each_job_that_any_held_lease_contains() {
    let (mut world, span) = ada_holds_the_tree(world_with_spans(2));
    world.join(BEN, 1);
    let leaf = world.await_offer(BEN);
    world.claim(&leaf).unwrap();
    let Ok(Receipt::Abandoned(receipt)) = world.abandon(0) else { panic!("it is open") };
    let rest = span.reward - world.market.rules().reward(LEAF);
    assert_eq!(receipt.reserved, rest + leaf.reward);
    assert_eq!(world.deliver(&leaf), Ok(Receipt::Delivered(Won { reward: leaf.reward })));
    assert_eq!(world.deliver(&span), Ok(Receipt::Delivered(Won { reward: rest })));
    assert_eq!(world.market.supply().escrowed, Amount::ZERO);
}

#[test]
fn a_span_of_an_abandoned_batch_is_not_slashed_and_proves_nothing_of_its_successor() {
    for delivers in [false, true] {
        let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
        let Ok(Receipt::Abandoned(receipt)) = world.abandon(0) else { panic!("it is open") };
        let mut rewound = world.submission(receipt.next, "another fork");
        rewound.signed.request.rewind =
            Some(Rewind { after: None, state: rewound.finding.manifest.start });
        world.apply(Command::Submit(rewound)).unwrap();
        if delivers {
            world.deliver(&lease).unwrap();
        }
        assert!(world.market.batch(receipt.next).unwrap().levels.iter().all(|it| it.proved == 0));
        let expected = if delivers { Won { reward: lease.reward } } else { Cancelled };
        assert_eq!(outcome_in_the_end(world, &lease), expected);
    }
}

#[test]
fn a_span_keeps_its_terms_through_new_ones_and_its_machine_s_restart_and_drain() {
    let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
    let terms = BatchTerms { system: other_system(), ..registration(kestrel(0).rollup, 2).terms() };
    world.set_terms(1, terms).unwrap();
    let restarted = Announcement { instance: 7, ..Announcement::new(99, 1, vec![system()]) };
    world.apply(Command::Announce(signed(ADA, restarted))).unwrap();
    assert_eq!(
        world.assignments(ADA).iter().map(Assignment::terms).collect::<Vec<_>>(),
        [lease.terms()]
    );
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward: lease.reward })));
}

#[test]
fn a_suspension_excuses_a_span() {
    let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
    world.agree_to(&[Change::SuspendSystem(system())]);
    assert_eq!(world.outcome(&lease), Some(Excused));
    assert_eq!(world.market.account(ADA).bonded, Amount::ZERO);
}

#[test]
fn a_span_is_excused_if_the_inputs_of_any_job_in_its_row_are_missing_even_once_rivals_have_proved_it()
 {
    let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
    world.finish_with(BEN, 1);
    let data = world.market.batch(kestrel(0)).unwrap().record.data;
    let jobs = world.market.jobs_to_report(COORDINATORS[0], &[data].into());
    assert!(jobs.iter().map(|it| it.position).eq(lease.job_span().row(TREE)));
    while world.market.lease_time() < world.market.expiry(lease.lease).unwrap() {
        for coordinator in COORDINATORS {
            let (signed_at, rates, abstentions) = (world.market.lease_time(), vec![], vec![]);
            let missing_inputs = vec![kestrel(0).job(Position::leaf(2))];
            let checkup = Checkup { coordinator, signed_at, rates, abstentions, missing_inputs };
            world.apply(Command::Checkup(checkup)).unwrap();
        }
        world.wait_in_steps(Span::seconds(5), SECOND);
    }
    assert_eq!(outcome_in_the_end(world, &lease), Excused);
}

#[test]
fn a_span_that_has_lapsed_is_claimed_late_unless_one_of_its_jobs_has_been_proved() {
    for is_overtaken in [false, true] {
        let mut world = world_with_spans(2);
        world.join(ADA, 4);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        world.wait(world.market.rules().offer_lifetime + SECOND);
        assert_eq!(world.market.headroom().busy_slots, 0);
        if is_overtaken {
            world.win_one_job(BEN);
        }
        let is_leased = matches!(world.claim(&offer), Ok(Receipt::Leased { .. }));
        assert_eq!((is_leased, world.deliver(&offer).is_ok()), (!is_overtaken, !is_overtaken));
    }
}

#[test]
fn a_renewed_span_is_not_granted_once_one_of_its_jobs_is_proved_and_its_extra_time_is_for_its_whole_row()
 {
    for is_overtaken in [false, true] {
        let mut world = world_with_spans(2);
        world.join(ADA, 4);
        let mut submission = world.submission(kestrel(0), "long leaves");
        let leaves = submission.finding.manifest.leaves.iter_mut();
        (1..).zip(leaves).for_each(|(count, leaf)| leaf.input_end = count * 200_000);
        world.apply(Command::Submit(submission)).unwrap();
        let offer = world.offer_to(ADA);
        let claim = Claim { extra_time: Some(WINDOW), ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, Claim { is_renewal: true, ..claim }))).unwrap();
        world.announce(ADA, 0).unwrap();
        if is_overtaken {
            world.win_one_job(BEN);
        }
        let expires_at = world.market.lease_time() + offer.time_allowed + Span::seconds(100);
        let answer = world.apply(Command::Claim(signed(ADA, claim)));
        assert_eq!(answer == Ok(Receipt::Leased { expires_at }), !is_overtaken);
        assert_eq!(world.outcome(&offer), is_overtaken.then_some(Cancelled));
    }
}

#[test]
fn a_root_that_a_span_has_proved_is_failing_if_its_proof_is_lost() {
    let (mut world, lease) = ada_holds_the_tree(world_with_spans(2));
    world.takes_custody = false;
    world.deliver(&lease).unwrap();
    for _ in 0..14 {
        for verdict in world.verdicts() {
            let custody = Custody { batch: kestrel(0), final_proof: None, verdict };
            world.apply(Command::Custody(custody)).unwrap();
        }
        world.wait_in_steps(Span::seconds(5), SECOND);
    }
    let failing = Failing { position: TREE.root(), cause: FailureCause::InputsLost };
    assert_eq!(world.market.batch(kestrel(0)).unwrap().record.failing, Some(failing));
}

#[test]
fn an_owed_lease_shows_that_a_rival_s_span_has_proved_its_job() {
    let mut genesis = crate::spans::genesis_with_spans(Policy::Race);
    genesis.rules.make_good = Rules::default().make_good;
    let mut world = World::starting_from(&genesis, 2);
    let span = world.lease_the_tree();
    world.join(BEN, 1);
    let single = world.await_offer(BEN);
    world.claim(&single).unwrap();
    world.announce(BEN, 0).unwrap();
    world.wait(single.time_allowed + Span::seconds(1));
    let is_proved =
        |world: &World| world.market.attempts(single.lease.job).unwrap().open[0].is_proved;
    assert!(!is_proved(&world));

    world.deliver(&span).unwrap();
    assert!(is_proved(&world));
}
