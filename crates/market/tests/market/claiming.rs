//! A delivery that is its claim too.

use coppice_market::*;

use crate::punctual::give;
use crate::world::*;

pub(crate) fn as_claim(
    world: &World,
    offer: &Assignment,
    valid: bool,
) -> Vetted<Delivery, ProofFinding> {
    let vetted = world.delivery(offer, valid);
    let delivery = Claim::by_delivery_of(offer).deliver(vetted.signed.request.proof);
    Vetted { signed: signed(offer.prover(), delivery), ..vetted }
}

pub(crate) fn send(world: &mut World, offer: &Assignment, valid: bool) -> Answer {
    world.apply(Command::Deliver(as_claim(world, offer, valid)))
}

/// Ada has been offered the only job of a batch.
fn offered() -> (World, Assignment) {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    (world, offer)
}

fn receive(world: &mut World, offer: &Assignment, holders: usize, stands: bool) {
    let request = (&as_claim(world, offer, true).signed).into();
    let at = stands.then(|| world.market.lease_time());
    COORDINATORS[..holders].iter().for_each(|&by| give(world, by, request, at));
}

#[test]
fn a_valid_proof_wins_an_offer_that_was_never_claimed() {
    let (mut world, offer) = offered();
    assert_eq!(refused(world.deliver(&offer)), RefusalCode::NotClaimed);
    let mut too_few = as_claim(&world, &offer, true);
    too_few.verdicts.pop();
    world.apply(Command::Deliver(too_few)).unwrap_err();

    let won = LeaseOutcome::Won { reward: offer.reward };
    assert_eq!(send(&mut world, &offer, true), Ok(Receipt::Delivered(won)));
    assert!(world.ended(&offer).unwrap().term.is_some());
}

#[test]
fn a_proof_of_another_task_is_refused_and_not_slashed() {
    let (mut world, offer) = offered();
    let mut told = offer.clone();
    told.task.statement.after = told.task.statement.before;
    let misled =
        Vetted { signed: as_claim(&world, &told, false).signed, ..world.delivery(&offer, false) };
    assert_eq!(refused(world.apply(Command::Deliver(misled))), RefusalCode::WrongTerms);
}

#[test]
fn a_forgery_costs_the_same_whether_its_offer_is_claimed_open_lapsed_or_gone_to_another() {
    let cost = |prepare: fn(&mut World, &Assignment)| {
        let (mut world, offer) = offered();
        prepare(&mut world, &offer);
        send(&mut world, &offer, false).unwrap();
        assert_eq!(world.market.account(ADA).stake, STAKE - world.slashes()[0].amount);
        world.slashes()[0].amount
    };
    let claimed = cost(|world, offer| _ = world.claim(offer));
    assert_eq!(cost(|_, _| {}), claimed);
    assert_eq!(cost(|world, _| world.wait(Span::seconds(5))), claimed);
    let gone = cost(|world, _| {
        world.wait(Span::seconds(5));
        world.join(BEN, 1);
        world.take(BEN);
    });
    assert_eq!(gone, claimed);
}

#[test]
fn a_forgery_under_an_unclaimed_offer_is_slashed_though_a_lying_gateway_gives_the_offer_back() {
    let is_slashed_with = |receipts| {
        let (mut world, offer) = offered();
        let forgery = (&as_claim(&world, &offer, false).signed).into();
        let now = Some(world.market.lease_time());
        COORDINATORS.into_iter().take(receipts).for_each(|by| give(&mut world, by, forgery, now));
        let cause = FailureCause::Other;
        let report = GiveBack { lease: offer.lease, terms: None, cause, objection: None };
        world.apply(Command::VotedGiveBack(signed(ADA, report), Vec::new())).unwrap();
        _ = send(&mut world, &offer, false);
        !world.slashes().is_empty()
    };
    assert!(is_slashed_with(3));
    assert!((0..3).all(is_slashed_with), "the forger has escaped");
}

type Ending = fn(&mut World, &Assignment);

fn give_back_uncleared(world: &mut World, offer: &Assignment) {
    let cause = FailureCause::Other;
    let report = GiveBack { lease: offer.lease, terms: None, cause, objection: None };
    world.apply(Command::VotedGiveBack(signed(offer.prover(), report), Vec::new())).unwrap();
}

