//! Offers and leases, and each way in which they end.

use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, StandInSettings};

use crate::world::*;

/// Ada holds the only job of Kestrel's first batch, and Ben stands by.
fn ada_holds_a_lease(policy: Policy) -> (World, Assignment) {
    let mut world = World::new(policy, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.join(BEN, 1);
    (world, lease)
}

/// Waits until Ben is offered the job, and has him claim it.
fn ben_takes_over(world: &mut World) -> Assignment {
    for _ in 0..600 {
        if world.assignments(BEN).is_empty() {
            world.wait(Span(500));
        }
    }
    world.take(BEN)
}

#[test]
fn an_expired_lease_is_reissued_for_longer_and_slashed_once() {
    let (mut world, stalled) = ada_holds_a_lease(Policy::Timeout);

    world.wait(stalled.time_allowed - Span(1));
    assert_eq!(world.assignments(BEN), []);
    world.wait(Span(1));
    let rescue = world.take(BEN);
    assert!(rescue.time_allowed > stalled.time_allowed);

    world.deliver(&rescue).unwrap();
    world.wait(Span::seconds(300));
    assert_eq!(world.outcome(&stalled), Some(LeaseOutcome::Expired { slashed: stalled.bond }));
    assert!(matches!(world.slashes()[..], [Slash { evidence: Evidence::Expiry { .. }, .. }]));
    assert_eq!(world.market.account(ADA).stake, STAKE - stalled.bond);
}

#[test]
fn a_proof_received_before_expiry_voids_the_slash() {
    let (mut world, lease) = ada_holds_a_lease(Policy::Timeout);
    world.wait(lease.time_allowed - Span(1));
    let slow_to_commit = world.delivery(&lease, true);

    world.wait(Span::seconds(1));
    assert_eq!(refused(world.deliver(&lease)), RefusalCode::LeaseExpired);
    world.apply(Command::Deliver(slow_to_commit)).unwrap();

    world.wait(Span::seconds(300));
    assert!(world.slashes().is_empty());
}

#[test]
fn a_forgery_costs_far_more_than_a_bond_and_only_that_job_is_repeated() {
    let (mut world, lease) = ada_holds_a_lease(Policy::Timeout);

    world.forge(&lease).unwrap();

    assert!(world.slashes()[0].amount >= lease.bond.scaled(10, 1));
    assert_eq!(world.offer_to(BEN).lease.job, lease.lease.job);
    assert_eq!(world.forge(&lease), Err(Refusal::Forgotten));
    assert_eq!(world.slashes().len(), 1);
}

#[test]
fn the_loser_of_a_race_that_is_not_yet_due_goes_without_blame() {
    let (mut world, first) = ada_holds_a_lease(Policy::Duplicate);
    let second = world.take(BEN);

    world.deliver(&second).unwrap();

    assert_eq!(world.outcome(&first), Some(LeaseOutcome::Cancelled));
    assert_eq!(world.market.account(ADA).bonded, Amount::ZERO);
}

#[test]
fn an_overdue_lease_binds_past_finality_until_a_valid_proof_discharges_it() {
    let (mut world, overdue) = ada_holds_a_lease(Policy::Race);
    let rescue = ben_takes_over(&mut world);
    world.wait(Span::seconds(10));
    world.deliver(&rescue).unwrap();
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));
    assert_eq!(world.market.account(ADA).bonded, overdue.bond);

    assert_eq!(world.deliver(&overdue), Ok(Receipt::Delivered(LeaseOutcome::Discharged)));
    assert_eq!(world.market.prover(ADA).unwrap().tally, Tally::default());
    assert_eq!(world.events.last(), Some(&Event::Closed(kestrel(0))));
}

#[test]
fn a_lease_that_outlasts_finality_keeps_its_own_inputs_and_no_more() {
    let mut world = World::new(Policy::Race, 2);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let stalled = world.take(ADA);
    world.wait(stalled.time_allowed - Span(1));
    world.join(BEN, 1);
    world.prove_everything(BEN);
    assert_eq!(world.story().last(), Some(&(BatchChange::Final, 0)));

    let Some(Inputs::Leaf { data, .. }) = world.market.inputs(stalled.lease.job) else { panic!() };
    assert_eq!(Vec::from_iter(world.market.open_blobs()), [(kestrel(0), data)]);
}

#[test]
fn a_hint_brings_the_race_forward_and_does_nothing_else() {
    let (mut world, lease) = ada_holds_a_lease(Policy::Race);

    let hint = Hint { coordinator: COORDINATORS[0], leases: vec![lease.lease] };
    world.apply(Command::Hint(hint)).unwrap();
    let racer = world.take(BEN);

    world.deliver(&lease).unwrap();
    assert!(matches!(world.outcome(&lease), Some(LeaseOutcome::Won { .. })));
    assert_eq!(world.outcome(&racer), Some(LeaseOutcome::Cancelled));
}

