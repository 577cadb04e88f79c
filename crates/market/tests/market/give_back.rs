//! Jobs that a prover cannot prove, and jobs that nobody can.

use coppice_market::*;
use coppice_proof::{Address, Position};

use crate::world::*;

fn give_back(world: &mut World, lease: &Assignment) -> Answer {
    let Claim { lease: id, terms, .. } = Claim::from(lease);
    let report = GiveBack { lease: id, terms, cause: FailureCause::OutOfMemory, objection: None };
    world.apply(Command::GiveBack(signed(lease.prover(), report)))
}

/// Ada holds the only job of a batch, and Ben is idle.
fn ada_holds_the_job() -> (World, Assignment) {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.join(BEN, 1);
    (world, lease)
}

fn failing(world: &World) -> Option<Failing> {
    world.market.batch(kestrel(0))?.record.failing
}

/// For `span`, each of `provers` gives back whatever it is offered. Returns how often.
fn give_back_everything(world: &mut World, provers: &[Address], span: Span) -> usize {
    let (end, mut reports) = (world.market.now() + span, 0);
    while world.market.now() < end {
        for &prover in provers {
            for offer in world.assignments(prover) {
                give_back(world, &offer).unwrap();
                reports += 1;
            }
        }
        world.wait(Span(250));
    }
    reports
}

#[test]
fn a_job_given_back_early_is_offered_again_at_once_and_costs_no_stake() {
    let (mut world, lease) = ada_holds_the_job();
    world.wait(Span::seconds(2));
    assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
    world.prove_everything(BEN);
    world.wait(WINDOW);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_job_given_back_late_costs_the_bond_once_if_anybody_proves_it() {
    let (mut world, lease) = ada_holds_the_job();
    world.wait(Span::seconds(5));
    assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
    assert_eq!(give_back(&mut world, &lease), Ok(Receipt::Applied));
    assert_eq!(world.market.account(ADA).bonded, lease.bond);

    world.prove_everything(BEN);
    assert!(world.slashes().is_empty(), "only an expired lease is slashed");
    world.wait(lease.time_allowed + world.market.rules().slash_delay);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Expired { slashed: lease.bond }));
    assert_eq!(world.slashes().len(), 1);
}

#[test]
fn a_waiting_slash_is_void_and_the_record_restored_if_the_job_is_unproved_a_window_later() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    let reliability = |world: &World| world.market.prover_report(ADA).performance[0].reliability;
    let before = reliability(&world);
    world.wait(Span::seconds(20));
    world.announce(ADA, 0).unwrap();
    give_back(&mut world, &lease).unwrap();

    world.wait(WINDOW - Span::seconds(1));
    assert_eq!(world.outcome(&lease), None);
    world.wait(Span::seconds(1));
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
    let account = world.market.account(ADA);
    assert_eq!((account.stake, account.bonded), (STAKE, Amount::ZERO));
    assert_eq!(reliability(&world), before);
}

#[test]
fn an_expired_lease_cannot_be_given_back() {
    let (mut world, lease) = ada_holds_the_job();
    world.wait(lease.time_allowed + Span(250));
    assert_eq!(refused(give_back(&mut world, &lease)), RefusalCode::LeaseExpired);
}

#[test]
fn a_job_is_failing_once_every_prover_there_is_has_given_it_back_and_until_it_is_proved() {
    for policy in [Policy::Race, Policy::Timeout, Policy::Duplicate] {
        let (mut world, provers) = (World::new(policy, 0), [ADA, BEN, address(4)]);
        provers.into_iter().for_each(|prover| world.join(prover, 1));
        world.submit(kestrel(0)).unwrap();
        give_back_everything(&mut world, &provers, Span::seconds(5));
        let cause = FailureCause::OutOfMemory;
        assert_eq!(failing(&world), Some(Failing { position: Position::leaf(0), cause }));

        provers.into_iter().for_each(|prover| world.prove_everything(prover));
        let story = world.story().into_iter().map(|(change, _)| change).collect::<Vec<_>>();
        assert_eq!(story, [BatchChange::Admitted, BatchChange::Failing, BatchChange::Final]);
        assert!(world.slashes().is_empty());
    }
}

#[test]
fn idle_liars_cannot_outvote_stake_that_is_busy() {
    let mut world = World::new(Policy::Race, 0);
    world.order(ADA, Instruction::Stake(STAKE.scaled(39, 1))).unwrap();
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let busy = world.take(ADA);
    let liars: Vec<_> = (10..50).map(address).collect();
    liars.iter().for_each(|&liar| world.join(liar, 1));
    world.submit(kestrel(1)).unwrap();

    assert!(give_back_everything(&mut world, &liars, Span::seconds(60)) > 100);
    assert!(world.story().iter().all(|(change, _)| *change != BatchChange::Failing));
    world.deliver(&busy).unwrap();
    world.prove_everything(ADA);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 1)));
}

#[test]
fn a_failing_job_is_offered_as_fast_as_ever_until_its_deadline_and_then_with_backoff() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    assert_eq!(give_back_everything(&mut world, &[ADA], WINDOW), 2_400);
    let later = give_back_everything(&mut world, &[ADA], WINDOW.scaled(2, 1));
    assert!((5..20).contains(&later), "{later} offers");
}

