//! Offers keep to what a majority of the coordinators says that it can bear.

use coppice_market::*;

use crate::world::*;

/// How many of 256 leaves are offered at once, and a second later, if `slow` coordinators can
/// bear only `offers_per_second`.
fn offers(slow: usize, offers_per_second: u32) -> [usize; 2] {
    let mut world = World::new(Policy::Timeout, 8);
    let workload = Workload { offers_per_second, ..Workload::default() };
    world.workloads.extend(COORDINATORS[..slow].iter().map(|&slow| (slow, workload)));
    world.wait(Span::seconds(1));
    world.join(ADA, 256);
    world.submit(kestrel(0)).unwrap();
    let at_once = world.assignments(ADA).len();
    world.wait(Span::seconds(1));
    [at_once, world.assignments(ADA).len()]
}

#[test]
fn work_goes_out_no_faster_than_a_majority_can_bear() {
    assert_eq!(offers(3, 10), [21, 31]);
    assert_eq!(offers(3, 0), [0, 0]);
    assert_eq!(offers(2, 0), [256, 256]);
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
    let jammed = Workload { offers_per_second: 0, ..Workload::default() };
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
