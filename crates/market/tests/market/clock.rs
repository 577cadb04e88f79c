//! Majority time, and the lease clock that follows it.

use coppice_market::*;

use crate::world::*;

const HOUR: Span = Span::seconds(3_600);

#[test]
fn a_minority_of_wild_clocks_moves_nothing() {
    let mut world = World::new(Policy::Timeout, 0);
    let start = world.market.now();

    world.clock_reads(COORDINATORS[0], start + HOUR);
    world.clock_reads(COORDINATORS[1], Timestamp(u64::MAX));
    assert_eq!(world.market.now(), start);

    world.clock_reads(COORDINATORS[2], start + Span(100));
    assert_eq!(world.market.now(), start + Span(100));
}

#[test]
fn a_reading_counts_once_and_only_from_a_member() {
    let mut world = World::new(Policy::Timeout, 0);
    let replay = Reading { serial: 0, ..world.reading(COORDINATORS[0], Timestamp(7)) };
    let outsider = Reading { coordinator: STRANGER, ..replay };

    assert_eq!(refused(world.apply(Command::Reading(replay))), RefusalCode::StaleReading);
    assert_eq!(refused(world.apply(Command::Reading(outsider))), RefusalCode::NotCoordinator);
}

#[test]
fn an_outage_makes_batches_late_and_expires_no_lease() {
    let mut world = World::new(Policy::Timeout, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let lease = world.take(ADA);

    world.clocks_read(world.market.now() + HOUR);

    assert_eq!(world.story().last(), Some(&(BatchChange::Late, 0)));
    assert_eq!(
        world.deliver(&lease),
        Ok(Receipt::Delivered(LeaseOutcome::Won { reward: lease.reward }))
    );
}

/// Ada holds the only job, and is about to fall due. Ben is idle.
fn just_before_a_race() -> (World, Assignment) {
    let start = || {
        let mut world = World::new(Policy::Race, 0);
        let terms = Registration { thrifty: true, ..registration("wren".parse().unwrap(), 0) };
        let batch = coppice_proof::BatchId::new(terms.name, coppice_proof::Sequence(0));
        world.order(OPERATOR, Instruction::Register(terms)).unwrap();
        world.join(ADA, 1);
        world.submit(batch).unwrap();
        let lease = world.take(ADA);
        world.join(BEN, 1);
        (world, lease)
    };
    let (mut world, lease) = start();
    let to_race = time_to_race(&mut world, |world| world.wait(Span(250)));
    let (mut world, _) = start();
    world.wait(to_race - Span(750));
    (world, lease)
}

fn was_raced(world: &World) -> bool {
    world.events.iter().any(|event| matches!(event, Event::Offered(offer) if offer.prover() == BEN))
}

/// How far the lease clock moves, by `step`s, until Ben is offered a copy.
fn time_to_race(world: &mut World, step: impl Fn(&mut World)) -> Span {
    let start = world.market.lease_time();
    while !was_raced(world) {
        step(world);
    }
    world.market.lease_time() - start
}

fn outage(world: &mut World) {
    world.clocks_read(world.market.now() + Span::seconds(25));
}

#[test]
fn a_prover_has_time_to_return_from_an_outage_before_its_job_is_raced() {
    let (mut world, lease) = just_before_a_race();
    outage(&mut world);
    let hint = Hint { coordinator: COORDINATORS[0], leases: vec![lease.lease] };
    world.apply(Command::Hint(hint)).unwrap();
    world.wait(Span(2_500));

    assert!(!was_raced(&world), "the outage started a race");
    world.deliver(&lease).unwrap();
    assert_eq!(world.outcome(&lease), Some(LeaseOutcome::Won { reward: lease.reward }));
}

#[test]
fn a_prover_has_time_to_return_after_every_coordinator_was_restarted() {
    let (mut world, _) = just_before_a_race();
    let (stopped_at, down) = (world.market.now(), Span::seconds(25));
    world.boots = COORDINATORS.map(|coordinator| (coordinator, BootId(2))).into();
    for round in 1..=25 {
        // The monotonic clocks go on from where they were.
        let time = stopped_at + Span(100 * round);
        for coordinator in COORDINATORS {
            let reading = Reading { time: time + down, ..world.reading(coordinator, time) };
            world.apply(Command::Reading(reading)).unwrap();
        }
    }

    assert!(world.market.now() > stopped_at + down);
    assert!(!was_raced(&world), "the outage started a race");
}

#[test]
fn a_run_of_outages_puts_the_race_against_a_staller_off_only_once() {
    let (mut world, _) = just_before_a_race();
    assert!(time_to_race(&mut world, outage) <= Span::seconds(4));
}

/// Ada has an offer that she has not claimed yet.
fn with_an_offer(policy: Policy) -> (World, Assignment) {
    let mut world = World::new(policy, 0);
    world.join(ADA, 1);
    world.submit(kestrel(0)).unwrap();
    let offer = world.offer_to(ADA);
    (world, offer)
}

fn has_lapsed(world: &World) -> bool {
    world.events.iter().any(|event| matches!(event, Event::Lapsed { .. }))
}

#[test]
fn an_offer_does_not_lapse_before_its_prover_could_be_back_from_an_outage() {
    for policy in [Policy::Race, Policy::Timeout, Policy::Duplicate] {
        let (mut world, offer) = with_an_offer(policy);
        world.wait(Span(250));
        outage(&mut world);
        world.wait(Span(2_500));

        assert!(!has_lapsed(&world), "the outage made an offer lapse");
        assert!(matches!(world.claim(&offer), Ok(Receipt::Leased { .. })));
    }
}

#[test]
fn an_offer_that_is_made_as_an_outage_ends_waits_for_its_prover_too() {
    let mut world = World::new(Policy::Race, 0);
    world.join(ADA, 1);
    outage(&mut world);
    world.submit(kestrel(0)).unwrap();
    world.wait(Span(2_750));
    assert!(!has_lapsed(&world), "the outage made an offer lapse");
    world.wait(Span(250));
    assert!(has_lapsed(&world));
}

#[test]
fn a_run_of_outages_keeps_an_offer_for_no_longer_than_its_lease_would_last() {
    let (mut world, offer) = with_an_offer(Policy::Timeout);
    while world.market.lease_time() < offer.offered_at + offer.time_allowed {
        outage(&mut world);
    }
    assert!(has_lapsed(&world));
}

#[test]
fn clocks_that_are_behind_do_not_advance_the_time_even_at_its_very_end() {
    let mut world = World::new(Policy::Timeout, 0);
    let (start, near_the_end) = (world.market.now(), Timestamp(u64::MAX - 400));
    for coordinator in COORDINATORS.repeat(3) {
        let reading = Reading { time: near_the_end, ..world.reading(coordinator, start) };
        world.apply(Command::Reading(reading)).unwrap();
    }
    assert_eq!(world.market.now(), near_the_end);

    for coordinator in &COORDINATORS[..3] {
        world.clock_reads(*coordinator, start);
    }
    assert_eq!(world.market.now(), near_the_end);
}
