//! The scenario key `leaves`.

use super::*;

/// Six batches of these `leaves`, on a fleet with a slot for every leaf, and `more` groups of provers.
fn with_leaves(leaves: &str, more: &str) -> Scenario {
    let base = BASE.replace("transactions = 1", &format!("transactions = 1, leaves = {leaves}"));
    Scenario::parse(&format!("{base}slots = 6\n{more}"), Overrides::default()).unwrap()
}

#[test]
fn each_batch_draws_its_leaves_and_has_one_merge_fewer() {
    let scenario = with_leaves("[1, 40]", "");
    let rollup = &Cast::draw(&scenario).rollups[0];
    let jobs =
        Vec::from_iter((0..6).map(|it| rollup.tree(coppice_proof::Sequence(it)).jobs() as u64));
    assert!(jobs.iter().any(|&count| count != jobs[0]), "{jobs:?}");
    assert_eq!(finishes(&scenario).provers["fleet"].jobs_won, jobs.iter().sum::<u64>());
}

#[test]
fn the_critical_path_of_five_leaves_has_three_merges() {
    let report = finishes(&with_leaves("5", ""));
    let path = report.service.seal_to_final_s.p99 / report.stretch_p99;
    assert!((path - 5.0).abs() < 0.01, "{report}");
}

#[test]
fn misbehaviour_reaches_the_root_of_a_tree_of_ten_levels() {
    let forgers = "[[provers]]\nname = 'forger'\ncount = 200\nslots = 6\nspeed = [2, 2]\nstake = 10\nforge = 0.5\nmin_level = 10";
    let report = finishes(&with_leaves("513", forgers));
    assert!(report.provers["forger"].slashed > Amount::ZERO, "{report}");
    assert_eq!(report.provers.values().map(|group| group.jobs_won).sum::<u64>(), 6 * 1_025);
}
