//! One rollup does not take the fleet away from another.

use coppice_market::*;
use coppice_proof::Work;

use crate::fleet::Fleet;
use crate::world::*;

/// How long a batch of kestrel takes beside so many rollups that each hold one of 180 machines.
///
/// Ada wins one small job of each at once, as an accomplice can that has proved it beforehand. Each
/// rollup's next job then wants a race, and no idle machine is fast enough to be worth one.
fn time_beside(rollups: u8) -> Span {
    let mut fleet = Fleet::of(180, Span::ZERO);
    fleet.prove("kestrel", 8, LEAF, MERGE);
    fleet.register("thrifty", WINDOW, true);
    fleet.world.join(ADA, 1);
    let win_at_once = |fleet: &mut Fleet, name: &str, work| {
        fleet.submit(name, 0, work, work);
        fleet.world.assignments(ADA).pop().inspect(|offer| {
            fleet.claim(offer);
            fleet.deliver(offer);
        })
    };
    while win_at_once(&mut fleet, "thrifty", LEAF).is_none() {
        fleet.wait(Span::seconds(11));
    }
    let names =
        (0..rollups).map(|it| String::from_iter([it / 8, it % 8].map(|it| char::from(b'a' + it))));
    let names = Vec::from_iter(names);
    for name in &names {
        fleet.register(name, Span(1), false);
        win_at_once(&mut fleet, name, Work(1_000));
    }
    fleet.world.announce(ADA, 0).unwrap();
    for name in &names {
        fleet.submit(name, 0, Work(1_000_000), MERGE);
    }
    fleet.wait(Span::seconds(100));
    fleet.prove("kestrel", 8, LEAF, MERGE)
}

#[test]
fn a_batch_is_in_time_while_most_of_the_fleet_is_idle() {
    let times = [31, 32].map(time_beside);
    assert!(times.iter().all(|time| *time <= WINDOW), "beside 31 and 32 rollups it took {times:?}");
}

/// How many provers are short of stake after three hours, and how many of 90 sound batches were late.
/// Those are 30% of what the fleet can prove.
fn harm_of_one_poisoned_batch(window: Span) -> (usize, usize) {
    let mut fleet = Fleet::with_stake(100, Span::ZERO, Rules::default().minimum_stake);
    fleet.register("sound", WINDOW, false);
    fleet.register("poisoned", window, false);
    fleet.submit("poisoned", 5, Work(100_000), MERGE);
    for _ in 0..90 {
        fleet.submit("sound", 8, LEAF, MERGE);
        fleet.wait(Span::seconds(120));
    }
    let standings = fleet.honest.iter().map(|&it| fleet.world.market.prover(it).unwrap().standing);
    (standings.filter(|it| *it == Standing::ShortOfStake).count(), fleet.late("sound"))
}

/// Each late give-back locks a bond for a while, and the operator chooses the window.
#[test]
fn a_poisoned_batch_with_a_long_window_costs_no_other_batch_its_deadline() {
    let harm = [WINDOW, Span::seconds(30 * 24 * 3_600)].map(harm_of_one_poisoned_batch);
    assert!(
        harm.iter().all(|&(_, late)| late == 0),
        "(provers short of stake, late batches) under windows of 10 minutes and 30 days: {harm:?}"
    );
}

#[test]
fn jobs_far_longer_than_a_window_leave_it_the_slots_that_it_needs() {
    for leaf in [Work(60_000), Work(3_600_000)] {
        let mut fleet = Fleet::of(40, Span(100));
        fleet.register("short", Span::seconds(20), false);
        fleet.register("long", Span(leaf.0), false);
        for number in 0..40 {
            if number == 5 {
                fleet.submit("long", 7, leaf, Work(1));
            }
            fleet.submit("short", 2, Work(1_000), Work(1_000));
            fleet.wait(Span::seconds(4));
        }
        fleet.wait(Span::seconds(20));
        assert_eq!(fleet.late("short"), 0, "beside leaves of {leaf:?}");
    }
}

#[test]
fn a_rollup_that_starts_after_long_jobs_have_filled_the_fleet_is_in_time() {
    let mut fleet = Fleet::of(40, Span(100));
    fleet.register("short", Span::seconds(20), false);
    fleet.register("long", Span::seconds(86_400), false);
    fleet.submit("long", 7, Work(3_600_000), Work(1_000));
    fleet.wait(Span::seconds(5));
    fleet.submit("short", 2, Work(1_000), Work(1_000));
    fleet.wait(Span::seconds(25));
    assert_eq!(fleet.late("short"), 0, "it waited for the long jobs");
}

