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
