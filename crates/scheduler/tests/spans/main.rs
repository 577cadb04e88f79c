//! Which spans a batch is leased in, and what becomes of those that fail.

mod rows;
mod standby;
mod world;

use coppice_proof::{Capabilities, Position, Span};
use coppice_scheduler::{Offer, Purpose};

use self::world::{Fate, LEAF, World, span_of};

const AMPLE: Span = Span::seconds(600);

fn names(offers: &[Offer]) -> String {
    Vec::from_iter(offers.iter().map(|it| format!("{}/{}", span_of(it), it.slots))).join(" ")
}

/// A fleet whose machines have been measured.
fn measured(fleet: &[(u32, u32)]) -> World {
    let mut world = World::new(fleet);
    (0..4).for_each(|_| _ = world.prove(256, AMPLE));
    world
}

/// The first offer from now on has this `fate`.
fn first_offer(world: &mut World, fate: Fate) {
    let mut first = Some(fate);
    world.fate = Box::new(move |_| first.take().unwrap_or(Fate::Proved));
}

#[test]
fn servers_get_subtrees_and_then_one_crown() {
    let (offers, _) = measured(&[(16, 8)]).prove(64, AMPLE);
    let (crown, subtrees) = offers.split_last().unwrap();
    assert!(
        subtrees.iter().all(|it| span_of(it).row_level() == 0 && it.height >= 3),
        "{}",
        names(&offers)
    );
    assert_eq!(crown.job.position, Position { level: 6, index: 0 });
    assert!(offers.len() <= 9, "{}", names(&offers));
}

#[test]
fn a_tight_batch_has_a_slot_for_each_leaf_and_its_crown_is_foretold() {
    let mut world = measured(&[(16, 8)]);
    let batch = world.submit("block", 64, Span::seconds(20));
    let first = world.offers.len();
    world.wait(Span(100));
    let notice = world.scheduler.notice(batch.job(Position { level: 4, index: 3 })).unwrap();
    world.finish();
    let offers = &world.offers[first..];
    let subtrees = (0..8).map(|index| format!("3.{index}^3/8 "));
    assert_eq!(names(offers), String::from_iter(subtrees) + "6.0^2/4");
    assert_eq!((notice.machine, names(&[notice])), (offers[0].machine, names(&offers[8..])));
    assert_eq!(offers[8].machine, notice.machine);
}

#[test]
fn without_spans_in_the_batch_or_the_machine_every_job_goes_alone() {
    let mut old = World::new(&[]);
    (0..4).for_each(|_| old.join(8, Capabilities::ALL.without(Capabilities::SPANS)));
    let mut forbidden = World::new(&[(4, 8)]);
    forbidden.max_height = 0;
    for mut world in [old, forbidden, World::new(&[(32, 1)])] {
        assert_eq!(world.prove(32, AMPLE).0.len(), 63);
    }
}

#[test]
fn a_fleet_of_single_slots_is_scheduled_as_if_spans_did_not_exist() {
    let [with, without] = [5, 0].map(|max_height| {
        let mut world = World::new(&[(40, 1)]);
        let mut count = 0;
        world.max_height = max_height;
        world.fate = Box::new(move |_| {
            count += 1;
            if count % 13 == 0 { Fate::Stalls } else { Fate::Proved }
        });
        [100, 37, 64].map(|leaves| world.prove(leaves, Span::seconds(60)))
    });
    assert_eq!(with, without);
}

#[test]
fn a_stalled_span_is_replaced_by_spans() {
    let mut world = measured(&[(16, 8)]);
    first_offer(&mut world, Fate::Stalls);
    let (offers, _) = world.prove(16, AMPLE);
    let leaves = offers.iter().filter(|it| span_of(it).row_level() == 0);
    assert!(
        leaves.clone().count() > 2 && leaves.clone().all(|it| it.height >= 3),
        "{}",
        names(&offers)
    );
    assert!(offers[1..].iter().all(|it| it.machine != offers[0].machine));
}

#[test]
fn a_span_that_is_given_back_falls_apart_into_single_jobs() {
    let mut world = measured(&[(16, 8)]);
    first_offer(&mut world, Fate::GivenBack);
    let (offers, _) = world.prove(8, AMPLE);
    let leaves = offers[1..].iter().filter(|it| span_of(it).row_level() == 0);
    assert_eq!((offers[0].height, Vec::from_iter(leaves.map(|it| it.height))), (3, vec![0; 8]));
}

#[test]
fn a_span_that_lapses_is_offered_whole_again() {
    let mut world = measured(&[(16, 8)]);
    first_offer(&mut world, Fate::Lapses);
    assert_eq!(names(&world.prove(8, AMPLE).0[..2]), "3.0^3/8 3.0^3/8");
}

