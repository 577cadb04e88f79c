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

fn name(world: &mut World, coordinator: Address, lease: &Assignment, request: Digest) {
    let (signed_at, punctual) = (world.market.lease_time(), vec![(lease.lease, request)]);
    let (rates, abstentions) = (Vec::new(), Vec::new());
    let checkup = Checkup { coordinator, signed_at, rates, abstentions, punctual };
    world.apply(Command::Checkup(checkup)).unwrap();
}

/// The first `count` coordinators had the lease's valid delivery in time.
fn name_delivery(world: &mut World, count: usize, lease: &Assignment) {
    let request = world.delivery(lease, true).signed.digest;
    COORDINATORS[..count].iter().for_each(|&by| name(world, by, lease, request));
}

fn is_slashed(world: &World, lease: &Assignment) -> bool {
    matches!(world.outcome(lease), Some(LeaseOutcome::Expired { .. }))
}

#[test]
fn a_request_that_a_majority_names_saves_its_own_lease_and_holds_up_no_other() {
    let (mut world, ada, ben) = two_expired_leases();
    name_delivery(&mut world, 3, &ada);
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ben) && world.ended(&ada).is_none());

    world.wait(world.market.rules().longest_slash_delay());
    assert_eq!(world.outcome(&ada), Some(LeaseOutcome::Excused));
}

#[test]
fn a_named_request_is_paid_though_the_coordinators_have_forgotten_when_it_came() {
    let (mut world, ada, _) = two_expired_leases();
    name_delivery(&mut world, 3, &ada);
    world.wait(Span::seconds(120));
    assert!(matches!(world.deliver(&ada), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
}

#[test]
fn neither_a_minority_s_names_nor_a_different_request_at_each_coordinator_saves_a_lease() {
    let (mut world, ada, ben) = two_expired_leases();
    name_delivery(&mut world, 2, &ada);
    COORDINATORS.into_iter().for_each(|by| name(&mut world, by, &ben, Digest::of(&by.0)));
    world.wait(world.market.rules().slash_delay);
    assert!(is_slashed(&world, &ada) && is_slashed(&world, &ben));
}

// Known issue: a coordinator that is down cannot say that it did not have the proof.
#[test]
#[should_panic(expected = "a withheld proof cost no bond")]
fn a_proof_that_only_a_minority_had_costs_its_bond_while_a_coordinator_is_down() {
    let (mut world, ada, ben) = two_expired_leases();
    world.workloads.insert(COORDINATORS[4], Workload::idle(ada.offered_at));
    name_delivery(&mut world, 2, &ada);
    world.wait(world.market.rules().longest_slash_delay());
    assert!(is_slashed(&world, &ben));
    assert!(is_slashed(&world, &ada), "a withheld proof cost no bond");
}

// Known issue: the market cannot tell that no coordinator has kept a proof that they named.
#[test]
#[should_panic(expected = "the bond is still locked")]
fn a_lease_whose_named_proof_is_lost_ends_within_five_minutes() {
    let (mut world, ada, _) = two_expired_leases();
    name_delivery(&mut world, 5, &ada);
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
    name_delivery(&mut world, 1, &ada);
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
    name_delivery(&mut world, 5, &ada);
    let mut delivery = world.delivery(&ada, true);
    delivery.verdicts[0].received_at = Verdict::TOO_LATE;
    assert_eq!(refused(world.apply(Command::Deliver(delivery))), RefusalCode::TooFewVerdicts);
}