#[test]
fn a_lapsed_offer_pauses_its_prover_and_a_late_claim_still_succeeds() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);

    world.wait(Span::seconds(5));
    assert_eq!(world.market.prover(ADA).unwrap().standing, Standing::Paused);
    assert_eq!(world.market.account(ADA).bonded, Amount::ZERO);

    assert!(matches!(world.claim(&offer), Ok(Receipt::Leased { .. })));
}

#[test]
fn a_late_claim_on_a_job_that_has_moved_on_only_lifts_the_pause() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    world.join(BEN, 1);
    ben_takes_over(&mut world);

    assert_eq!(world.claim(&offer), Ok(Receipt::NotNeeded));
    assert_eq!(world.market.prover(ADA).unwrap().standing, Standing::Ready);
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_machine_is_shown_each_lapsed_offer_that_can_be_claimed_and_has_only_a_few() {
    let mut world = World::new(Policy::Timeout, 4);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let mut offers = Vec::new();
    for _ in 0..12 {
        offers.push(world.offer_to(ADA));
        world.wait(world.market.rules().offer_lifetime.scaled(2, 1));
        world.announce(ADA, 1).unwrap();
    }
    let listed = world.market.prover(ADA).unwrap().lapsed_offers;
    assert!(listed.len() <= 5);
    assert_eq!(listed.last().map(|it| it.lease), offers.last().map(|it| it.lease));
    for offer in offers {
        let is_listed = listed.iter().any(|it| it.lease == offer.lease);
        assert_eq!(world.claim(&offer) != Err(Refusal::Forgotten), is_listed);
    }
    assert_eq!(world.market.prover(ADA).unwrap().lapsed_offers, []);
}

#[test]
fn only_the_holder_may_claim_or_deliver() {
    let (mut world, lease) = ada_holds_a_lease(Policy::Timeout);
    let mut stolen = lease.clone();
    stolen.task.prover = BEN;
    let invented = Assignment { lease: LeaseId { attempt: 7, ..lease.lease }, ..lease };

    assert_eq!(refused(world.claim(&stolen)), RefusalCode::NotYourLease);
    assert_eq!(refused(world.deliver(&stolen)), RefusalCode::NotYourLease);
    assert_eq!(refused(world.claim(&invented)), RefusalCode::UnknownLease);
}

#[test]
fn history_gives_a_repeat_the_first_answer() {
    let (mut world, lease) = ada_holds_a_lease(Policy::Timeout);
    let claimed = world.claim(&lease);
    let delivered = world.deliver(&lease);

    assert_eq!(world.deliver(&lease), Err(Refusal::Forgotten));
    let record = world.ended(&lease).unwrap();
    assert_eq!(record.answer_claim(&signed(ADA, Claim::from(lease.lease))), claimed);
    assert_eq!(record.answer_delivery(&world.delivery(&lease, true).signed), delivered);
    let other = record.answer_delivery(&world.delivery(&lease, false).signed);
    assert_eq!(refused(other), RefusalCode::DeliveryConflict);
}

#[test]
fn a_prover_that_was_told_false_terms_is_refused_and_not_slashed() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let mut misreported = world.offer_to(ADA);
    misreported.task.statement.transactions = coppice_proof::Digest::ZERO;
    assert_eq!(refused(world.claim(&misreported)), RefusalCode::WrongTerms);

    let lease = world.take(ADA);
    let mut delivery = world.delivery(&misreported, false);
    delivery.finding.task = lease.task.digest();
    assert_eq!(refused(world.apply(Command::Deliver(delivery))), RefusalCode::WrongTerms);
    assert_eq!(world.market.account(ADA).stake, STAKE);
}

#[test]
fn a_claim_that_reckons_with_a_false_size_of_its_inputs_is_refused() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    let mut claim = |input_bytes| {
        let claim = Claim { input_bytes, ..Claim::from(&offer) };
        world.apply(Command::Claim(signed(ADA, claim)))
    };
    assert_eq!(refused(claim(offer.input_bytes.map(|it| it + 1))), RefusalCode::WrongTerms);
    assert!(matches!(claim(offer.input_bytes), Ok(Receipt::Leased { .. })));
}

#[test]
fn a_claim_on_inputs_with_a_false_digest_is_refused() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    let mut claim = |input_digest| {
        world.apply(Command::Claim(signed(ADA, Claim { input_digest, ..Claim::from(&offer) })))
    };
    assert_eq!(refused(claim(Some(Digest([7; 32])))), RefusalCode::WrongTerms);
    assert!(matches!(claim(offer.input_digest), Ok(Receipt::Leased { .. })));
}

