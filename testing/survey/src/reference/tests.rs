use super::*;
use crate::draw;
use crate::properties::Property;
use crate::scenario::{Fault, Provers, Rollups, Work};

/// One batch with a critical path of 42 s and a window of 100 s, on 256 perfect provers.
fn one_batch() -> Scenario {
    let rollups = Rollups {
        count: 1,
        every: 1_000.0,
        burst: 1,
        window: 100.0,
        weight: 1.0,
        ..Rollups::default()
    };
    Scenario {
        duration: 100.0,
        work: Work { leaf: 10.0, merge: 4.0, ..Work::default() },
        rollups: vec![rollups],
        provers: vec![Provers { count: 256, speed: [1.0, 1.0], slots: 1, ..Provers::default() }],
        ..Scenario::default()
    }
}

fn changed(change: impl FnOnce(&mut Scenario)) -> Outcome {
    let mut scenario = one_batch();
    change(&mut scenario);
    play(&scenario)
}

#[track_caller]
fn assert_takes(outcome: Outcome, seconds: Seconds) {
    assert!((outcome.window_used * 100.0 - seconds).abs() < 1e-6, "{outcome:?}");
}

#[test]
fn an_idle_fleet_takes_the_critical_path_and_no_extra_work() {
    let outcome = play(&one_batch());
    assert_takes(outcome, 42.0);
    assert!(outcome.extra_work.abs() < 1e-9);
}

#[test]
fn the_submission_and_each_level_cost_five_round_trips() {
    assert_takes(changed(|it| it.network.rtt = 0.1), 42.0 + 10.0 * 0.5);
}

#[test]
fn a_batch_that_needs_over_four_fifths_of_its_window_is_infeasible() {
    assert!(changed(|it| it.rollups[0].window = 53.0).is_feasible());
    assert!(!changed(|it| it.rollups[0].window = 52.0).is_feasible());
}

#[test]
fn the_machines_of_one_prover_all_work() {
    let farm = changed(|it| (it.provers[0].count, it.provers[0].machines) = (1, Some(256)));
    assert_takes(farm, 42.0);
    // 3,580 s of work cannot fit in 32 slots and 80 s.
    assert!(!changed(|it| it.provers[0].count = 32).is_feasible());
}

#[test]
fn provers_work_only_between_joining_and_leaving() {
    assert_takes(changed(|it| it.provers[0].join = Some(20.0)), 62.0);
    assert!(changed(|it| it.provers[0].leave = Some(30.0)).window_used.is_infinite());
}

#[test]
fn a_proof_waits_for_the_end_of_an_outage() {
    let fault = |target, share| Fault { at: 5.0, duration: 25.0, kind: "", target, share };
    // The leaves are taken at 32.5 s, after an election.
    assert_takes(changed(|it| it.faults = vec![fault(Some("all"), None)]), 32.5 + 32.0);
    // Silent leases are raced, so the first provers to return repeat the others' leaves.
    assert_takes(changed(|it| it.faults = vec![fault(None, Some(1.0))]), 30.0 + 10.0 + 32.0);
}

#[test]
fn checks_queue_for_the_coordinators_cores() {
    // 511 checks of 2 s take eight cores 128 s.
    assert!(changed(|it| it.work.check = Some(2.0)).window_used > 1.27);
}

#[test]
fn a_dragged_lease_is_raced_only_once_it_is_late_and_later_without_hurry() {
    let dragged = |hurry| {
        changed(|it| {
            (it.provers[0].drag, it.rollups[0].hurry) = (0.05, Some(hurry));
            it.rollups[0].window = 1_000.0;
        })
    };
    let (hurried, thrifty) = (dragged(true), dragged(false));
    assert!(hurried.window_used * 1_000.0 > 42.0 + 10.0, "{hurried:?}");
    assert!(hurried.window_used < thrifty.window_used && thrifty.is_feasible());
}

#[test]
fn speeds_are_learnt_so_slow_machines_cost_time_and_work() {
    let outcome = changed(|it| {
        it.provers.push(Provers { speed: [0.01, 0.01], ..it.provers[0].clone() });
    });
    assert!(outcome.is_feasible() && outcome.window_used > 0.5, "{outcome:?}");
    assert!(outcome.extra_work > 0.1, "{outcome:?}");
}

#[test]
fn the_longest_leaf_sets_the_time_of_an_uneven_batch() {
    let outcome = changed(|it| it.work.leaf_spread = Some(0.5));
    assert!(outcome.window_used > 0.52 && outcome.extra_work.abs() < 1e-9, "{outcome:?}");
}

#[test]
fn rescaling_work_and_speeds_changes_nothing() {
    let mut scenario = one_batch();
    (scenario.work.spread, scenario.provers[0].drag) = (0.1, 0.03);
    assert_takes(play(&Property::Scale.variant(&scenario)), 100.0 * play(&scenario).window_used);
}

#[test]
fn only_the_new_keys_option_draws_the_new_keys() {
    let files =
        |new_keys| (0..14).map(|seed| draw::scenario(seed, new_keys, false).file()).collect();
    let (base, new): (String, String) = (files(false), files(true));
    for key in ["leaf_spread", "hurry", "machines"] {
        assert!(!base.contains(key) && new.contains(key), "{key}");
    }
}