/// The long jobs need the whole fleet, or more, or cannot be in time at all.
#[test]
fn long_jobs_that_cannot_wait_leave_slots_for_a_rollup_that_is_idle() {
    for hours in [1, 2, 5] {
        let mut fleet = Fleet::of(40, Span(100));
        fleet.register("short", Span::seconds(20), false);
        fleet.register("long", Span::seconds(hours * 3_600), false);
        fleet.submit("long", 7, Work(3_600_000), Work(1_000));
        for _ in 0..10 {
            fleet.wait(Span::seconds(5));
            fleet.submit("short", 2, Work(1_000), Work(1_000));
        }
        fleet.wait(Span::seconds(25));
        assert_eq!(fleet.late("short"), 0, "beside a window of {hours} hours");
    }
}

#[test]
fn a_rollup_that_registers_after_very_long_jobs_have_started_is_in_time() {
    let mut fleet = Fleet::without_rollups(40, Span(100));
    fleet.register("long", Span::seconds(86_400), false);
    fleet.submit("long", 7, Work(3_600_000), Work(1_000));
    fleet.wait(Span::seconds(5));
    fleet.register("short", Span::seconds(20), false);
    fleet.submit("short", 2, Work(1_000), Work(1_000));
    fleet.wait(Span::seconds(25));
    assert_eq!(fleet.late("short"), 0);
}

/// The limit of the reserve. Nobody knows yet whether another rollup will come, and if none does,
/// one idle slot would make this batch late.
#[test]
fn very_long_jobs_that_need_the_whole_fleet_get_it_while_no_window_is_shorter() {
    let mut fleet = Fleet::without_rollups(32, Span(100));
    fleet.register("long", Span::seconds(1_000), false);
    let time = fleet.prove("long", 5, Work(700_000), Work(1_000));
    assert!(time < Span::seconds(1_000), "it took {time:?}");
}

/// How long a batch takes that needs every slot at once, beside a short window that sends nothing.
fn time_beside_an_idle_rollup(leaf: Span) -> Span {
    let mut fleet = Fleet::without_rollups(32, Span(100));
    fleet.register("idle", Span::seconds(20), false);
    fleet.register("long", leaf.scaled(3, 2), false);
    fleet.prove("long", 5, Work(leaf.0), Work(1_000))
}

#[test]
fn an_idle_registration_does_not_make_long_jobs_late() {
    let time = time_beside_an_idle_rollup(Span::seconds(100));
    assert!(time < Span::seconds(150), "it took {time:?}");
}

/// The price of the reserve. If the idle rollup sent a batch, it would otherwise wait for over ten minutes.
#[test]
fn very_long_jobs_get_nine_tenths_of_the_fleet_beside_an_idle_registration() {
    assert!(time_beside_an_idle_rollup(Span::seconds(700)) > Span::seconds(1_400));
}

/// Three slow machines, with eight long leaves to prove. Two rollups with short windows have been quiet for minutes.
fn small_fleet_with_long_jobs() -> Fleet {
    let mut fleet = Fleet::without_rollups(3, Span(100));
    fleet.speeds = fleet.honest.iter().copied().zip([54, 33, 31]).collect();
    for name in ["one", "two"] {
        fleet.register(name, WINDOW, false);
        fleet.prove(name, 3, Work(6_000), Work(3_000));
    }
    fleet.wait(Span::seconds(400));
    fleet.register("long", Span::seconds(7_200), false);
    for _ in 0..4 {
        fleet.submit("long", 1, Work(600_000), Work(120_000));
    }
    fleet.wait(Span::seconds(1));
    fleet
}

#[test]
fn room_for_a_quarter_of_three_machines_idles_one_and_that_is_enough() {
    let mut fleet = small_fleet_with_long_jobs();
    assert_eq!(fleet.world.market.headroom().busy_slots, 2);
    assert!(fleet.prove("one", 3, Work(6_000), Work(3_000)) < WINDOW);
}

#[test]
fn a_machine_that_idles_as_room_is_told_so() {
    let fleet = small_fleet_with_long_jobs();
    let outlooks = fleet.honest.iter().map(|&it| fleet.world.market.prover_report(it).outlook);
    assert_eq!(Vec::from_iter(outlooks), [Outlook::Busy, Outlook::Busy, Outlook::KeptFree]);
}
