//! Who waits when rollups together send more than the fleet can prove.

use super::*;
use crate::scenario::RollupGroup;
use crate::scenario::tests::shipped;

/// The three rollups of `stragglers` from minute `start`, beside a flood of full batches from minute
/// `floods_from`. Each of its `names` sends one `every` so many seconds, and has a slightly shorter
/// window. Returns how many batches of the three were late or refused.
fn harm(start: u64, floods_from: u64, names: u32, every: u64) -> u64 {
    let mut scenario = Scenario { duration: Duration::from_mins(12), ..shipped("stragglers") };
    let flood = RollupGroup {
        name: "flood".to_owned(),
        count: names,
        start: Duration::from_mins(floods_from),
        every: Duration::from_secs(every),
        transactions: 1,
        window: Duration::from_secs(110),
        backlog_limit: 60_u32.div_ceil(names).min(10),
        ..scenario.rollups[0].clone()
    };
    for rollup in &mut scenario.rollups {
        rollup.start += Duration::from_mins(start);
        rollup.window = Duration::from_mins(2);
    }
    scenario.rollups.push(flood);
    let report = simulate(&scenario, &Rules::default());
    let others = report.rollups.iter().filter(|it| !it.0.starts_with("flood"));
    others.map(|(_, service)| service.late + service.refused).sum()
}

#[test]
fn a_flood_under_many_names_that_goes_on_does_not_wear_a_standing_down() {
    assert_eq!(harm(0, 3, 30, 90), 0);
}

#[test]
fn a_flood_that_came_first_keeps_no_later_rollup_from_its_share() {
    assert_eq!(harm(4, 0, 1, 5), 0);
}

/// A limit: the three are as new as the thirty, so nothing says which of the names are the flood.
#[test]
fn a_rollup_that_starts_with_a_flood_under_many_names_has_only_an_equal_share() {
    assert!(harm(0, 0, 30, 90) > 0);
}
