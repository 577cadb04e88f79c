//! The market waits for coordinators that are behind with their checks, if a majority is.

use coppice_market::*;

use crate::world::*;

/// Ada holds the only job, and `busy` coordinators hold a proof that came before its expiry.
fn expire_while_vetting(busy: usize) -> (World, Assignment) {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    let holding = Workload::idle(world.market.lease_time() + lease.time_allowed);
    world.workloads.extend(COORDINATORS[..busy].iter().map(|&busy| (busy, holding)));
    world.wait(lease.time_allowed + world.market.rules().slash_delay + Span::seconds(2));
    (world, lease)
}

fn is_slashed(world: &World) -> bool {
    world.market.account(ADA).stake < STAKE
}

#[test]
fn a_punctual_proof_wins_however_long_its_check_had_to_wait() {
    let (mut world, lease) = expire_while_vetting(3);
    world.wait(Span::seconds(120));
    let mut delivery = world.delivery(&lease, true);
    delivery.verdicts.iter_mut().for_each(|verdict| verdict.received_at = lease.offered_at);
    let answer = world.apply(Command::Deliver(delivery));
    assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))), "{answer:?}");
    assert!(!is_slashed(&world));
}

#[test]
fn a_slash_settles_once_a_majority_has_nothing_that_could_void_it() {
    assert!(is_slashed(&expire_while_vetting(2).0), "a minority cannot put it off");

    let (mut world, _) = expire_while_vetting(3);
    assert!(!is_slashed(&world));
    world.workloads.remove(&COORDINATORS[0]);
    world.wait(Span::seconds(2));
    assert!(is_slashed(&world));
}

#[test]
fn a_lease_whose_proof_a_majority_never_gets_round_to_is_excused_at_the_bound() {
    let (mut world, lease) = expire_while_vetting(5);
    world.wait(world.market.rules().longest_slash_delay());
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Excused));
}

/// How many of 256 leaves are offered at once, and a second later, if `slow` coordinators can
/// check only `checks_per_second`.
fn offers(slow: usize, checks_per_second: u32) -> [usize; 2] {
    let mut world = World::new(Policy::Timeout, 8);
    let workload = Workload { checks_per_second, ..Workload::default() };
    world.workloads.extend(COORDINATORS[..slow].iter().map(|&slow| (slow, workload)));
    world.wait(Span::seconds(1));
    world.join(ADA, 256);
    world.submit(kestrel(0)).unwrap();
    let at_once = world.assignments(ADA).len();
    world.wait(Span::seconds(1));
    [at_once, world.assignments(ADA).len()]
}

#[test]
fn work_goes_out_no_faster_than_a_majority_can_check_it() {
    assert_eq!(offers(3, 10), [21, 31]);
    assert_eq!(offers(3, 0), [0, 0]);
    assert_eq!(offers(2, 0), [256, 256]);
}

/// The copies that go out while jobs wait, if three batches with this `window` get ten offers a second.
/// Every proof comes on time, but a jam holds the merges up for 16 s.
fn copies_under_a_backlog(window: Span) -> usize {
    let mut world = World::without_rollups(&genesis(Policy::Race));
    let terms = Registration { window, ..registration(kestrel(0).rollup, 7) };
    world.order(OPERATOR, Instruction::Register(terms)).unwrap();
    let pace = |world: &mut World, checks_per_second| {
        let workload = Workload { checks_per_second, ..Workload::default() };
        world.workloads.extend(COORDINATORS.map(|slow| (slow, workload)));
        world.wait(Span(250));
    };
    pace(&mut world, 10);
    [ADA, BEN].into_iter().for_each(|prover| world.join(prover, 128));
    (0..3).for_each(|sequence| _ = world.submit(kestrel(sequence)).unwrap());
    let mut copies = 0;
    for quarter in 0..4 * 60 {
        for lease in [ADA, BEN].map(|prover| world.assignments(prover)).concat() {
            if lease.expires_at.is_none() {
                copies += usize::from(world.claim(&lease).is_ok() && lease.lease.attempt > 0);
            } else if lease.offered_at + Span(lease.work.0) <= world.market.lease_time() {
                _ = world.deliver(&lease);
            }
        }
        pace(&mut world, if (20..36).contains(&(quarter / 4)) { 1 } else { 10 });
    }
    copies
}

