//! What spans take and cost.

use super::*;
use crate::report::Costs;

/// One batch of eight leaves at a time, on one server, with no spread.
fn on_a_server(more: &str) -> Report {
    let mut scenario = scenario(&format!("slots = 8\n{more}"));
    (scenario.provers[0].count, scenario.work.spread) = (1, 0.0);
    (scenario.work.proof_bytes, scenario.work.witness_bytes) = (100_000, 1_000_000);
    scenario.rollups[0].depth = coppice_proof::Depth::new(3);
    finishes(&scenario)
}

#[test]
fn a_server_stores_few_proofs_where_single_jobs_store_all() {
    let (spans, singles) = (on_a_server(""), on_a_server("lacks = ['spans']"));
    // The first batch goes in smaller pieces, since the server is not yet measured.
    assert!(spans.costs.proofs_stored < 3.0 && singles.costs.proofs_stored == 15.0, "{spans}");
    assert_eq!(spans.provers["fleet"], singles.provers["fleet"]);
    // A leaf of 2 s, and three merges of 1 s, on all eight slots.
    assert_eq!(spans.service.critical_path_s.unwrap().proving, 5.0);
    assert!((40.0..44.0).contains(&spans.costs.slot_seconds), "{spans}");
    // A witness goes up, to two more members and down, and two gateways in five pull it. A root goes to everyone.
    for Costs { proofs_stored, bytes_per_leaf, .. } in [spans.costs, singles.costs] {
        let proofs = (proofs_stored - 1.0) * 440_000.0 + 600_000.0;
        assert_eq!(bytes_per_leaf, Some(4_400_000 + (proofs / 8.0) as u64));
    }
}

#[test]
fn a_job_that_hangs_inside_a_span_costs_time_and_no_bond() {
    let (sound, hanging) = (on_a_server(""), on_a_server("stall_inner = 0.05"));
    assert_eq!(
        (hanging.costs.proofs_stored, hanging.provers["fleet"].slashed),
        (sound.costs.proofs_stored, Amount::ZERO)
    );
    let delay = hanging.service.seal_to_final_s.max - sound.service.seal_to_final_s.max;
    assert!((2.0..12.0).contains(&delay), "{hanging}");
}

/// Its operator's line carries half of its witnesses, so they trickle in long after their deadlines.
#[test]
fn a_late_batch_whose_witnesses_trickle_in_keeps_its_spans() {
    let mut scenario = scenario("slots = 8");
    (scenario.provers[0].count, scenario.provers[0].stake) = (20, 100.0);
    (scenario.work.witness_bytes, scenario.network.mbit) = (1_000_000, Some(100));
    scenario.rollups[0].window = Duration::from_secs(30);
    (scenario.work.merge, scenario.network.rtt) =
        (Duration::from_millis(300), Duration::from_millis(150));
    let report = finishes(&scenario);
    assert!(report.service.late >= 4, "{report}");
    assert!(report.costs.proofs_stored < 511.0 / 8.0, "{report}");
}
