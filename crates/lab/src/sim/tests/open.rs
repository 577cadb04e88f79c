//! Small scenarios that show the scheduler's open bugs.

use rayon::prelude::*;

use super::*;
use crate::scenario::tests::shipped;

fn report_of(text: &str) -> Report {
    let report = simulate(&Scenario::parse(text, Overrides::default()).unwrap(), &Rules::default());
    assert_eq!(report.violations, []);
    report
}

/// The newcomer is the fastest machine of a fleet that is mostly idle, and has 17 minutes.
fn jobs_of_a_newcomer(depth: u8, window: &str) -> u64 {
    let text = format!(
        "duration = '20m'
         work = {{ leaf = '2s', merge = '1s', spread = 0.1 }}
         network = {{ rtt = '30ms' }}
         rollups = [{{ name = 'tern', every = '5s', depth = {depth}, window = '{window}', transactions = 8, backlog_limit = 20 }}]
         provers = [
           {{ name = 'old', count = 100, stake = 500, speed = [1, 4] }},
           {{ name = 'new', stake = 500, speed = [5, 5], join = '3m' }},
         ]"
    );
    report_of(&text).provers["new"].jobs_won
}

#[test]
fn a_newcomer_gets_work_where_batches_have_trials() {
    assert!(jobs_of_a_newcomer(3, "2m") > 0);
}

// Known issue: batches of one leaf have one trial in eight, and a newcomer waits behind every idle machine.
#[test]
#[should_panic(expected = "it starves")]
fn a_newcomer_gets_work_from_small_batches() {
    assert!(jobs_of_a_newcomer(0, "2m") > 0, "it starves");
}

// Known issue: a window with no time for a trial to fail has none, even if it is missed anyway.
#[test]
#[should_panic(expected = "it starves")]
fn a_newcomer_gets_work_where_every_window_is_too_short() {
    assert!(jobs_of_a_newcomer(3, "2s") > 0, "it starves");
}

/// The survey's seed 500105. In single jobs, lost packets hold each slot for longer than its reference allows.
#[test]
fn short_jobs_on_long_lossy_links_are_in_time() {
    let text = "
        seed = 500105
        duration = '729s'
        work = { leaf = '8229ms', merge = '1901ms', spread = 0.1 }
        network = { rtt = '291ms', jitter = '97ms', loss = 0.02 }
        rollups = [
            { name = 'rollup0', every = '13256ms', transactions = 300, window = '98s', backlog_limit = 18, weight = 0.5 },
            { name = 'rollup1', count = 2, every = '41634ms', start = '12490ms', stagger = true, transactions = 2000, window = '170s', backlog_limit = 12 },
        ]
        provers = [{ name = 'fleet', count = 244, speed = [0.9, 1.1], slots = 2, stake = 40, stall = 0.015, drag = 0.015 }]";
    assert_eq!(report_of(text).service.late, 0, "batches are late");
}

// Known issue: about half of the seeds exceed the scenario's 6%, though its own does not.
#[test]
#[should_panic(expected = "too much extra work")]
fn servers_meet_their_expectations_on_every_seed() {
    let play = |seed| simulate(&Scenario { seed, ..shipped("servers") }, &Rules::default());
    let reports: Vec<_> = (1..=8).into_par_iter().map(play).collect();
    for report in &reports {
        assert!(report.violations.is_empty() && report.extra_work < 0.065, "{report}");
        assert!(report.unmet.iter().all(|it| it.key == "extra_work"), "{report}");
    }
    assert!(reports.iter().all(Report::passed), "too much extra work");
}