#[test]
fn leaves_wait_for_their_row_s_witnesses_but_not_for_long() {
    for (delay, first) in [(Span(1_000), "3.0^3/8"), (LEAF.scaled(2, 1), "2.0^2/4")] {
        let mut world = measured(&[(16, 8)]);
        let (batch, count) = (world.submit("tern", 8, AMPLE), world.offers.len());
        let leaves = (0..8).map(|index| batch.job(Position::leaf(index)));
        leaves.clone().for_each(|leaf| world.scheduler.withhold_leaf(leaf));
        leaves.clone().take(4).for_each(|leaf| world.scheduler.release_leaf(leaf));
        world.wait(delay);
        leaves.skip(4).for_each(|leaf| world.scheduler.release_leaf(leaf));
        world.finish();
        assert_eq!(names(&world.offers[count..=count]), first);
    }
}

#[test]
fn leaves_wait_for_their_row_s_witnesses_if_their_batch_is_late_or_tight() {
    for (window, age) in [(LEAF.scaled(6, 1), LEAF.scaled(7, 1)), (Span::seconds(12), Span::ZERO)] {
        let mut world = measured(&[(16, 8)]);
        let (batch, count) = (world.submit("auk", 8, window), world.offers.len());
        let leaves = (0..8).map(|index| batch.job(Position::leaf(index)));
        leaves.clone().for_each(|leaf| world.scheduler.withhold_leaf(leaf));
        world.wait(age);
        leaves.clone().take(7).for_each(|leaf| world.scheduler.release_leaf(leaf));
        world.wait(window.scaled(1, 3));
        leaves.skip(7).for_each(|leaf| world.scheduler.release_leaf(leaf));
        world.finish();
        assert_eq!(names(&world.offers[count..=count]), "3.0^3/8");
    }
}

#[test]
fn whichever_span_is_lost_its_batch_is_in_time() {
    for window in [16, 20, 30, 45, 60].map(Span::seconds) {
        let mut world = measured(&[(6, 8)]);
        first_offer(&mut world, Fate::Stalls);
        let (offers, time) = world.prove(16, window);
        assert!(time <= window, "{window:?}: {time:?}, {}", names(&offers));
    }
}

/// It has proved 40 batches of 255 jobs.
fn busy_mixed_fleet() -> World {
    let mut world = World::new(&[(14, 8), (16, 1)]);
    for _ in 0..40 {
        world.submit("tern", 128, AMPLE);
        world.wait(Span(5_000));
    }
    world.finish();
    world
}

#[test]
fn small_machines_get_their_part_of_a_busy_fleet_s_leaves() {
    let world = busy_mixed_fleet();
    let first = world.offers.iter().filter(|it| it.purpose == Purpose::Prove);
    let small = first.filter(|it| world.slots_of(it.machine) == 1 && it.job.position.is_leaf());
    let (small, all) = (small.count(), world.offers.len());
    assert!(small >= 40 * 128 / 8 * 7 / 10, "{small}");
    assert!(all <= 40 * 255 / 2, "{all}");
}

// Known issue: beside small machines, a busy fleet makes 45 offers for 100 jobs.
#[test]
#[should_panic(expected = "spans are too small")]
fn a_busy_fleet_keeps_its_spans_beside_small_machines() {
    let offers = busy_mixed_fleet().offers.len();
    assert!(offers <= 40 * 255 * 3 / 10, "spans are too small: {offers} offers");
}

#[test]
fn a_tight_batch_finds_whole_servers_in_a_full_fleet_and_not_always_the_same() {
    let mut world = measured(&[(40, 8), (24, 1)]);
    for second in 0..60_u16 {
        if second % 12 == 0 {
            world.submit("block", 32, Span::seconds(10));
        }
        if second % 3 == 0 {
            world.submit("bulk", 200 + second, AMPLE);
        }
        world.submit("tern", 1 + second % 7, AMPLE);
        world.wait(Span(1_000));
    }
    let first = world.offers.iter().filter(|it| {
        let is_first = it.purpose == Purpose::Prove && span_of(it).row_level() == 0;
        it.job.batch.rollup.as_str() == "block" && is_first
    });
    let first = Vec::from_iter(first.copied());
    assert!(first.len() == 20 && first.iter().all(|it| it.slots == 8), "{}", names(&first));
    let servers = std::collections::BTreeSet::from_iter(first.iter().map(|it| it.machine));
    assert!(servers.len() > 8, "{servers:?}");
}

/// The world checks each offer, and the scheduler's indexes at every tick.
#[test]
fn uneven_trees_are_proved_whatever_fails() {
    for seed in 0..40_u64 {
        let mut state = seed;
        let mut draw = move |below: u64| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) % below
        };
        let mut world = World::new(&[1, 2, 3, 8, 16].map(|slots| (1 + draw(6) as u32, slots)));
        world.max_height = 1 + draw(5) as u8;
        let batches =
            Vec::from_iter((0..6).map(|_| (1 + draw(90) as u16, draw(3) as usize, draw(80))));
        world.fate = Box::new(move |_| {
            *[Fate::Stalls, Fate::GivenBack, Fate::Lapses]
                .get(draw(25) as usize)
                .unwrap_or(&Fate::Proved)
        });
        for (leaves, rollup, ticks) in batches {
            let (name, window) = [("block", 15), ("tern", 90), ("bulk", 900)][rollup];
            world.submit(name, leaves, Span::seconds(window));
            world.wait(Span(100 * ticks));
        }
        world.finish();
        assert!(world.offers.iter().any(|it| it.height > 0));
    }
}
