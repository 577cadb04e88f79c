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

fn run_among(provers: u32, minutes: u32, rollups: &[&str]) -> Report {
    run_under(&Rules::default(), provers, minutes, rollups)
}

fn run_under(rules: &Rules, provers: u32, minutes: u32, rollups: &[&str]) -> Report {
    let rollups = rollups.iter().map(|keys| format!("{{ transactions = 1, {keys} }}"));
    let file = format!(
        "duration = '{minutes}m'
        work = {{ leaf = '10s', merge = '4s', spread = 0.1 }}
        network = {{ rtt = '30ms', jitter = '10ms' }}
        rollups = [{}]
        [[provers]]
        name = 'fleet'
        count = {provers}
        speed = [0.8, 1.25]
        stake = 100
        stall = 0.015
        drag = 0.015",
        Vec::from_iter(rollups).join(", ")
    );
    let scenario = Scenario::parse(&file, Overrides::default()).unwrap();
    let report = simulate(&scenario, rules);
    assert_eq!(report.violations, []);
    report
}

/// How many batches were late or refused on so many `provers`, but for those of a group named `flood`.
fn harm_among(provers: u32, minutes: u32, rollups: &[&str]) -> u64 {
    let report = run_among(provers, minutes, rollups);
    let others = report.rollups.iter().filter(|it| !it.0.starts_with("flood"));
    others.map(|(_, service)| service.late + service.refused).sum()
}

#[test]
fn a_flood_of_short_jobs_does_not_starve_long_ones() {
    let flood = "name = 'flood', every = '5s', depth = 5, window = '1m', backlog_limit = 10";
    let long = "name = 'long', start = '1m', stop = '8m', every = '2m', depth = 2, weight = 6.0, \
        window = '10m', backlog_limit = 10";
    assert_eq!(harm_among(60, 20, &[flood, long]), 0);
}

/// The harm to `newcomers` that each use a tenth of the fleet, once a `flood` has run for five minutes.
fn harm_to_newcomers(newcomers: u32, flood: &str) -> u64 {
    let new = format!(
        "name = 'new', count = {newcomers}, start = '5m', every = '70s', depth = 6, window = '4m', \
        backlog_limit = 10"
    );
    harm_among(150, 20, &[&format!("name = 'flood', depth = 6, {flood}"), &new])
}

#[test]
fn a_few_names_that_came_first_leave_a_newcomer_an_equal_share() {
    let flood = "count = 3, every = '22s', window = '2m', backlog_limit = 100";
    assert_eq!(harm_to_newcomers(3, flood), 0);
}

#[test]
fn a_flood_with_long_windows_books_no_standing() {
    let flood = "count = 5, every = '10s', window = '1h', backlog_limit = 10";
    assert_eq!(harm_to_newcomers(3, flood), 0);
}

#[test]
fn steady_names_that_came_first_leave_many_newcomers_equal_shares() {
    let flood = "count = 3, every = '22s', window = '2m', backlog_limit = 100";
    assert_eq!(harm_to_newcomers(4, flood), 0, "they had less than an equal share");
}

#[test]
fn rollups_that_use_three_quarters_of_the_fleet_are_in_time_beside_a_lasting_flood() {
    let steady = "name = 'steady', count = 3, stagger = true, every = '24s', depth = 6, \
        window = '2m', backlog_limit = 40";
    let flood = "name = 'flood', count = 30, start = '3m', every = '90s', depth = 6, \
        window = '110s', backlog_limit = 2";
    assert_eq!(harm_among(150, 12, &[steady, flood]), 0, "the flood made others late");
}

/// Three names that together use over four fifths of the fleet from the start.
const FIRST_COMERS: &str =
    "name = 'flood', count = 3, every = '22s', depth = 6, window = '2m', backlog_limit = 100";

#[test]
fn newcomers_under_an_equal_share_are_in_time_however_they_send() {
    let ways = [
        "count = 4, every = '50s', depth = 6, window = '2m', backlog_limit = 10",
        "count = 4, every = '200s', burst = 3, depth = 6, window = '5m', backlog_limit = 10",
        "count = 4, every = '70s', depth = 6, window = '1h', backlog_limit = 3",
        "count = 30, every = '60s', stagger = true, depth = 4, window = '3m', backlog_limit = 10",
    ];
    for way in ways {
        let new = format!("name = 'new', start = '5m', {way}");
        assert_eq!(harm_among(150, 15, &[FIRST_COMERS, &new]), 0, "{way}");
    }
}

