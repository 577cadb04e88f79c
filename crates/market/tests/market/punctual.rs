//! Whether a proof came in time is recorded for each lease, and takes a majority either way.

use coppice_market::*;
use coppice_proof::{Address, Digest};

use crate::world::*;

/// Ada and Ben each hold a leaf, and both leases have just expired.
fn two_expired_leases() -> (World, Assignment, Assignment) {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    world.join(BEN, 1);
    world.submit(kestrel(0)).unwrap();
    let (ada, ben) = (world.take(ADA), world.take(BEN));
    world.wait(ada.time_allowed.max(ben.time_allowed) + Span::seconds(1));
    (world, ada, ben)
}

/// The coordinator gives an arrival, or with no time withdraws it.
pub(crate) fn give(
    world: &mut World,
    coordinator: Address,
    request: LeaseRequest,
    received_at: Option<LeaseTime>,
) {
    let arrivals = vec![Arrival { request, received_at }];
    let batch = ArrivalBatch { coordinator, signed_at: world.market.lease_time(), arrivals };
    world.apply(Command::Arrivals(batch)).unwrap();
}

fn delivery(lease: &Assignment, digest: Digest) -> LeaseRequest {
    let (account, kind) = (lease.prover(), RequestKind::Delivery);
    LeaseRequest { lease: lease.lease, kind, digest, account, signer: account }
}

fn receive(world: &mut World, coordinator: Address, lease: &Assignment, request: Digest) {
    give(world, coordinator, delivery(lease, request), Some(lease.offered_at));
}

/// The first `count` coordinators had the lease's valid delivery in time.
pub(crate) fn receive_delivery(world: &mut World, count: usize, lease: &Assignment) {
    let request = world.delivery(lease, true).signed.digest;
    COORDINATORS[..count].iter().for_each(|&by| receive(world, by, lease, request));
}

pub(crate) fn is_slashed(world: &World, lease: &Assignment) -> bool {
    matches!(world.outcome(lease), Some(LeaseOutcome::Expired { .. }))
}

#[test]
fn a_request_that_a_majority_received_saves_its_own_lease_and_holds_up_no_other() {
    let (mut world, ada, ben) = two_expired_leases();
    receive_delivery(&mut world, 3, &ada);
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ben) && world.ended(&ada).is_none());

    world.wait(world.market.rules().longest_slash_delay());
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::Excused));
}

#[test]
fn a_request_with_arrivals_is_paid_though_the_coordinators_have_forgotten_when_it_came() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 3, &ada);
    world.wait(Span::seconds(120));
    assert!(matches!(world.deliver(&ada), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
}

#[test]
fn neither_a_minority_s_arrivals_nor_a_different_request_at_each_coordinator_saves_a_lease() {
    let (mut world, ada, ben) = two_expired_leases();
    receive_delivery(&mut world, 2, &ada);
    COORDINATORS.into_iter().for_each(|by| receive(&mut world, by, &ben, Digest::of(&by.0)));
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ada) && is_slashed(&world, &ben));
}

// Known issue: a limit, since the market sees just the same when the one that is down had the proof too, so that a majority did.
#[test]
#[should_panic(expected = "a withheld proof cost no bond")]
fn a_proof_that_only_a_minority_had_costs_its_bond_while_a_coordinator_is_down() {
    let (mut world, ada, ben) = two_expired_leases();
    world.workloads.insert(COORDINATORS[4], Workload::idle(ada.offered_at));
    receive_delivery(&mut world, 2, &ada);
    world.wait(world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ben));
    assert!(is_slashed(&world, &ada), "a withheld proof cost no bond");
}

#[test]
fn a_lease_whose_received_proof_is_lost_ends_within_five_minutes() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 5, &ada);
    world.wait(Span::seconds(300));
    assert!(world.ended(&ada).is_some(), "the bond is still locked");
}

#[test]
fn however_short_the_slash_delay_a_staller_is_not_excused_before_the_coordinators_can_report() {
    let mut genesis = genesis(Policy::Timeout);
    genesis.rules.slash_delay = Span(1);
    let mut world = World::starting_from(&genesis, 1);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let ada = world.take(ADA);

    // A reading tells of the time at which it was signed, which is some steps before it applies.
    world.workloads.extend(COORDINATORS.map(|it| (it, Workload::idle(ada.offered_at))));
    world.wait(ada.time_allowed + Span::seconds(15));
    world.workloads.clear();
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world, &ada), "{:?}", world.outcome(&ada));
}