#[test]
fn a_renewal_keeps_an_offer_once_for_as_long_as_its_inputs_need_and_binds_nobody() {
    for (bytes, kept_for) in
        [(99, Some(Span::ZERO)), (500_000, Some(Span(5_000))), (50_000_000, None)]
    {
        let mut world = World::new(Policy::Timeout, 0);
        world.join(ADA, 1);
        let mut batch = world.submission(kestrel(0), "data");
        batch.finding.manifest.leaves[0].input_end = bytes;
        world.apply(Command::Submit(batch)).unwrap();
        let offer = world.offer_to(ADA);
        let renewal =
            Command::Claim(signed(ADA, Claim { is_renewal: true, ..Claim::from(&offer) }));
        let lifetime = world.market.rules().offer_lifetime + kept_for.unwrap_or(offer.time_allowed);

        assert_eq!(world.apply(renewal.clone()), Ok(Receipt::Applied));
        world.wait(lifetime - Span(500));
        assert_eq!(world.apply(renewal), Ok(Receipt::Applied));
        assert_eq!(world.assignments(ADA), [offer]);
        world.wait(Span(1_000));
        assert_eq!(world.assignments(ADA), []);
        world.wait(Span::seconds(200));
        assert!(world.slashes().is_empty());
    }
}

#[test]
fn a_coordinator_that_hints_at_everyone_adds_one_lease_to_a_job() {
    let mut world = World::new(Policy::Race, 0);
    let provers = (10..20).map(address);
    provers.clone().for_each(|prover| world.join(prover, 1));
    world.submit(kestrel(0)).unwrap();
    let job = kestrel(0).job(coppice_proof::Position::leaf(0));
    let leases = (0..10).map(|attempt| LeaseId { job, attempt }).collect();
    world.apply(Command::Hint(Hint { coordinator: COORDINATORS[0], leases })).unwrap();
    world
        .apply(Command::Hint(Hint {
            coordinator: COORDINATORS[0],
            leases: vec![LeaseId { job, attempt: 1 }],
        }))
        .unwrap();
    assert_eq!(provers.flat_map(|prover| world.assignments(prover)).count(), 2);
}

#[test]
fn a_choked_market_still_allows_a_quick_prover_time_for_slow_coordinators() {
    let mut world = World::new(Policy::Race, 8);
    world.join(BEN, 160);
    world.submit(kestrel(0)).unwrap();
    world.submit(kestrel(1)).unwrap();
    world.assignments(BEN).iter().for_each(|offer| _ = world.claim(offer));
    world.wait(Span::seconds(200));

    world.join(ADA, 1);
    let allowed = (0..40).map(|_| {
        let lease = world.take(ADA);
        world.deliver(&lease).unwrap();
        lease.time_allowed
    });
    assert_eq!(allowed.min(), Some(Rules::default().lease_allowance));
}

#[test]
fn slow_claims_earn_a_late_proof_no_grace() {
    let mut world = World::new(Policy::Race, 8);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    let [stuck, stalled] = &world.assignments(ADA)[..] else { panic!("Ada has two slots") };
    world.claim(stuck).unwrap();
    world.claim(stalled).unwrap();
    world.announce(ADA, 0).unwrap();

    // Shortly before those two expire, hundreds of claims each take nearly two seconds.
    world.wait(stuck.time_allowed - Span::seconds(2));
    world.submit(kestrel(1)).unwrap();
    world.submit(kestrel(2)).unwrap();
    world.join(BEN, 768);
    world.wait(Span(1_900));
    world.assignments(BEN).iter().for_each(|offer| _ = world.claim(offer).unwrap());

    world.wait(Span::seconds(5));
    assert_eq!(world.market.assignment(stuck.lease), None, "it has expired");
    assert_eq!(refused(world.deliver(stuck)), RefusalCode::LeaseExpired);
    world.wait(Span::seconds(60));
    assert!(matches!(world.outcome(stalled), Some(LeaseOutcome::Expired { .. })));
}

#[test]
fn a_lease_is_a_second_longer_for_each_megabyte_that_its_job_moves() {
    let [plain, padded] = [0, 30_000_000].map(|proof_bytes| {
        let mut world = World::new(Policy::Race, 0);
        let batch = BatchId { rollup: "tern".parse().unwrap(), ..kestrel(0) };
        let settings = StandInSettings { proof_bytes, ..StandInSettings::new(LEAF, MERGE) };
        let profile = settings.profile(Depth::new(1).unwrap());
        let terms = Registration { profile, ..registration(batch.rollup, 1) };
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world.join(ADA, 1);
        world.submit(batch).unwrap();
        world.take(ADA).time_allowed
    });
    assert_eq!(padded, plain + Span::seconds(30));
}

#[test]
fn a_prover_is_shown_an_expired_bond_until_it_is_slashed_and_the_loss_until_it_is_earned_back() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let stalled = world.take(ADA);
    world.wait(stalled.time_allowed);
    let expired = WaitingBond { lease: stalled.lease, bond: stalled.bond };
    assert_eq!(world.market.prover(ADA).unwrap().expired_bonds, [expired]);

    world.wait(Span::seconds(300));
    let ada = world.market.prover(ADA).unwrap();
    assert_eq!((ada.expired_bonds, ada.tally.deficit), (vec![], stalled.bond));
    world.submit(kestrel(1)).unwrap();
    world.announce(ADA, 1).unwrap();
    let won = world.take(ADA);
    world.deliver(&won).unwrap();
    let left = stalled.bond.saturating_sub(won.reward);
    assert_eq!(world.market.prover(ADA).unwrap().tally.deficit, left);
}
