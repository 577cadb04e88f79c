//! The scenarios of `scenarios/late/`. Each has an honest majority and capacity to spare, and each
//! once had batches that were late or abandoned.

use rayon::prelude::*;

use super::*;
use crate::scenario::tests::shipped;

macro_rules! are_on_time {
    ($($test:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            is_on_time(&late(stringify!($test)));
        }
    )*};
}

fn late(test: &str) -> Scenario {
    shipped(&format!("late/{}", test.replace('_', "-")))
}

#[track_caller]
fn is_on_time(scenario: &Scenario) {
    let report = simulate(scenario, &Rules::default());
    assert!(report.passed(), "it missed its expectations: {report}");
}

are_on_time! {
    fast_gang_drags_in_a_short_window,
    gang_sandbags_and_drags,
    gang_sandbags_for_ever,
    gang_sandbags_leaves,
    gang_sandbags_merges,
    gang_stalls_after_a_fast_start,
    gpus_and_cpus_leaf_too_slow,
    gpus_and_cpus_one_owner,
    gpus_and_cpus_outages,
    rich_gang_cries_failing,
    short_window_beside_long_jobs,
    short_window_just_started,
    standby_in_a_small_fleet,
}

/// On these seeds, a batch arrives while every fast machine is distrusted.
#[test]
fn jobs_on_slow_machines_are_rescued_when_the_fast_ones_are_back() {
    for seed in [2, 7] {
        is_on_time(&Scenario { seed, ..late("gpus_and_cpus_outages") });
    }
}

/// On this seed, two of the four fast machines fail one leaf.
#[test]
fn a_job_at_risk_goes_back_to_a_fast_machine_that_has_failed_it() {
    is_on_time(&Scenario { seed: 1, ..late("gpus_and_cpus_one_owner") });
}

macro_rules! are_on_time_on_many_seeds {
    ($($test:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            let scenario = late(stringify!($test));
            let seeds = [scenario.seed].into_par_iter().chain(1..=20);
            seeds.for_each(|seed| is_on_time(&Scenario { seed, ..scenario.clone() }));
        }
    )*};
}

are_on_time_on_many_seeds! {
    gpus_and_cpus_four_rollups,
    gpus_and_cpus_long_leaves,
    gpus_and_cpus_thrifty,
    gpus_and_cpus_uneven_leaves,
}
