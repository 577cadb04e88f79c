//! Stalls in a network's first batch, when no machine has been measured.

use super::*;

const LEAF_SECONDS: f64 = 100.0;

/// How many leaves' times are lost if the `stallers` never deliver. The `honest` have room for every leaf.
fn cost_of_stalls(leaves: u16, honest: &str, stallers: &str) -> f64 {
    let [calm, stalled] = [0, 1].map(|drag| {
        let text = format!(
            "duration = '1m'
             work = {{ leaf = '{LEAF_SECONDS}s', merge = '33s' }}
             network = {{ rtt = '30ms', jitter = '10ms' }}
             provers = [
               {{ name = 'honest', count = {leaves}, stake = 100, {honest} }},
               {{ name = 'staller', stake = 100, drag = {drag}, {stallers} }},
             ]
             [[rollups]]
             name = 'tern'
             start = '10s'
             every = '1h'
             transactions = 1
             leaves = {leaves}
             window = '10h'
             backlog_limit = 1"
        );
        let report =
            simulate(&Scenario::parse(&text, Overrides::default()).unwrap(), &Rules::default());
        assert_eq!((report.service.finalized, report.violations), (1, vec![]));
        report.service.seal_to_final_s.max
    });
    (stalled - calm) / LEAF_SECONDS
}

#[test]
fn a_stall_among_sound_leaves_costs_at_most_one_and_a_half_job_times() {
    let cost = cost_of_stalls(8, "slots = 1", "count = 2, max_level = 0");
    assert!((0.5..=1.5).contains(&cost), "{cost}");
}

/// No proof comes, so there is nothing to compare the stalled leases with.
#[test]
fn so_does_a_staller_that_holds_every_leaf() {
    for (leaves, stallers) in
        [(2, "slots = 2"), (4, "count = 2, slots = 2"), (8, "machines = 8"), (64, "slots = 64")]
    {
        let cost = cost_of_stalls(leaves, "join = '15s'", stallers);
        assert!((0.5..=1.5).contains(&cost), "{cost} with {stallers}");
    }
}

// Known issue: before any proof, many provers that all stall look like a fleet that is slower than declared.
#[test]
#[should_panic(expected = "the stalls cost")]
fn so_do_many_stallers_that_hold_every_leaf() {
    let cost = cost_of_stalls(8, "join = '15s'", "count = 8");
    assert!(cost <= 1.5, "the stalls cost {cost} job times");
}