#[test]
fn abandoning_voids_waiting_slashes_and_makes_later_reports_free() {
    for is_abandoned_first in [false, true] {
        let (mut world, lease) = ada_holds_the_job();
        world.wait(Span::seconds(5));
        if is_abandoned_first {
            world.abandon(0).unwrap();
        }
        give_back(&mut world, &lease).unwrap();
        if !is_abandoned_first {
            assert_eq!(world.market.prover(ADA).unwrap().waiting_bonds.len(), 1);
            world.abandon(0).unwrap();
        }
        assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
        assert_eq!(world.market.account(ADA).bonded, Amount::ZERO);
        assert_eq!(world.market.supply().escrowed, Amount::ZERO);
    }
}

#[test]
fn the_free_quarter_of_the_time_to_due_runs_from_the_claim() {
    for (eighths, is_free) in [(0, true), (1, true), (3, false)] {
        let mut world = World::with_program_and_tree(0);
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        let renewal = Claim { is_renewal: true, extra_time: Some(WINDOW), ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, renewal))).unwrap();
        world.wait(Span::seconds(5));
        world.claim(&offer).unwrap();
        let due_at = world.market.attempts(offer.lease.job).unwrap().open[0].due_at;
        world.wait((due_at - world.market.lease_time()).scaled(eighths, 8));
        world.announce(ADA, 0).unwrap();
        give_back(&mut world, &offer).unwrap();
        assert_eq!(world.outcome(&offer) == Some(LeaseOutcome::GivenBack), is_free, "{eighths}");
    }
}

#[test]
fn a_claim_around_the_due_time_has_its_free_quarter_too() {
    for after_due in [Span::ZERO, Span::seconds(5)] {
        let mut world = World::with_program_and_tree(0);
        world.upload_program(1).unwrap();
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        let renewal = Claim { is_renewal: true, extra_time: Some(WINDOW), ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, renewal))).unwrap();
        let due_at = world.market.attempts(offer.lease.job).unwrap().open[0].due_at;
        world.wait(due_at - offer.offered_at + after_due - Span(250));
        world.claim(&offer).unwrap();
        world.wait(Span::seconds(1));
        give_back(&mut world, &offer).unwrap();
        assert_eq!(world.outcome(&offer), Some(LeaseOutcome::GivenBack));
    }
}

/// Ada gives her job back at once. So many coordinators clear that, by votes of this `lifetime`.
fn given_back_with_votes(count: usize, lifetime: Span) -> (World, Assignment) {
    let (mut world, lease) = ada_holds_the_job();
    let cause = FailureCause::Other;
    let report = signed(ADA, GiveBack { lease: lease.lease, terms: None, cause, objection: None });
    let (request, expires_at) = (report.digest, world.market.lease_time() + lifetime);
    let vote = |&coordinator| ClearanceVote { coordinator, request, expires_at, received_at: None };
    let votes = COORDINATORS[..count].iter().map(vote).collect();
    world.apply(Command::VotedGiveBack(report, votes)).unwrap();
    (world, lease)
}

#[test]
fn only_a_majority_s_live_votes_let_a_give_back_overtake_a_forgery() {
    for (count, lifetime, is_cleared) in [(3, 1, true), (2, 1, false), (5, 0, false)] {
        let (mut world, lease) = given_back_with_votes(count, Span(lifetime));
        world.prove_everything(BEN);
        assert_eq!(world.forge(&lease).is_err(), is_cleared);
        assert_eq!(world.slashes().is_empty(), is_cleared);
    }
}

#[test]
fn a_give_back_is_dated_by_a_majority_s_live_votes_though_it_overtakes_their_receipts() {
    for (early, lifetime, is_free) in [(3, 1, true), (2, 1, false), (5, 0, false)] {
        let (mut world, lease) = ada_holds_the_job();
        let (cause, claimed_at) = (FailureCause::Other, world.market.lease_time());
        let report =
            signed(ADA, GiveBack { lease: lease.lease, terms: None, cause, objection: None });
        world.wait(Span::seconds(30));
        let (request, now) = (report.digest, world.market.lease_time());
        let votes = (0..).zip(COORDINATORS).map(|(number, coordinator)| {
            let received_at = Some(if number < early { claimed_at } else { now });
            ClearanceVote { coordinator, request, expires_at: now + Span(lifetime), received_at }
        });
        world.apply(Command::VotedGiveBack(report, votes.collect())).unwrap();
        assert_eq!(world.outcome(&lease), is_free.then_some(LeaseOutcome::GivenBack));
    }
}

#[test]
fn an_early_give_back_that_nobody_has_cleared_is_still_free_and_earns_nothing() {
    let (mut world, lease) = given_back_with_votes(0, Span::ZERO);
    assert_eq!(refused(world.deliver(&lease)), RefusalCode::GivenBack);
    world.prove_everything(BEN);
    world.wait(world.market.rules().slash_delay);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::GivenBack));
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_pending_rise_of_the_unbonding_delay_frees_no_waiting_bond() {
    use crate::amendments::set;
    let rise = || set("unbonding_delay", 1_000_000_000);
    for amendments in [vec![rise()], vec![set("price", 5), rise()]] {
        let mut world = World::new(Policy::Race, 0);
        world.join(ADA, 1);
        world.submit(kestrel(0)).unwrap();
        let (lease, cause) = (world.take(ADA).lease, FailureCause::Other);
        world.announce(ADA, 0).unwrap();
        world.wait(Span::seconds(30));
        amendments.into_iter().for_each(|change| world.agree_to(&[change]));
        let report = GiveBack { lease, terms: None, cause, objection: None };
        world.apply(Command::GiveBack(signed(ADA, report))).unwrap();
        world.wait(Span::seconds(2));
        assert!(world.market.account(ADA).bonded > Amount::ZERO);
    }
}
