//! A lease is slashed for expiry only when a majority has passed it, and a margin, with no receipt.

use coppice_market::*;

use crate::world::*;

const MARGIN: Span = Span::seconds(10);
const MARGIN_WITH_RECEIPT: Span = Span::seconds(30);
/// How long a slash that is due may take to settle.
const SETTLING: Span = Span::seconds(2);

/// Ada holds both leaves, whose leases expire just now.
fn at_expiry() -> (World, [Assignment; 2]) {
    let mut world = World::new(Policy::Race, 1);
    world.join(ADA, 2);
    world.submit(kestrel(0)).unwrap();
    let leases: [Assignment; 2] = world.assignments(ADA).try_into().unwrap();
    leases.iter().for_each(|lease| _ = world.claim(lease).unwrap());
    world.announce(ADA, 0).unwrap();
    world.wait(leases[0].time_allowed);
    (world, leases)
}

/// The last `count` coordinators stay where they are with their sockets.
fn fall_behind(world: &mut World, count: usize) {
    let behind = Workload::idle(world.market.lease_time());
    world.workloads.extend(COORDINATORS[5 - count..].iter().map(|&member| (member, behind)));
}

fn is_slashed(world: &World, lease: &Assignment) -> bool {
    matches!(world.outcome(lease), Some(LeaseOutcome::Expired { .. }))
}

#[test]
fn a_proof_counts_within_the_margin_and_not_after_it() {
    let (mut world, [late, too_late]) = at_expiry();
    world.wait(MARGIN - Span(1));
    assert!(matches!(world.deliver(&late), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
    world.wait(SETTLING);
    assert_eq!(refused(world.deliver(&too_late)), RefusalCode::Forgotten);
    assert!(is_slashed(&world, &too_late));
}

#[test]
fn a_punctual_proof_wins_however_long_its_check_had_to_wait() {
    let (mut world, [lease, stalled]) = at_expiry();
    world.receive(3, &lease);
    world.wait(MARGIN + SETTLING);
    assert!(is_slashed(&world, &stalled), "one lease's receipts put off no other's slash");
    world.wait(world.market.rules().longest_wait() - MARGIN - SETTLING - Span(1));
    assert!(matches!(world.deliver(&lease), Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))));
}

#[test]
fn a_minority_s_receipts_lengthen_the_margin_and_save_nobody() {
    for liars in [1, 2] {
        let (mut world, [lease, _]) = at_expiry();
        world.receive(liars, &lease);
        world.wait(MARGIN_WITH_RECEIPT - Span(1));
        assert_eq!(world.outcome(&lease), None, "the others may yet copy the proof");
        world.wait(SETTLING);
        assert!(is_slashed(&world, &lease));
    }
}

#[test]
fn a_slash_settles_once_a_majority_has_nothing_that_could_void_it() {
    let (mut world, [lease, _]) = at_expiry();
    fall_behind(&mut world, 3);
    world.wait(Span::seconds(100));
    assert!(!is_slashed(&world, &lease));
    world.workloads.remove(&COORDINATORS[4]);
    world.wait(SETTLING);
    assert!(is_slashed(&world, &lease), "a minority cannot put it off");
}

#[test]
fn a_majority_that_never_catches_up_slashes_nobody_and_keeps_no_bond_for_ever() {
    let (mut world, [lease, _]) = at_expiry();
    fall_behind(&mut world, 3);
    world.wait(world.market.rules().longest_wait() + SETTLING);
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
}

#[test]
fn no_report_from_the_future_shortens_the_margin() {
    let (mut world, [lease, _]) = at_expiry();
    world.workloads.extend(COORDINATORS.map(|it| (it, Workload::idle(LeaseTime(u64::MAX)))));
    world.receive(1, &lease);
    world.wait(MARGIN_WITH_RECEIPT - Span(1));
    assert_eq!(world.outcome(&lease), None);
}

#[test]
fn different_garbage_for_each_member_saves_no_bond() {
    let (mut world, [lease, _]) = at_expiry();
    for member in COORDINATORS {
        let mut garbage = world.delivery(&lease, false);
        garbage.signed.request.proof = Blob::of(&member.0);
        world.decide(Upload { voters: vec![member], ..garbage }).unwrap();
    }
    world.wait(MARGIN + SETTLING);
    assert!(is_slashed(&world, &lease));
}

#[test]
fn a_forgery_that_nobody_has_space_to_keep_costs_its_bond_and_no_more() {
    let (mut world, [lease, _]) = at_expiry();
    let proof = world.delivery(&lease, true).signed.request.proof;
    world.receive(5, &lease);
    world.votes(&COORDINATORS, &Subject::Discarded { lease: lease.lease, proof }).unwrap();
    world.receive(5, &lease);
    world.wait(MARGIN + SETTLING);
    assert!(is_slashed(&world, &lease));
}

#[test]
fn the_shortest_slash_delay_still_leaves_the_coordinators_time_to_pass_it() {
    let mut genesis = genesis(Policy::Race);
    genesis.rules.slash_delay = Span(1);
    let mut world = World::starting_from(&genesis, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    fall_behind(&mut world, 5);
    world.wait(lease.time_allowed + Span::seconds(5));
    world.workloads.clear();
    world.wait(SETTLING);
    assert!(is_slashed(&world, &lease));
}
