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