/// The ways in which Ada can end her offer while its proof is under a check, each with its outcome.
const ENDINGS: [(Ending, LeaseOutcome); 5] = [
    (give_back_uncleared, LeaseOutcome::GivenBack),
    (
        |world, offer| {
            world.wait(Span::seconds(3));
            give_back_uncleared(world, offer);
        },
        LeaseOutcome::GivenBack,
    ),
    (
        |world, offer| {
            world.join(BEN, 1);
            give_back_uncleared(world, offer);
            world.prove_everything(BEN);
        },
        LeaseOutcome::GivenBack,
    ),
    (
        |world, offer| {
            world.wait(Span::seconds(3));
            world.join(BEN, 1);
            world.take(BEN);
            assert_eq!(world.claim(offer), Ok(Receipt::NotNeeded));
        },
        LeaseOutcome::Lapsed,
    ),
    (
        |world, offer| {
            receive(world, offer, 1, true);
            for _ in 0..6 {
                world.wait(Span::seconds(5));
                world.announce(ADA, 1).unwrap();
            }
        },
        LeaseOutcome::Lapsed,
    ),
];

#[test]
fn no_way_of_ending_an_offer_saves_its_forger() {
    for (end, _) in ENDINGS {
        let (mut world, offer) = offered();
        end(&mut world, &offer);
        let answer = send(&mut world, &offer, false);
        assert!(
            matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))),
            "{answer:?}"
        );
    }
}

#[test]
fn a_withdrawn_offer_is_never_leased_or_paid_and_ends_for_nothing() {
    for (end, outcome) in ENDINGS {
        let (mut world, offer) = offered();
        end(&mut world, &offer);
        assert_eq!(world.claim(&offer), Ok(Receipt::NotNeeded));
        assert_eq!(refused(send(&mut world, &offer, true)), RefusalCode::NotClaimed);
        world.wait(Arrival::LIFETIME + Span::seconds(1));
        assert_eq!(
            (world.outcome(&offer), world.market.account(ADA).stake),
            (Some(outcome), STAKE)
        );
    }
}

#[test]
fn a_rival_s_win_saves_no_forger_whose_offer_is_overdue() {
    let (mut world, offer) = offered();
    receive(&mut world, &offer, 1, true);
    world.wait(Span::seconds(60));
    world.join(BEN, 1);
    world.prove_everything(BEN);
    send(&mut world, &offer, false).unwrap();
    assert_eq!(world.slashes().len(), 1);
}

#[test]
fn a_lapsed_offer_needs_a_claim_of_its_own() {
    let (mut world, offer) = offered();
    world.wait(Span::seconds(5));
    assert_eq!(refused(send(&mut world, &offer, true)), RefusalCode::NotClaimed);
    world.market.preview_delivery(&as_claim(&world, &offer, true).signed).unwrap_err();
    world.claim(&offer).unwrap();
    send(&mut world, &offer, true).unwrap();
}

#[test]
fn a_majority_s_receipts_keep_the_offer_alive_and_a_minority_s_do_not() {
    for (holders, is_kept) in [(2, false), (3, true)] {
        let (mut world, offer) = offered();
        world.join(BEN, 1);
        receive(&mut world, &offer, holders, true);
        world.wait(Span::seconds(3));
        assert_eq!(world.assignments(BEN).is_empty(), is_kept);
        assert_eq!(send(&mut world, &offer, true).is_ok(), is_kept);
    }
}

