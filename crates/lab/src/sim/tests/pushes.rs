//! The waits between workers, and the collapse that they bring on `half-the-cost.toml`.

use std::sync::LazyLock;

use super::*;
use crate::scenario::tests::shipped;

/// Blocks of 64 witnesses, with the target's waits. The loose rollup seals only if it is given a `count`.
fn blocks() -> Scenario {
    let text = "
        duration = '1m'
        workers = 3
        work = { leaf = '3s', merge = '300ms', proof_bytes = 750000, witness_bytes = 1000000 }
        network = { rtt = '150ms' }
        rollups = [
            { name = 'block', start = '15s', every = '12s', leaves = 64, window = '10s', transactions = 64, backlog_limit = 6 },
            { name = 'loose', count = 0, stagger = true, every = '2s', leaves = 1, window = '5m', transactions = 1, backlog_limit = 60 },
        ]
        provers = [{ name = 'fleet', count = 80, slots = 16, stake = 600 }]";
    let scenario = Scenario::parse(text, Overrides::default()).unwrap();
    Scenario { pushes: shipped("half-the-cost").pushes, ..scenario }
}

fn report_of(scenario: &Scenario) -> Report {
    let report = simulate(scenario, &Rules::default());
    assert_eq!(report.violations, []);
    report
}

/// How many seconds the waits add to the median block.
fn cost(change: impl Fn(&mut Scenario)) -> f64 {
    let mut scenario = blocks();
    change(&mut scenario);
    let median = |it: &Scenario| report_of(it).rollups["block"].seal_to_final_s.p50;
    median(&scenario) - median(&Scenario { pushes: None, ..scenario.clone() })
}

#[test]
fn a_block_waits_for_its_own_witnesses_on_fewer_connections_for_longer() {
    let with = |workers| cost(|it| it.workers = workers);
    let (few, many) = (with(2), with(8));
    assert!(few > many + 1.0, "{few} s, {many} s");
}

/// They keep the workers busy, but are never ahead of it on a connection.
#[test]
fn loose_proofs_hold_a_block_up_and_only_a_little_more_once_two_sites_are_lost() {
    let alone = cost(|_| {});
    let beside = cost(|it| it.rollups[1].count = 150);
    let in_an_outage = cost(|it| {
        it.rollups[1].count = 150;
        it.faults =
            scenario("[[faults]]\nat = '1s'\nduration = '2m'\nkind = 'kill'\ntarget = [3, 4]")
                .faults;
    });
    assert!(
        beside > alone + 0.1 && (beside + 0.1..beside + 0.5).contains(&in_an_outage),
        "{alone}, {beside}, {in_an_outage}"
    );
}

#[test]
fn short_blobs_wait_for_nothing() {
    let cost = cost(|it| {
        (it.work.proof_bytes, it.work.witness_bytes, it.rollups[0].leaves) = (0, 100, None);
        it.rollups[0].depth = coppice_proof::Depth::new(2);
    });
    assert!(cost.abs() < 1e-9, "{cost} s");
}

#[test]
fn a_lone_coordinator_pushes_nothing() {
    let cost = cost(|it| {
        it.coordinators = 1;
        it.pushes.as_mut().unwrap().per_fetched_megabyte = Duration::ZERO;
    });
    assert!(cost.abs() < 1e-9, "{cost} s");
}

/// The target for so many `seconds`, which end before its surge and its faults.
fn target(seconds: u64) -> Scenario {
    Scenario { duration: Duration::from_secs(seconds), ..shipped("half-the-cost") }
}

/// The region is lost after 40 s, for the four minutes that it was on separate machines.
static OUTAGE: LazyLock<Report> = LazyLock::new(|| {
    let mut scenario = target(280);
    for fault in &mut scenario.faults {
        (fault.at, fault.duration) = (Duration::from_secs(40), Duration::from_secs(240));
    }
    report_of(&scenario)
});

/// The most blocks of any stream that a reader did not see final inside their window.
fn late_blocks(report: &Report) -> u64 {
    let streams = (0..3).map(|stream| &report.rollups[&format!("l1-{stream}")]);
    streams.map(|it| ((1.0 - it.on_time) * it.accepted as f64).round() as u64).fold(0, u64::max)
}

// Known issue: a block's witnesses wait between workers, beside the other rollups' bytes.
#[test]
#[should_panic(expected = "blocks are late")]
fn the_target_s_blocks_are_in_time_in_calm() {
    let report = report_of(&Scenario { faults: Vec::new(), ..target(150) });
    assert_eq!(late_blocks(&report), 0, "blocks are late: {report}");
}

// Known issue: a block's witnesses wait the longer the busier the workers are, and an outage leaves fewer.
#[test]
#[should_panic(expected = "blocks are late")]
fn the_target_s_blocks_are_in_time_while_a_region_is_lost() {
    // The block that is under way when the region goes may be late.
    assert!(late_blocks(&OUTAGE) <= 1, "blocks are late: {}", *OUTAGE);
}

#[test]
fn the_target_s_largest_rollup_is_in_time_while_a_region_is_lost() {
    assert!(OUTAGE.rollups["giant"].on_time >= 0.99, "the backlog grows: {}", *OUTAGE);
}
