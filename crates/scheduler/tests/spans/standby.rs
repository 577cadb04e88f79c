//! The servers that are kept for tight batches, and what those get on them.

use coppice_proof::{BatchId, Position, Span};

use crate::world::{Fate, World, span_of};
use crate::{AMPLE, measured, names};

const WINDOW: Span = Span::seconds(10);

/// Gives the fleet more than it can prove in a minute, in batches with this `window`.
fn swamp(world: &mut World, batches: usize, window: Span) {
    (0..batches).for_each(|_| _ = world.submit("bulk", 512, window));
    world.wait(Span::seconds(5));
}

/// The fewest slots that are free in the next half minute, once each lease of now has ended.
fn kept_free(world: &mut World) -> u32 {
    world.wait(Span::seconds(20));
    let samples = (0..30).map(|_| {
        world.wait(Span::seconds(1));
        world.free_slots()
    });
    samples.min().expect("there are samples")
}

/// Submits a block whose witnesses have yet to come.
fn submit_without_witnesses(world: &mut World, rollup: &'static str, leaves: u16) -> BatchId {
    let batch = world.submit(rollup, leaves, WINDOW);
    (0..leaves).for_each(|it| world.scheduler.withhold_leaf(batch.job(Position::leaf(it))));
    batch
}

#[test]
fn a_batch_of_which_nothing_is_proved_keeps_no_slot_free_whether_or_not_it_is_abandoned() {
    for is_abandoned in [true, false] {
        let mut world = measured(&[(8, 8)]);
        swamp(&mut world, 4, AMPLE);
        let batch = submit_without_witnesses(&mut world, "stranger", 64);
        if is_abandoned {
            world.scheduler.stop_batch(batch);
        }
        assert_eq!(kept_free(&mut world), 0, "abandoned: {is_abandoned}");
    }
}

#[test]
fn a_small_batch_that_was_proved_buys_no_standby_for_a_large_one_that_is_not() {
    let mut world = measured(&[(24, 8)]);
    world.submit("stranger", 1, WINDOW);
    world.finish();
    swamp(&mut world, 8, AMPLE);
    submit_without_witnesses(&mut world, "stranger", 64);
    assert_eq!(kept_free(&mut world), 0);
}

#[test]
fn a_block_stays_whole_and_starts_at_once_beside_a_rollup_that_is_late() {
    let mut world = measured(&[(64, 8)]);
    world.submit("block", 32, WINDOW);
    world.finish();
    swamp(&mut world, 16, Span::seconds(40));
    for _ in 0..5 {
        let first = world.offers.len();
        let block = world.submit("block", 32, WINDOW);
        let own = |world: &World| {
            Vec::from_iter(world.offers[first..].iter().copied().filter(|it| it.job.batch == block))
        };
        world.wait(Span(100));
        let rows = names(&own(&world));
        assert!(rows.starts_with("3.0^3/8 3.1^3/8 3.2^3/8 3.3^3/8"), "{rows}");
        world.wait(Span::seconds(12));
        let is_whole = |name: &str| name.ends_with("^3/8") || name == "5.0^1/2";
        let all = names(&own(&world));
        assert!(all.split(' ').all(is_whole) && all.contains("5.0^1/2"), "{all}");
    }
}

#[test]
fn the_notice_of_a_crown_goes_to_the_copy_that_wins_its_first_row() {
    let mut world = measured(&[(16, 8)]);
    let (first, block) = (world.offers.len(), world.submit("block", 32, WINDOW));
    let mut fates = [Fate::Stalls].into_iter();
    world.fate = Box::new(move |_| fates.next().unwrap_or(Fate::Proved));
    // The last row's witnesses come only once the first has been won.
    let last_row = || (24..32).map(|it| block.job(Position::leaf(it)));
    last_row().for_each(|it| world.scheduler.withhold_leaf(it));
    world.wait(Span::seconds(9));
    let stalled = world.offers[first];
    let copy = world.offers[first + 1..].iter().find(|it| span_of(it) == span_of(&stalled));
    let notice = world.scheduler.notice(block.job(Position { level: 4, index: 0 }));
    assert_eq!(notice.map(|it| it.machine), Some(copy.unwrap().machine));
}