#[test]
fn a_staller_is_slashed_on_time_with_two_coordinators_down() {
    let (mut world, ada, ben) = two_expired_leases();
    world
        .workloads
        .extend(COORDINATORS[3..].iter().map(|&it| (it, Workload::idle(ada.offered_at))));
    receive_delivery(&mut world, 1, &ada);
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ben) && world.ended(&ada).is_none());

    // The other lease's proof is ruled out as soon as enough are back.
    world.workloads.remove(&COORDINATORS[3]);
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world, &ada));
}

#[test]
fn one_early_verdict_has_no_late_proof_paid_and_one_late_verdict_has_none_refused() {
    let (mut world, ada, _) = two_expired_leases();
    let mut deliver = |early: usize, count: usize| {
        let mut delivery = world.delivery(&ada, true);
        let verdict = |(place, &coordinator)| {
            let late = Verdict { coordinator, ..delivery.verdicts[0] };
            if place < early { Verdict { received_at: ada.offered_at, ..late } } else { late }
        };
        delivery.verdicts = COORDINATORS[..count].iter().enumerate().map(verdict).collect();
        world.apply(Command::Deliver(delivery))
    };
    assert_eq!(refused(deliver(1, 3)), RefusalCode::TooFewVerdicts);
    assert_eq!(refused(deliver(1, 4)), RefusalCode::LeaseExpired);
    assert_eq!(refused(deliver(2, 4)), RefusalCode::TooFewVerdicts);
    assert!(matches!(deliver(3, 5), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
}

#[test]
fn a_proof_that_no_majority_has_stored_is_not_accepted() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 5, &ada);
    let mut delivery = world.delivery(&ada, true);
    delivery.verdicts[0].received_at = Verdict::TOO_LATE;
    assert_eq!(refused(world.apply(Command::Deliver(delivery))), RefusalCode::TooFewVerdicts);
}

#[test]
fn a_former_key_s_delivery_is_taken_only_if_a_majority_received_it_and_it_is_valid() {
    for (holders, is_valid, is_taken) in [(3, true, true), (2, true, false), (5, false, false)] {
        let (mut world, ada, _) = two_expired_leases();
        let mut delivery = world.delivery(&ada, is_valid);
        delivery.signed.signer = STRANGER;
        let request = delivery.signed.digest;
        COORDINATORS[..holders].iter().for_each(|&by| receive(&mut world, by, &ada, request));

        let answer = world.apply(Command::Deliver(delivery));

        if is_taken {
            assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
        } else {
            assert_eq!(refused(answer), RefusalCode::NotAuthorized);
        }
    }
}

#[test]
fn a_lease_stays_open_while_a_coordinator_still_works_on_its_proof() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 3, &ada);
    for _ in 0..4 {
        world.wait(Span::seconds(140));
        receive_delivery(&mut world, 1, &ada);
    }
    assert!(matches!(world.deliver(&ada), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
}

#[test]
fn an_arrival_that_is_withdrawn_saves_no_lease_though_it_is_replayed() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 5, &ada);
    let request = world.delivery(&ada, true).signed.digest;
    for &by in &COORDINATORS[..3] {
        give(&mut world, by, delivery(&ada, request), None);
    }
    receive_delivery(&mut world, 5, &ada);
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ada));
}

/// For a minute, a third prover proves whatever it is offered.
fn rescue(world: &mut World) {
    world.join(address(4), 4);
    for _ in 0..60 {
        world.prove_everything(address(4));
        world.wait(Span::seconds(1));
    }
}

/// Two coordinators had Ada's proof in time, two did not, and the fifth is down.
fn in_doubt() -> (World, Assignment) {
    let (mut world, ada, _) = two_expired_leases();
    world.workloads.insert(COORDINATORS[4], Workload::idle(ada.offered_at));
    receive_delivery(&mut world, 2, &ada);
    (world, ada)
}

