//! The shipped scenarios meet their `[expect]`.

use coppice_market::{BatchChange, Rules};
use rayon::prelude::*;

use super::*;
use crate::scenario::tests::shipped;

macro_rules! meets_its_expectations {
    ($($test:ident),*) => {$(
        #[test]
        fn $test() {
            let report = simulate(&shipped(&stringify!($test).replace('_', "-")), &Rules::default());
            assert!(report.passed(), "{report}");
        }
    )*};
}

meets_its_expectations!(calm, stragglers, heavy, sabotage, storm, bare_majority, overload);
meets_its_expectations!(shared_hour, fast_fleet, few_gpus, long_jobs, heavy_tails);
meets_its_expectations!(uneven_leaves, thrift, one_block, real_time, turncoats, servers);

#[test]
fn restarted_processes_need_no_dead_member() {
    let report = simulate(&shipped("drills/restarts"), &Rules::default());
    assert!(report.passed() && report.faults.iter().all(|it| it.longest_gap_s < 10.0), "{report}");
}

/// The target, if no blob waited between workers. `pushes.rs` has it with its waits.
fn target_without_waits() -> Scenario {
    Scenario { pushes: None, ..shipped("half-the-cost") }
}

/// The region is lost after 72 s, just as a block of each stream is sealed. Those alone may be late.
#[test]
fn the_target_keeps_its_spans_and_its_blocks_in_time_while_a_region_is_lost() {
    let mut scenario = Scenario { duration: Duration::from_secs(180), ..target_without_waits() };
    for fault in &mut scenario.faults {
        (fault.at, fault.duration) = (Duration::from_secs(72), Duration::from_secs(120));
    }
    let report = simulate(&scenario, &Rules::default());
    assert!(report.violations.is_empty() && report.service.refused == 0, "{report}");
    assert!(report.rollups.values().all(|it| it.late <= 1), "{report}");
    assert!(report.costs.bytes_per_leaf <= Some(5_500_000), "{report}");
}

#[test]
fn poison_costs_no_stake_and_no_other_batch_its_deadline() {
    let report = simulate(&shipped("poison"), &Rules::default());
    let (service, slashed) = (report.service, report.provers["fleet"].slashed);
    assert!(report.passed() && service.abandoned > 0 && slashed.0 == 0, "{report}");
    assert_eq!(service.accepted, service.finalized + service.abandoned);
}

#[test]
fn a_flooding_rollup_makes_only_itself_late() {
    (1..=10).into_par_iter().for_each(only_the_flood_is_late);
}

fn only_the_flood_is_late(seed: u64) {
    let run = conditions(&Scenario { seed, ..shipped("overload") }, &Rules::default());
    let mut late_though_sealed_early = Vec::new();
    play(&run, |observations| {
        for Observation { fact, .. } in observations {
            if let Fact::Event { event, .. } = fact
                && event.change == BatchChange::Late
                && run.timeline.moment(event.batch.sealed_at) < Duration::from_secs(8 * 60)
            {
                late_though_sealed_early.push(event.batch.admission.batch.rollup.to_string());
            }
        }
    });
    late_though_sealed_early.dedup();
    assert_eq!(late_though_sealed_early, ["flood"]);
}

#[test]
fn batches_are_final_close_to_their_quoted_time() {
    let cases =
        [("stragglers", &["kestrel", "mossgate", "tern"][..]), ("shared-hour", &["kestrel"])];
    let runs = Vec::from_iter((1..=10).flat_map(|seed| cases.map(|case| (seed, case))));
    runs.into_par_iter().for_each(|(seed, (scenario, rollups))| {
        let report = simulate(&Scenario { seed, ..shipped(scenario) }, &Rules::default());
        for &name in rollups {
            let (quotes, accepted) = (report.rollups[name].quotes, report.rollups[name].accepted);
            let is_close = quotes.kept >= 0.95 && (0.8..=1.2).contains(&quotes.quoted_over_true);
            // The first batch may be sealed before any prover has joined.
            let is_complete = quotes.batches + 1 >= accepted;
            assert!(is_close && is_complete, "{name} in {scenario}, seed {seed}: {quotes:?}");
        }
    });
}

/// Lines are too thin for the largest rollup, and a third of the provers go. If rows may break, a batch stores 65 proofs.
#[test]
fn a_backlog_does_not_break_the_target_s_spans_up() {
    let mut scenario = Scenario { duration: Duration::from_secs(150), ..target_without_waits() };
    (scenario.network.mbit, scenario.network.tcp) =
        (Some(1_500), Some(crate::scenario::Tcp::Tuned));
    scenario.rollups.retain(|it| it.start < Duration::from_secs(150));
    for fault in &mut scenario.faults {
        (fault.at, fault.duration) = (Duration::from_secs(40), Duration::from_secs(100));
    }
    let report = simulate(&scenario, &Rules::default());
    assert_eq!(report.violations, []);
    assert!(report.costs.proofs_stored < 50.0, "{report}");
}
