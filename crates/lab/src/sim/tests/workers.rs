//! Workers add capacity for checks, and witnesses take time to move.

use super::*;

const LOSE_A_WORKER: &str =
    "[[faults]]\nat = '0s'\nduration = '10m'\nkind = 'kill'\ntarget = 'worker'";

/// A load of 51 checks a second, where one worker does 16.
fn heavy_checks(coordinators: usize, workers: u32, more: &str) -> Scenario {
    let text = format!("coordinators = {coordinators}\nworkers = {workers}\n{BASE}{more}");
    let mut scenario = Scenario::parse(&text, Overrides::default()).unwrap();
    scenario.work.check = Duration::from_millis(500);
    scenario
}

#[test]
fn more_workers_check_more_proofs() {
    let stretch = |workers| finishes(&heavy_checks(5, workers, "")).stretch_p99;
    let [built_in, one, two, four] = [0, 1, 2, 4].map(stretch);
    assert_eq!(built_in, one, "the built-in worker checks only while no other is up");
    assert!(one > 2.0 * two && two > 2.0 * four, "{one}, {two}, {four}");
}

#[test]
fn a_lost_worker_slows_the_network_only_if_a_majority_needs_its_coordinator() {
    let stretch = |nodes, workers, more| finishes(&heavy_checks(nodes, workers, more)).stretch_p99;
    assert!(stretch(5, 2, LOSE_A_WORKER) < 1.1 * stretch(5, 2, ""));
    assert!(stretch(1, 2, LOSE_A_WORKER) > 0.9 * stretch(1, 1, ""));
}

#[test]
fn a_batch_waits_for_its_witnesses_and_workers_shorten_the_wait() {
    let mut scenario = scenario("");
    scenario.provers[0].count = 600;
    let without = finishes(&scenario).stretch_p99;
    // 2 GB take 4.1 s to reach two built-in workers, beside a critical path of 10 s.
    scenario.work.witness_bytes = 8_000_000;
    let with = finishes(&scenario).stretch_p99;
    assert!((0.3..0.6).contains(&(with - without)), "{without}, {with}");
    scenario.workers = 4;
    assert!(finishes(&scenario).stretch_p99 < with - 0.15);
}

#[test]
fn what_cannot_be_played_is_refused_by_its_key() {
    let mut scenario = heavy_checks(5, 1, LOSE_A_WORKER);
    scenario.require_real_sizes().unwrap();
    scenario.faults[0].kind = crate::scenario::FaultKind::Isolate;
    assert!(scenario.validate().unwrap_err().to_string().contains("only for `kill`"));
    scenario.workers = 0;
    assert!(scenario.validate().unwrap_err().to_string().contains("if `workers` is set"));
    scenario.work.witness_bytes = coppice_proof::MAX_WITNESS_BYTES + 1;
    assert!(scenario.validate().unwrap_err().to_string().contains("`work.witness_bytes`"));
}
