//! After an outage nothing is decided by the time of before it, and it takes no time from a lease.

use coppice_market::LeaseOutcome::{Expired, Won};
use coppice_market::*;
use coppice_proof::Address;

use crate::custody::{proved, testify};
use crate::make_good::ada_holds_the_job;
use crate::world::*;

const HOUR: Span = Span::seconds(3_600);
const SECOND: Span = Span::seconds(1);
const INTERVAL: Span = Span(100);

fn finality(world: &World) -> Option<(Timestamp, bool)> {
    world.events.iter().find_map(|event| match event {
        Event::Rollup(event) => Some((event.batch.finality?.at, event.batch.late)),
        _ => None,
    })
}

/// The `members` read their clocks in turn, which are `ahead` of the monotonic ones by so much each.
fn rounds(world: &mut World, count: u64, members: &[(Address, Span)]) {
    for _ in 0..count {
        let latest = members.iter().map(|it| world.market.coordinator(it.0).unwrap().monotonic);
        let next = Timestamp(latest.max().unwrap().0) + INTERVAL;
        for &(member, ahead) in members {
            let reading = Reading { time: next + ahead, ..world.reading(member, next) };
            world.apply(Command::Reading(reading)).unwrap();
        }
    }
}

#[test]
fn verdicts_that_come_between_the_first_readings_after_an_outage_make_a_batch_final_and_late() {
    for readings_before in 1..10 {
        let mut world = proved(1);
        let back_at = world.market.now() + HOUR;
        for (place, member) in COORDINATORS[..3].repeat(3).into_iter().enumerate() {
            world.clock_reads(member, back_at);
            if place + 1 == readings_before {
                testify(&mut world, &COORDINATORS[..3], kestrel(0), Some("proof"));
            }
        }
        assert_eq!(finality(&world), Some((back_at, true)), "after {readings_before} readings");
    }
}

#[test]
fn a_wrong_clock_holds_up_finality_and_the_lease_clock_for_a_few_rounds_and_only_once() {
    for (size, most_rounds) in [(5, 2), (3, ROUNDS_TO_STEP + 1)] {
        let mut members = Vec::from_iter(COORDINATORS[..size].iter().map(|&it| (it, Span::ZERO)));
        members[0].1 = HOUR;
        let mut world = proved(1);
        rounds(&mut world, 1, &members);
        testify(&mut world, &COORDINATORS, kestrel(0), Some("proof"));
        rounds(&mut world, most_rounds, &members);
        assert_eq!(finality(&world).map(|(_, is_late)| is_late), Some(false));

        for _ in 0..20 {
            let before = world.market.lease_time();
            rounds(&mut world, 1, &members);
            assert_eq!(world.market.lease_time(), before + INTERVAL);
        }
    }
}

#[test]
fn a_clock_that_leaps_at_every_reading_does_not_slow_the_lease_clock() {
    let mut world = World::new(Policy::Timeout, 0);
    let (start, mut members) = (world.market.lease_time(), COORDINATORS.map(|it| (it, Span::ZERO)));
    for _ in 0..100 {
        members[0].1 = members[0].1 + HOUR;
        rounds(&mut world, 1, &members);
    }
    rounds(&mut world, 2, &members);
    assert_eq!(world.market.lease_time(), start + INTERVAL.scaled(102, 1));
}

#[test]
fn a_slash_that_falls_due_as_an_outage_ends_has_its_true_date() {
    let (mut world, _) = ada_holds_the_job(WINDOW);
    let mut just_before = world.market.clone();
    while world.slashes().is_empty() {
        just_before = world.market.clone();
        world.wait(INTERVAL);
    }
    (world.market, world.events) = (just_before, Vec::new());
    let back_at = world.market.now() + HOUR;
    world.clocks_read(back_at);
    assert_eq!(Vec::from_iter(world.slashes().iter().map(|it| it.time)), [back_at]);
}

#[test]
fn an_amendment_that_falls_due_as_an_outage_ends_has_its_true_date() {
    let mut world = World::new(Policy::Timeout, 0);
    let change = Change::Set(RuleValue { name: "make_good".into(), value: 1 });
    let amendment = world.market.rulebook().propose(vec![change]);
    for coordinator in &COORDINATORS[..3] {
        let (amendment, signed_at) = (amendment.clone(), world.market.lease_time());
        let consent = signed(*coordinator, AmendmentConsent { amendment, signed_at });
        world.apply(Command::Amend(consent)).unwrap();
    }
    let left = world.market.amendments()[0].due_at - world.market.lease_time();
    world.wait_in_steps(left - INTERVAL, Span(500));
    let back_at = world.market.now() + HOUR;
    world.clocks_read(back_at);
    let status = world.market.amendments()[0].status;
    assert!(matches!(status, AmendmentStatus::InForce { since, .. } if since == back_at));
}

#[test]
fn a_lease_keeps_the_time_that_it_had_left_wherever_the_deadline_falls_to_an_outage() {
    let left = Span::seconds(100);
    let halves = [Span::seconds(49); 2];
    for outages in [&[HOUR][..], &[left + SECOND], &[left - INTERVAL], &halves] {
        for is_withheld in [false, true] {
            let (mut world, lease) = ada_holds_the_job(left + left);
            world.wait(left);
            let last_moment = world.market.lease_time() + left;
            outages.iter().for_each(|&outage| world.clocks_read(world.market.now() + outage));
            world.wait(last_moment - world.market.lease_time() - INTERVAL);
            assert!(world.story().contains(&(BatchChange::Late, 0)));

            let outcome = if is_withheld {
                world.wait(world.market.rules().slash_delay + SECOND);
                Expired { slashed: lease.bond }
            } else {
                world.deliver(&lease).unwrap();
                Won { reward: lease.reward }
            };
            assert_eq!(world.outcome(&lease), Some(outcome), "{outages:?}");
        }
    }
}

#[test]
fn a_prover_has_time_to_return_from_an_outage_that_began_just_before_the_deadline() {
    let (mut world, lease) = ada_holds_the_job(Span::seconds(200));
    world.wait(Span::seconds(200) - INTERVAL);
    world.clocks_read(world.market.now() + HOUR);
    world.wait(Span(2_500));
    assert_eq!(world.deliver(&lease), Ok(Receipt::Delivered(Won { reward: lease.reward })));
}

#[test]
fn an_outage_before_its_claim_gives_a_lease_no_time() {
    let (mut world, first) = ada_holds_the_job(WINDOW);
    world.clocks_read(world.market.now() + (WINDOW - Span::seconds(200)));
    world.join(BEN, 1);
    while world.assignments(BEN).is_empty() {
        world.wait(SECOND);
    }
    let second = world.take(BEN);
    while !world.story().contains(&(BatchChange::Late, 0)) {
        world.wait(INTERVAL);
    }
    assert_eq!(world.market.make_good_until(second.lease), Some(world.market.lease_time()));
    assert!(world.market.make_good_until(first.lease) > Some(world.market.lease_time()));
}
