//! Offers follow the workers' capacity.

use super::*;
use crate::scenario::{Role, Target};

/// The CPU time of one copy of a proof: its check, and its upload.
const COPY_SECONDS: f64 = 0.502;

/// Three rollups seal `load` times what the built-in workers of so many `nodes` can check.
/// Returns the report, and the share of that capacity which went into jobs that were won.
fn play(load: f64, leaf_seconds: u32, nodes: u32) -> (Report, f64) {
    let capacity = f64::from(nodes) * 7.0 / (3.0 * COPY_SECONDS);
    let (every, duration) = (3.0 * 511.0 / (capacity * load), 200 + 4 * leaf_seconds);
    let (merge_ms, provers) = (400 * leaf_seconds, 60 + 10 * leaf_seconds);
    let fault = "[[faults]]\nat = '30s'\nduration = '40m'\nkind = 'kill'\ntarget = 'follower'";
    let fault = if nodes < 5 { fault } else { "" };
    let text = format!(
        "duration = '{duration}s'
        work = {{ leaf = '{leaf_seconds}s', merge = '{merge_ms}ms', spread = 0.1, check = '500ms', proof_bytes = 250000 }}
        [[rollups]]
        name = 'rollup'
        count = 3
        stagger = true
        every = '{every:.0}s'
        transactions = 1000
        window = '2h'
        backlog_limit = 100
        [[provers]]
        name = 'fleet'
        count = {provers}
        slots = 8
        stake = 100
        {fault}"
    );
    let report =
        simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default());
    assert!(report.violations.is_empty() && report.service.accepted == report.service.finalized);
    assert_eq!(report.provers["fleet"].slashed, Amount::ZERO);
    let last_final = report.course.batches.iter().map(|it| it.sealed + it.taken).max().unwrap();
    let busy = last_final.as_secs_f64() - f64::from(leaf_seconds + 8 * merge_ms / 1_000);
    let goodput = report.service.finalized as f64 * 511.0 / busy;
    (report, goodput / capacity)
}

#[test]
fn overloaded_threefold_the_checkers_stay_busy_with_proofs_that_win() {
    std::thread::scope(|threads| {
        for (leaf_seconds, nodes) in [(10, 5), (10, 4), (90, 5)] {
            threads.spawn(move || {
                let (report, goodput) = play(3.0, leaf_seconds, nodes);
                assert!(goodput > 0.88 && report.extra_work < 0.08, "{goodput}: {report}");
            });
        }
    });
}

#[test]
fn a_leaf_waits_for_its_witness() {
    let mut scenario = scenario("");
    let plain = finishes(&scenario).service.seal_to_final_s.p50;
    // The three copies of a batch's 256 witnesses take 6 s on the operator's link.
    scenario.work.witness_bytes = 2_000_000;
    let delay = finishes(&scenario).service.seal_to_final_s.p50 - plain;
    assert!((3.0..8.0).contains(&delay), "{delay}");
}

#[test]
fn a_lost_worker_costs_no_stake_and_no_deadline() {
    let mut scenario =
        scenario("[[faults]]\nat = '11s'\nduration = '20s'\nkind = 'wipe'\ntarget = 'worker'");
    (scenario.workers, scenario.work.check) = (1, Duration::from_millis(100));
    scenario.work.witness_bytes = 1_000_000;
    scenario.faults[0].target = Some(Target::Role(Role::Worker));
    let report = finishes(&scenario);
    assert_eq!((report.service.late, report.provers["fleet"].slashed), (0, Amount::ZERO));
}