#[test]
fn receipts_that_no_verdicts_follow_cost_no_bond() {
    let (mut world, offer) = offered();
    receive(&mut world, &offer, 3, true);
    receive(&mut world, &offer, 3, false);
    world.wait(offer.time_allowed + Span::seconds(60));
    assert_eq!(world.outcome(&offer), Some(LeaseOutcome::Excused));
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

/// Ada's hot key has forged a proof for her offer, and a majority has just taken it in.
fn forged_by_a_hot_key() -> (World, Assignment, Vetted<Delivery, ProofFinding>) {
    let (mut world, offer) = offered();
    world.order(ADA, Instruction::Authorize(Some(STRANGER))).unwrap();
    let mut forgery = as_claim(&world, &offer, false);
    forgery.signed.signer = STRANGER;
    (world, offer, forgery)
}

/// A coordinator withdraws its receipt when its own check ends, which may be before the verdicts are logged.
#[test]
fn a_forger_whose_check_is_slow_is_slashed_though_it_revokes_its_key() {
    for (holders, withdrawn) in [(0, 0), (3, 0), (3, 3)] {
        let (mut world, offer, forgery) = forged_by_a_hot_key();
        let (request, now) = ((&forgery.signed).into(), world.market.lease_time());
        COORDINATORS[..holders].iter().for_each(|&by| give(&mut world, by, request, Some(now)));
        world.order(ADA, Instruction::Authorize(None)).unwrap();
        COORDINATORS[..withdrawn].iter().for_each(|&by| give(&mut world, by, request, None));
        let forged = LeaseOutcome::Forged { slashed: offer.bond };
        assert_eq!(world.apply(Command::Deliver(forgery)), Ok(Receipt::Delivered(forged)));
        assert_eq!(world.market.account(ADA).stake, STAKE - offer.bond);
    }
}

/// A delivery that comes just before its offer lapses gets its receipts too late to keep the offer.
#[test]
fn a_forger_is_slashed_though_it_revokes_its_key_once_its_offer_has_lapsed() {
    let (mut world, offer, forgery) = forged_by_a_hot_key();
    world.wait(Span::seconds(5));
    for key in [None, Some(BEN), None] {
        world.order(ADA, Instruction::Authorize(key)).unwrap();
        world.wait(Span::seconds(1));
    }
    let forged = LeaseOutcome::Forged { slashed: offer.bond };
    assert_eq!(world.apply(Command::Deliver(forgery)), Ok(Receipt::Delivered(forged)));
}

#[test]
fn a_forgery_that_no_majority_had_before_the_revocation_costs_the_owner_nothing() {
    let (mut world, offer, mut forgery) = forged_by_a_hot_key();
    world.order(ADA, Instruction::Authorize(None)).unwrap();
    forgery.verdicts[0].received_at = world.market.lease_time() + Span(1);
    assert_eq!(refused(world.apply(Command::Deliver(forgery))), RefusalCode::NotAuthorized);
    world.wait(offer.time_allowed + Span::seconds(60));
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_forger_is_slashed_however_slow_the_check_and_however_often_it_changes_its_keys() {
    let (mut world, offer, mut forgery) = forged_by_a_hot_key();
    world.wait(Span::seconds(5));
    for key in [None, Some(BEN), None] {
        world.order(ADA, Instruction::Authorize(key)).unwrap();
        world.wait(Arrival::LIFETIME + Span::seconds(1));
    }
    let expires_at = world.verdicts()[0].expires_at;
    forgery.verdicts.iter_mut().for_each(|verdict| verdict.expires_at = expires_at);
    let forged = LeaseOutcome::Forged { slashed: offer.bond };
    assert_eq!(world.apply(Command::Deliver(forgery)), Ok(Receipt::Delivered(forged)));
}

#[test]
fn a_forger_is_slashed_though_it_ends_its_offer_and_then_revokes_its_key() {
    for (end, _) in ENDINGS {
        let (mut world, offer, mut forgery) = forged_by_a_hot_key();
        world.announce(ADA, 0).unwrap();
        end(&mut world, &offer);
        for key in [None, Some(BEN), None] {
            world.order(ADA, Instruction::Authorize(key)).unwrap();
            world.wait(Span::seconds(1));
        }
        let expires_at = world.verdicts()[0].expires_at;
        forgery.verdicts.iter_mut().for_each(|verdict| verdict.expires_at = expires_at);
        let forged = LeaseOutcome::Forged { slashed: offer.bond };
        assert_eq!(world.apply(Command::Deliver(forgery)), Ok(Receipt::Delivered(forged)));
    }
}

/// Whether Ada is slashed, if so many `holders` have logged a receipt and friends then give 70 offers back.
fn is_slashed_after_a_crowd(holders: usize) -> bool {
    let (mut world, offer) = offered();
    receive(&mut world, &offer, holders, true);
    world.announce(ADA, 0).unwrap();
    give_back_uncleared(&mut world, &offer);
    for friend in (3..73).map(address) {
        world.join(friend, 1);
        let offer = world.offer_to(friend);
        world.announce(friend, 0).unwrap();
        give_back_uncleared(&mut world, &offer);
    }
    send(&mut world, &offer, false).is_ok()
}

#[test]
fn a_crowd_of_withdrawn_offers_pushes_out_none_whose_proof_has_a_receipt() {
    assert!(is_slashed_after_a_crowd(1));
}

/// With one receipt it is still an offer, and with three a lease.
#[test]
fn a_rival_s_quick_win_lets_no_forger_off_whose_proof_has_a_receipt() {
    for (holders, withdrawn) in [(1, 0), (3, 0), (3, 2)] {
        let mut world = World::new(Policy::Duplicate, 0);
        [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 1));
        world.submit(kestrel(0)).unwrap();
        let offer = world.offer_to(ADA);
        receive(&mut world, &offer, holders, true);
        receive(&mut world, &offer, withdrawn, false);
        world.prove_everything(BEN);
        let answer = send(&mut world, &offer, false);
        assert!(
            matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))),
            "{answer:?}"
        );
    }
}

// Known issue: a limit, since until a receipt is logged the market cannot tell this offer from an idle one.
#[test]
#[should_panic(expected = "the forger has escaped")]
fn a_forger_is_slashed_though_its_offer_ends_before_any_receipt_is_logged() {
    let (mut world, offer) = offered();
    world.wait(Span::seconds(5));
    world.join(BEN, 1);
    world.prove_everything(BEN);
    let is_slashed_after_a_win = send(&mut world, &offer, false).is_ok();
    assert!(is_slashed_after_a_win || is_slashed_after_a_crowd(0), "the forger has escaped");
}
