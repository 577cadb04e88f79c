//! Uneven fleets and loads that the market once served badly. `journal/survey.md` has their story.

use coppice_market::{Policy, Rules};

use super::simulate;
use crate::report::Report;
use crate::scenario::{Overrides, Scenario};

/// Four minutes of the everyday jobs.
#[track_caller]
fn play(policy: Policy, rollups: &[&str], provers: &str) -> Report {
    let table = |keys| format!("{{ transactions = 1, backlog_limit = 60, {keys} }}");
    let rollups: Vec<_> = rollups.iter().map(table).collect();
    let text = format!(
        "duration = '4m'
         work = {{ leaf = '10s', merge = '4s', spread = 0.1 }}
         network = {{ rtt = '30ms', jitter = '10ms' }}
         rollups = [{}]
         provers = [{{ name = 'fleet', stake = 10, {provers} }}]",
        rollups.join(", ")
    );
    let scenario = Scenario::parse(&text, Overrides::default()).unwrap();
    let report = simulate(&scenario, &Rules { policy, ..Rules::default() });
    assert_eq!(report.violations, []);
    report
}

const STEADY: &str = "name = 'steady', every = '20s', start = '1m', window = '10m'";
const FLOOD: &str = "name = 'flood', every = '2s', stop = '100s', window = '1h'";

#[test]
fn a_burst_of_long_leaves_leaves_room_for_short_ones() {
    let light = "name = 'light', every = '20s', window = '40s', weight = 0.25";
    let heavy = "name = 'heavy', start = '65s', every = '1h', burst = 4, window = '1h', weight = 8";
    let report =
        play(Policy::Race, &[light, heavy], "count = 600, speed = [0.8, 1.25], drag = 0.03");
    assert_eq!(report.on_time_worst, 1.0, "{report}");
}

#[test]
fn in_a_full_fleet_a_slow_prover_does_not_inherit_the_path_to_the_root() {
    // A prover of the least speed would need 105 s for a leaf and every merge above it. Races
    // would hide some of that, so there are none.
    let report = play(Policy::Timeout, &[STEADY, FLOOD], "count = 800, speed = [0.4, 1.6]");
    assert!(report.rollups["steady"].seal_to_final_s.p50 < 75.0, "{report}");
}

#[test]
fn a_flood_does_not_stop_other_rollups_racing() {
    // Left alone, a leaf at speed 0.1 takes 100 s.
    let report =
        play(Policy::Race, &[STEADY, FLOOD], "count = 800, speed = [0.1, 2.0], drag = 0.03");
    assert!(report.rollups["steady"].seal_to_final_s.max < 80.0, "{report}");
}

#[test]
fn a_new_fleet_that_is_slow_is_not_raced_against_itself() {
    let rollups = "name = 'once', count = 3, every = '1h', window = '10m'";
    let report = play(Policy::Race, &[rollups], "count = 3000, speed = [0.3, 0.6], drag = 0.03");
    assert!(report.extra_work < 0.3, "{report}");
}

#[test]
fn big_machines_that_vanish_for_a_while_are_put_back_to_work() {
    let rollups = "name = 'steady', count = 3, every = '30s', stagger = true, window = '100s'";
    let machines = "count = 24, slots = 32, drag = 0.03, uptime = '2m', downtime = '15s'";
    let report = play(Policy::Race, &[rollups], machines);
    assert_eq!(report.on_time_worst, 1.0, "{report}");
}

#[test]
fn slow_proofs_of_tiny_jobs_make_no_other_rollup_late() {
    let text = r#"
        seed = 5
        duration = "10m"
        work = { leaf = "10s", merge = "4s", spread = 0.1 }
        network = { rtt = "30ms", jitter = "10ms" }
        rollups = [
            { name = "kestrel", every = "30s", transactions = 1000, window = "2m", backlog_limit = 40 },
            { name = "tiny", every = "20s", transactions = 300, window = "10m", backlog_limit = 40, weight = 0.001 },
        ]
        provers = [
            { name = "fleet", count = 300, speed = [0.8, 1.25], stall = 0.03, drag = 0.03, stake = 10 },
            { name = "new", count = 100, join = "2m", drag = 0.5, stake = 10 },
            { name = "slow", count = 10, join = "1m", sandbag = 1.0, stake = 10 },
        ]
    "#;
    let report = simulate(&Scenario::parse(text, Overrides::default()).unwrap(), &Rules::default());
    assert_eq!((report.violations, report.service.late), (Vec::new(), 0));
}
