//! Attacks on a fleet of servers, which lease spans.

use super::*;

/// The attacker's profit over so many `seeds`, by honest work and by the attack. Nobody may be late.
fn profits_among_servers(attack: Attack, seeds: u64) -> [f64; 2] {
    let play = |seed| {
        let scenario = Scenario { seed, ..for_minutes(10, "servers") };
        let Comparison { honest, hostile, .. } = hurts_no_bystander(attack, &scenario);
        assert_honest_provers_do_well(&scenario, &hostile);
        [honest, hostile].map(|run| run.attacker.profit() as f64)
    };
    let runs: Vec<_> = (1..=seeds).into_par_iter().map(play).collect();
    [0, 1].map(|run| runs.iter().map(|it| it[run]).sum::<f64>())
}

#[track_caller]
fn does_not_pay_among_servers(attack: Attack) {
    let [fair, foul] = profits_among_servers(attack, 3);
    assert!(foul < fair * (1.0 + LUCK), "it pays: {attack} made {foul}, and honest work {fair}");
}

macro_rules! do_not_pay_among_servers {
    ($($test:ident: $attack:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            does_not_pay_among_servers(Attack::$attack);
        }
    )*};
}

do_not_pay_among_servers! {
    inflating_slots_does_not_pay: InflatedSlots,
    posing_as_servers_does_not_pay: PosingAsServers,
    hoarding_spans_does_not_pay: HoardingSpans,
    withholding_a_subtree_does_not_pay: WithheldSubtree,
    withholding_a_crown_does_not_pay: WithheldCrown,
    taking_only_subtrees_does_not_pay: OnlySubtrees,
    taking_only_single_jobs_does_not_pay: OnlySingles,
    cherry_picking_does_not_pay: CherryPicking,
    sleeping_does_not_pay: Sleepers,
    farming_trials_does_not_pay: TrialFarming,
}

// Known issue: it earns 4 to 6% more than honest work. Three seeds are too few to show that.
#[test]
#[should_panic(expected = "it pays")]
fn posing_as_small_provers_does_not_pay() {
    let [fair, foul] = profits_among_servers(Attack::PosingAsSmall, 12);
    assert!(foul < fair * 1.08, "it has got worse: {foul} against {fair}");
    assert!(foul < fair * (1.0 + LUCK), "it pays: {foul} against {fair}");
}