#[test]
fn a_lease_in_doubt_is_paid_or_slashed_by_what_the_absent_coordinator_says_when_it_is_back() {
    for had_it in [true, false] {
        let (mut world, ada) = in_doubt();
        world.wait(Span::seconds(500));
        if had_it {
            let request = world.delivery(&ada, true).signed.digest;
            receive(&mut world, COORDINATORS[4], &ada, request);
        }
        world.workloads.clear();
        world.wait(Span::seconds(2));
        assert_eq!(is_slashed(&world, &ada), !had_it);
        _ = world.deliver(&ada);
        assert_eq!(matches!(world.outcome(&ada), Some(LeaseOutcome::Won { .. })), had_it);
    }
}

#[test]
fn a_lease_that_is_excused_for_a_doubt_costs_its_record_and_makes_no_batch_late() {
    let (mut world, ada) = in_doubt();
    rescue(&mut world);
    assert_eq!(world.story(), [(BatchChange::Admitted, 0), (BatchChange::Final, 0)]);

    world.wait(world.market.rules().longest_slash_delay());
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::Excused));
    let (mut slashed, _, _) = two_expired_leases();
    slashed.wait(slashed.market.rules().slash_delay);
    let reliability = |world: &World| world.market.prover_report(ADA).performance[0].reliability;
    assert!(reliability(&world) <= reliability(&slashed), "its record is better than a staller's");
}

/// A staller's lease expires under the shortest rules, and the coordinators' word on it is 2 s late.
fn stall_under_short_rules(abstainers: usize) -> (World, Assignment) {
    let mut genesis = genesis(Policy::Timeout);
    (genesis.rules.slash_delay, genesis.rules.lease_clock_step) = (Span(1), Span(50));
    let mut world = World::starting_from(&genesis, 1);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let ada = world.take(ADA);
    world.report(abstainers, 1_000, &[Abstention { lease: ada.lease, proof: Digest::ZERO }]);
    world.workloads.extend(COORDINATORS.map(|it| (it, Workload::idle(ada.offered_at))));
    world.wait_in_steps(ada.time_allowed + Span::seconds(2), Span(50));
    world.workloads.clear();
    world.wait_in_steps(Span::seconds(1), Span(50));
    (world, ada)
}

#[test]
fn short_steps_of_the_lease_clock_excuse_no_staller() {
    let (world, ada) = stall_under_short_rules(0);
    assert!(is_slashed(&world, &ada), "{:?}", world.outcome(&ada));
}

#[test]
fn one_abstention_does_not_have_a_staller_excused_before_the_others_can_report() {
    let (world, ada) = stall_under_short_rules(1);
    assert!(is_slashed(&world, &ada), "{:?}", world.outcome(&ada));
}

/// So many coordinators say that they had a give-back so long `after` the offer.
fn receive_give_back(world: &mut World, count: usize, lease: &Assignment, after: Span) -> Command {
    let report =
        GiveBack { lease: lease.lease, terms: None, cause: FailureCause::Other, objection: None };
    let report = signed(lease.prover(), report);
    let received_at = Some(lease.offered_at + after);
    COORDINATORS[..count].iter().for_each(|&by| give(world, by, (&report).into(), received_at));
    Command::GiveBack(report)
}

#[test]
fn a_give_back_that_reaches_the_log_after_the_expiry_counts_from_when_a_majority_had_it() {
    let (mut world, ada, ben) = two_expired_leases();
    let early = receive_give_back(&mut world, 3, &ada, Span(1));
    let late = receive_give_back(&mut world, 3, &ben, ben.time_allowed - Span(1));
    world.wait(Span::seconds(30));
    world.apply(early).unwrap();
    world.apply(late).unwrap();
    assert_eq!((world.outcome(&ada), world.outcome(&ben)), (Some(LeaseOutcome::GivenBack), None));

    rescue(&mut world);
    assert!(is_slashed(&world, &ben), "it is a late report on a job that was proved");
}

#[test]
fn a_give_back_that_a_minority_had_in_time_counts_only_if_it_cannot_be_ruled_out() {
    for is_one_down in [false, true] {
        let (mut world, ada, _) = two_expired_leases();
        if is_one_down {
            world.workloads.insert(COORDINATORS[4], Workload::idle(ada.offered_at));
        }
        let report = receive_give_back(&mut world, 2, &ada, Span(1));
        assert_eq!(refused(world.apply(report.clone())), RefusalCode::LeaseExpired);
        world.wait(world.market.rules().slash_delay);
        assert_eq!(world.apply(report).is_ok(), is_one_down);
        assert_eq!(is_slashed(&world, &ada), !is_one_down);
    }
}