#[test]
fn tiny_names_do_not_lower_a_newcomer_s_share() {
    let tiny = "name = 'tiny', count = 30, start = '2m', every = '100s', stagger = true, \
        depth = 0, window = '5m', backlog_limit = 10";
    let new = "name = 'new', start = '5m', every = '70s', depth = 6, window = '4m', \
        backlog_limit = 10";
    assert_eq!(harm_among(150, 15, &[FIRST_COMERS, tiny, new]), 0);
}

/// The harm to three rollups that use 60% of the fleet, from a flood that starts after three minutes.
fn harm_to_steady_users(window: &str, flood: &str) -> u64 {
    let steady = format!(
        "name = 'steady', count = 3, stagger = true, every = '30s', depth = 6, \
        window = '{window}', backlog_limit = 40"
    );
    harm_among(150, 20, &[&steady, &format!("name = 'flood', start = '3m', depth = 6, {flood}")])
}

#[test]
fn a_flood_of_names_over_an_equal_share_yields_whatever_its_window() {
    for (window, flood) in [
        ("2m", "count = 100, every = '90s', window = '110s', backlog_limit = 2"),
        ("10m", "count = 30, every = '90s', window = '590s', backlog_limit = 40"),
        ("2m", "count = 30, every = '30s', window = '1h', backlog_limit = 10"),
    ] {
        assert_eq!(harm_to_steady_users(window, flood), 0, "{flood}");
    }
}

/// A limit: this is the run of `steady_names_that_came_first_leave_many_newcomers_equal_shares`,
/// with the other side called the flood.
#[test]
fn names_that_each_stay_under_an_equal_share_can_make_a_larger_rollup_late() {
    let steady = FIRST_COMERS.replace("flood", "steady");
    let flood = "name = 'flood', count = 4, start = '5m', every = '70s', depth = 6, window = '4m', \
        backlog_limit = 10";
    assert!(harm_among(150, 20, &[&steady, flood]) > 0);
}

/// Each sends three quarters of an equal share, so it is the scheduler that keeps its backlog full.
#[test]
fn a_newcomer_whose_bursts_fill_a_small_backlog_is_not_taken_for_a_flood() {
    for way in [
        "every = '110s', burst = 2, window = '5m', backlog_limit = 3",
        "every = '160s', burst = 3, window = '10m', backlog_limit = 4",
    ] {
        let new = format!("name = 'new', count = 4, start = '5m', depth = 6, {way}");
        assert_eq!(harm_among(150, 20, &[FIRST_COMERS, &new]), 0, "{way}");
    }
}

// Known issue: among seven names or more, one that sends more than an equal share yields it to standings.
#[test]
#[should_panic(expected = "less than an equal share")]
fn newcomers_that_send_more_than_an_equal_share_still_get_one() {
    let new = "name = 'new', count = 4, start = '5m', every = '25s', depth = 6, window = '4m', \
        backlog_limit = 10";
    // A seventh of the fleet proves over 20 such batches in their 15 minutes.
    let accepted = run_among(150, 20, &[FIRST_COMERS, new]).rollups["new-0"].accepted;
    assert!(accepted >= 20, "{accepted} batches are less than an equal share");
}

/// Four names that start after five minutes, and each send more than a seventh of the fleet can prove.
const EAGER: &str = "name = 'new', count = 4, start = '5m', every = '25s', depth = 6, window = '4m', backlog_limit = 10";

fn without_standings() -> Rules {
    let mut rules = Rules::default();
    rules.scheduler.most_standing = Default::default();
    rules
}

#[test]
fn without_standings_newcomers_that_send_more_than_an_equal_share_still_get_one() {
    let report = run_under(&without_standings(), 150, 20, &[FIRST_COMERS, EAGER]);
    // A seventh of the fleet proves over 20 such batches in their 15 minutes.
    let accepted = report.rollups["new-0"].accepted;
    assert!(accepted >= 20, "{accepted} batches are less than an equal share");
}

/// A limit: either side may be one operator's names, and the fleet cannot serve both.
#[test]
fn steady_rollups_are_in_time_or_eager_newcomers_have_equal_shares_but_never_both() {
    let steady = "name = 'steady', count = 3, stagger = true, every = '24s', depth = 6, \
        window = '2m', backlog_limit = 40";
    let served = |rules| {
        let report = run_under(&rules, 150, 20, &[steady, EAGER]);
        let mut steady = report.rollups.iter().filter(|it| it.0.starts_with("steady"));
        (steady.all(|it| it.1.late + it.1.refused == 0), report.rollups["new-0"].accepted >= 20)
    };
    assert_eq!([Rules::default(), without_standings()].map(served), [(true, false), (false, true)]);
}
