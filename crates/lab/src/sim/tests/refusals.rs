//! A rollup that most of the fleet refuses, beside one that every machine takes.

use super::*;

/// Alone, `narrow` is in time on its 25 machines. Its neighbour needs only the other 175, but can take all.
#[track_caller]
fn nobody_is_late_beside(neighbour: &str, picky_speed: f64) {
    nobody_is_late_if_they("refuse", neighbour, picky_speed);
}

#[track_caller]
fn nobody_is_late_if_they(decline: &str, neighbour: &str, picky_speed: f64) {
    let text = format!(
        r#"
        duration = "8m"
        work = {{ leaf = "2s", merge = "1s", spread = 0.1 }}
        network = {{ rtt = "30ms", jitter = "10ms" }}
        rollups = [
            {{ name = "narrow", every = "1m", window = "60s", transactions = 1, backlog_limit = 20 }},
            {{ name = "wide", start = "118s", transactions = 1, backlog_limit = 200, {neighbour} }},
        ]
        provers = [
            {{ name = "willing", count = 25, stake = 500 }},
            {{ name = "picky", count = 175, stake = 500, speed = [{picky_speed}, {picky_speed}], {decline} = ["narrow"] }},
        ]"#
    );
    let report =
        simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default());
    assert_eq!(report.violations, []);
    assert_eq!((report.service.late, report.service.refused), (0, 0));
}

#[test]
fn a_rollup_does_not_lend_a_share_of_machines_that_refuse_it() {
    nobody_is_late_beside("every = '1m', burst = 8, window = '52s'", 1.0);
}

#[test]
fn a_rollup_does_not_lend_a_share_of_machines_that_object_to_it() {
    nobody_is_late_if_they("object", "every = '1m', burst = 8, window = '52s'", 1.0);
}

#[test]
fn machines_that_refuse_a_rollup_are_not_its_room() {
    nobody_is_late_beside("every = '10m', burst = 2, weight = 60, window = '1h'", 0.8);
}

#[test]
fn machines_that_object_to_a_rollup_are_not_its_room() {
    nobody_is_late_if_they("object", "every = '10m', burst = 2, weight = 60, window = '1h'", 0.8);
}

#[test]
fn a_refused_rollup_that_rests_keeps_no_slot_from_a_batch_that_needs_all() {
    let text = r#"
        duration = "1m"
        work = { leaf = "125s", merge = "1s" }
        rollups = [
            { name = "quiet", every = "1h", start = "59s", window = "1m", transactions = 1, backlog_limit = 9, stop = "59s" },
            { name = "tern", every = "1h", start = "5s", leaves = 3, window = "4m", transactions = 3, backlog_limit = 9 },
        ]
        provers = [{ name = "willing", count = 2, stake = 500 }, { name = "picky", stake = 500, refuse = ["quiet"] }]"#;
    let report = simulate(&Scenario::parse(text, Overrides::default()).unwrap(), &Rules::default());
    assert_eq!((report.service.finalized, report.service.late), (1, 0), "{report}");
}

#[test]
fn a_floor_a_missing_capability_or_an_objection_leaves_the_work_to_the_willing() {
    // An objector may still win merges, so its rollup has none.
    for (obstacle, leaves) in
        [("min_price = 1001", 4), ("lacks = ['uneven_trees']", 3), ("object = ['tern']", 1)]
    {
        let text = format!(
            "duration = '2m'
             work = {{ leaf = '2s', merge = '1s' }}
             rollups = [{{ name = 'tern', every = '10s', leaves = {leaves}, window = '1m', transactions = 4, backlog_limit = 9 }}]
             provers = [
               {{ name = 'willing', count = 8, stake = 500 }},
               {{ name = 'picky', count = 4, stake = 500, speed = [2, 2], {obstacle} }},
             ]"
        );
        let scenario = Scenario::parse(&text, Overrides::default()).unwrap();
        let report = simulate(&scenario, &Rules::default());
        assert_eq!((report.service.finalized, report.service.late), (12, 0), "{report}");
        assert!(report.passed() && report.provers["picky"].jobs_won == 0, "{report}");
    }
}

#[test]
fn no_sound_batch_is_abandoned_because_most_machines_are_too_small_for_it() {
    let text = "
        duration = '10s'
        work = { leaf = '14s', merge = '3s', spread = 0.2 }
        rollups = [{ name = 'tern', count = 4, every = '1m', depth = 6, window = '10m', transactions = 64, backlog_limit = 6 }]
        provers = [
            { name = 'large', count = 5, slots = 8, stake = 400 },
            { name = 'small', count = 95, slots = 8, stake = 4000, object = ['tern-0', 'tern-1', 'tern-2', 'tern-3'] },
        ]";
    let report = simulate(&Scenario::parse(text, Overrides::default()).unwrap(), &Rules::default());
    assert!(report.passed() && report.service.finalized == 4, "{report}");
}

/// The one objector is there to give the rollup a program.
fn late_batches_of_a_program(provers: u32, speed: u32, stall: f64) -> u64 {
    let (leaf, merge) = (20 * speed, 5 * speed);
    let text = format!(
        "duration = '20m'
         work = {{ leaf = '{leaf}s', merge = '{merge}s' }}
         rollups = [{{ name = 'tern', every = '20s', depth = 4, window = '150s', transactions = 16, backlog_limit = 20 }}]
         provers = [
           {{ name = 'gpu', count = {provers}, stake = 500, speed = [{speed}, {speed}], stall = {stall} }},
           {{ name = 'picky', count = 1, stake = 500, object = ['tern'] }},
         ]"
    );
    let report =
        simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default());
    assert_eq!(report.service.finalized, 60, "{report}");
    report.service.late
}

#[test]
fn stalls_on_a_program_do_not_use_up_a_fleet_that_is_faster_than_declared() {
    assert_eq!(late_batches_of_a_program(48, 10, 0.04), 0);
}

// Known issue: a stall on a program holds its slot for 2.5 times as long as on another job.
#[test]
#[should_panic(expected = "batches are late")]
fn nor_a_fleet_that_would_be_in_time_without_the_program() {
    assert_eq!(late_batches_of_a_program(26, 1, 0.06), 0, "batches are late");
}