#[test]
fn a_slash_waits_for_a_majority_s_word_on_the_grace_and_only_a_majority_saves_a_report_in_it() {
    for holders in [0, 2, 3] {
        let (mut world, ada, _) = two_expired_leases();
        let grace_ends = world.market.awaits(ada.lease, RequestKind::OutOfTime).unwrap();
        world
            .workloads
            .extend(COORDINATORS[..3].iter().map(|&it| (it, Workload::idle(grace_ends))));
        world.wait(Span::seconds(60));
        assert_eq!(world.outcome(&ada), None);

        let report = GiveBack {
            lease: ada.lease,
            terms: None,
            cause: FailureCause::OutOfTime,
            objection: None,
        };
        let report = signed(ADA, report);
        let received_at = Some(world.market.expiry(ada.lease).unwrap() + Span(1));
        let request = LeaseRequest::from(&report);
        COORDINATORS[..holders].iter().for_each(|&by| give(&mut world, by, request, received_at));
        world.workloads.clear();
        world.wait(Span::seconds(2));
        assert!(world.deliver(&ada).is_err(), "a late proof was paid");
        assert_eq!(world.apply(Command::GiveBack(report)).is_ok(), holders == 3);
        assert_eq!(is_slashed(&world, &ada), holders < 3);
    }
}

#[test]
fn an_arrival_needs_no_more_care_once_its_lease_has_been_given_back() {
    let (mut world, ada, _) = two_expired_leases();
    let Command::GiveBack(report) =
        receive_give_back(&mut world, 3, &ada, ada.time_allowed - Span(1))
    else {
        unreachable!()
    };
    let request = report.digest;
    world.apply(Command::GiveBack(report)).unwrap();
    assert_eq!(world.outcome(&ada), None);
    assert_eq!(world.market.received_at(COORDINATORS[0], ada.lease, request), None);
}

#[test]
fn a_restart_after_a_coordinator_has_cleared_an_expiry_excuses_nobody() {
    let (mut world, ada, _) = two_expired_leases();
    receive_delivery(&mut world, 1, &ada);
    world.boots.extend(COORDINATORS.map(|it| (it, BootId(2))));
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ada));
}

#[test]
fn a_late_proof_with_one_arrival_costs_its_bond_though_most_have_restarted() {
    let mut world = World::new(Policy::Timeout, 1);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let ada = world.take(ADA);
    world.wait(Span::seconds(2));
    world.boots.extend(COORDINATORS[2..].iter().map(|&it| (it, BootId(2))));
    world.wait(ada.time_allowed);
    receive_delivery(&mut world, 1, &ada);
    world.wait(world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ada), "a late proof cost no bond");
}

/// Ada gives her job back late, and it is proved. So many coordinators say that they had her proof.
fn given_back_after_a_proof(holders: usize) -> (World, Assignment) {
    let (mut world, ada, _) = two_expired_leases();
    let report = receive_give_back(&mut world, 5, &ada, ada.time_allowed - Span(1));
    world.apply(report).unwrap();
    receive(&mut world, COORDINATORS[4], &ada, Digest::ZERO);
    COORDINATORS[..holders]
        .iter()
        .for_each(|&by| receive(&mut world, by, &ada, Digest::of(b"proof")));
    rescue(&mut world);
    (world, ada)
}

#[test]
fn a_give_back_costs_no_bond_if_a_majority_had_a_proof_first() {
    let (world, ada) = given_back_after_a_proof(2);
    assert!(is_slashed(&world, &ada));

    let (mut world, ada) = given_back_after_a_proof(3);
    world.wait(Arrival::LIFETIME);
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::GivenBack));
}

#[test]
fn a_give_back_is_slashed_after_all_if_its_proof_turns_out_to_be_forged() {
    let (mut world, ada) = given_back_after_a_proof(5);
    for &by in &COORDINATORS[..3] {
        give(&mut world, by, delivery(&ada, Digest::of(b"proof")), None);
    }
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world, &ada));
}