#[test]
fn scarce_offers_go_to_no_race_unless_the_window_is_short() {
    assert_eq!(copies_under_a_backlog(WINDOW), 0);
    let copies = copies_under_a_backlog(Span::seconds(70));
    assert!(copies > 20, "{copies}");
}

/// The first `dead` coordinators stop, idle and with a clock that is `ahead`. The next `busy` ones
/// then report `workload` for a minute, and the rest stay idle.
fn lose_coordinators(dead: usize, ahead: Span, busy: usize, workload: Workload) -> World {
    let mut world = World::new(Policy::Timeout, 8);
    let (dead, alive) = COORDINATORS.split_at(dead);
    dead.iter().for_each(|&node| world.clock_reads(node, world.market.now() + ahead));
    world.workloads.extend(alive[..busy].iter().map(|&node| (node, workload)));
    for _ in 0..240 {
        let time = world.market.now() + Span(250);
        alive.iter().for_each(|&node| world.clock_reads(node, time));
    }
    world.join(ADA, 256);
    world.submit(kestrel(0)).unwrap();
    world
}

#[test]
fn a_dead_coordinator_checks_nothing_whatever_it_last_reported() {
    let jammed = Workload { checks_per_second: 0, ..Workload::default() };
    for ahead in [Span::ZERO, Span::seconds(3_600)] {
        let offers =
            |dead, busy| lose_coordinators(dead, ahead, busy, jammed).assignments(ADA).len();
        assert_eq!([offers(1, 2), offers(2, 1), offers(2, 2)], [0; 3], "no majority can check");
        assert_eq!([offers(1, 1), offers(2, 0)], [256; 2], "a majority can check");
    }
}

#[test]
fn a_dead_coordinator_does_not_hide_the_queues_of_the_others() {
    let slow = Workload { delay: Span::seconds(3), ..Workload::idle(LeaseTime(u64::MAX)) };
    let time_allowed = |dead, busy| {
        lose_coordinators(dead, Span::ZERO, busy, slow).assignments(ADA)[0].time_allowed
    };
    let (usual, extended) = (time_allowed(0, 0), time_allowed(0, 3));
    assert!(usual < extended);
    assert_eq!([time_allowed(1, 2), time_allowed(2, 1)], [extended; 2]);
    assert_eq!([time_allowed(1, 1), time_allowed(2, 0)], [usual; 2]);
}

/// Whether a proof is taken half a minute past its expiry, if `strained` coordinators said just
/// before then that requests wait for three seconds.
fn is_late_proof_taken(strained: usize) -> bool {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);
    world.announce(ADA, 0).unwrap();
    let workload = Workload { delay: Span::seconds(3), ..Workload::idle(LeaseTime(u64::MAX)) };
    world.workloads.extend(COORDINATORS[..strained].iter().map(|&node| (node, workload)));
    world.wait(lease.time_allowed);
    world.workloads.clear();
    world.wait(Span::seconds(30));
    world.deliver(&lease).is_ok() && !is_slashed(&world)
}

#[test]
fn a_proof_may_be_late_while_a_majority_is_behind_with_its_clients() {
    assert!(is_late_proof_taken(3));
    assert!(!is_late_proof_taken(2));
}

#[test]
fn offers_stop_lapsing_when_every_claim_comes_too_late() {
    let mut world = World::new(Policy::Race, 8);
    world.join(ADA, 768);
    (0..3).for_each(|number| _ = world.submit(kestrel(number)).unwrap());
    world.join(BEN, 768);
    // The first offers lapse, and their jobs go to Ben before Ada's claims arrive.
    let offers = world.assignments(ADA);
    world.wait(Span::seconds(3));
    offers.iter().for_each(|offer| assert_eq!(world.claim(offer), Ok(Receipt::NotNeeded)));

    world.announce(BEN, 0).unwrap();
    world.wait(Span::seconds(2));
    let offered = world.assignments(ADA);
    assert!(!offered.is_empty(), "Ben has let them lapse too");
    world.wait(Span::seconds(3));
    assert_eq!(world.assignments(ADA), offered);
}

#[test]
fn an_offer_outlasts_the_queues_that_a_majority_reports() {
    let mut world = World::new(Policy::Race, 0);
    let workload = Workload { delay: Span::seconds(2), ..Workload::idle(LeaseTime(u64::MAX)) };
    world.workloads.extend(COORDINATORS[..3].iter().map(|&node| (node, workload)));
    world.wait(Span::seconds(1));
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    world.wait(Span::seconds(6));
    assert_eq!(world.assignments(ADA).len(), 1);
}
