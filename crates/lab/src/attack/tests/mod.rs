//! The conclusions of `docs/economics.md`, on shorter runs.

mod notices;
mod servers;

use std::time::Duration;

use coppice_market::Amount;

use super::*;
use crate::scenario::tests::shipped;

const FIVE_MINUTES: f64 = 300.0;
/// Honest profit differs by about this much from one seed to another.
const LUCK: f64 = 0.03;

fn on_stragglers(attack: Attack) -> Comparison {
    on_seed(shipped("stragglers").seed, attack)
}

fn on_every_seed(check: impl Fn(u64) + Send + Sync) {
    (1..=12).into_par_iter().for_each(check);
}

fn on_seed(seed: u64, attack: Attack) -> Comparison {
    let scenario = Scenario { seed, ..for_minutes(10, "stragglers") };
    let comparison = attack.compare(&scenario, &Rules::default());
    assert_eq!(comparison.hostile.report.violations, []);
    assert_eq!(comparison.hostile.late, 0);
    assert_honest_provers_do_well(&scenario, &comparison.hostile);
    comparison
}

/// Every group that at worst stalls now and then is in profit, and newcomers are soon paid.
#[track_caller]
fn assert_honest_provers_do_well(scenario: &Scenario, outcome: &Outcome) {
    let groups = scenario.provers.iter();
    let honest = groups.filter(|it| it.forge + it.sandbag == 0.0 && it.stall + it.drag < 0.05);
    for name in honest.map(|group| group.name.as_str()).chain([arena::NEWCOMERS]) {
        assert!(outcome.groups[name].profit() > 0, "{name}: {:?}", outcome.groups[name]);
    }
    let wait = outcome.newcomer_wait_s;
    assert!(wait.is_some_and(|wait| wait < FIVE_MINUTES), "a newcomer waited {wait:?}");
}

/// Plays an attack by provers, which must not pay, nor slow the mean batch by more than a tenth of
/// the 48 s that it takes with no attacker.
#[track_caller]
fn does_not_pay(attack: Attack) -> Outcome {
    let hostile = gains_nothing(attack);
    assert!(hostile.mean_s < 53.0, "batches took {} s", hostile.mean_s);
    hostile
}

#[track_caller]
fn gains_nothing(attack: Attack) -> Outcome {
    let Comparison { honest, hostile, .. } = on_stragglers(attack);
    let (fair, foul) = (honest.attacker.profit() as f64, hostile.attacker.profit() as f64);
    assert!(foul < fair * (1.0 + LUCK), "{attack} made {foul}, and honest work {fair}");
    assert!(hostile.report.extra_work < 0.065, "{}", hostile.report);
    hostile
}

/// A batch whose leaves two hoarders take in turn loses about 20 s, and no more.
#[test]
fn hoarding_does_not_pay() {
    does_not_pay(Attack::Hoarding);
    let play = |seed| {
        let Comparison { hostile, .. } = on_seed(seed, Attack::Hoarding);
        assert!(hostile.attacker.profit() < 0, "seed {seed}: {:?}", hostile.attacker);
        let Outcome { mean_s, max_s, .. } = hostile;
        assert!(mean_s < 53.0 && max_s < 100.0, "seed {seed}: {mean_s} s, and {max_s} s at worst");
        mean_s
    };
    let runs: Vec<f64> = (1..=12).into_par_iter().map(play).collect();
    assert!(runs.iter().sum::<f64>() / 12.0 < 50.7, "batches took {runs:?} s");
}

#[test]
fn withholding_a_root_and_making_good_saves_the_bond_and_does_not_pay() {
    let Comparison { honest, hostile, .. } = on_stragglers(Attack::WithheldRoot);
    assert_eq!(hostile.attacker.slashed, honest.attacker.slashed);
    assert!(
        hostile.attacker.profit() < honest.attacker.profit() * 9 / 10,
        "{:?}",
        hostile.attacker
    );
    assert!(hostile.mean_s < 53.0, "batches took {} s", hostile.mean_s);
}

macro_rules! do_not_pay {
    ($($test:ident: $attack:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            does_not_pay(Attack::$attack);
        }
    )*};
}

do_not_pay! {
    throwaways_that_claim_do_not_pay_or_shut_newcomers_out: ThrowawaysClaiming,
    throwaways_that_decline_do_not_pay_or_shut_newcomers_out: ThrowawaysDeclining,
    declining_does_not_pay: Declining,
    declining_under_new_machine_names_does_not_pay: RenamingDecliners,
    sleepers_with_a_stock_of_machine_names_do_not_pay: StockOfNames,
    stalling_under_new_machine_names_does_not_pay: RenamingStallers,
    a_flood_of_machine_names_does_not_pay_or_shut_newcomers_out: NameFlood,
    farming_trials_does_not_pay: TrialFarming,
    free_riding_on_every_race_does_not_pay: FreeRiding,
    free_riding_on_lost_races_does_not_pay: CarefulFreeRiding,
    cherry_picking_does_not_pay: CherryPicking,
    sleeping_does_not_pay: Sleepers,
    laundering_does_not_pay: Laundering,
    fake_progress_does_not_pay: FakeProgress,
    holding_every_copy_does_not_pay: EveryCopy,
    rescuing_oneself_does_not_pay: SelfRescue,
    false_alarms_do_not_pay: FalseAlarms,
    slow_claims_do_not_pay: SlowClaims,
    slow_proofs_do_not_pay: SlowProofs,
    loafing_does_not_pay: Loafing,
}

// Known issue: it gains 3 to 6%, give or take 4%. One seed's gain varies by a quarter of the profit, so
// only a loss that is clear of the mean's error shows that it does not pay.
#[test]
#[should_panic(expected = "it may pay")]
fn farming_trials_does_not_pay_in_short_windows() {
    let gain = |seed| {
        let scenario = Scenario { seed, ..shipped("real-time") };
        let runs = Attack::TrialFarming.compare(&scenario, &Rules::default());
        (runs.hostile.attacker.profit() - runs.honest.attacker.profit()) as f64
    };
    let gains: Vec<f64> = (1..=32).into_par_iter().map(gain).collect();
    let count = gains.len() as f64;
    let mean = gains.iter().sum::<f64>() / count;
    let variance = gains.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (count - 1.0);
    let error = (variance / count).sqrt();
    assert!(mean <= 3.0 * error, "it has got worse: {mean}, with an error of {error}");
    assert!(mean <= -2.0 * error, "it may pay: {mean}, with an error of {error}");
}

#[test]
fn loafing_does_not_pay_even_with_no_races_to_run() {
    let scenario = Scenario { duration: Duration::from_mins(15), ..shipped("calm") };
    let Comparison { honest, hostile, .. } = Attack::Loafing.compare(&scenario, &Rules::default());
    assert!((hostile.attacker.profit() as f64) < honest.attacker.profit() as f64 * (1.0 + LUCK));
}

/// False reports must get no sound batch abandoned, and buy no more money or delay than declining.
#[track_caller]
fn does_no_better_than_declining(reporting: Attack, declining: Attack) {
    let (reports, lapses) = rayon::join(|| does_not_pay(reporting), || does_not_pay(declining));
    assert_eq!(reports.report.service.abandoned, 0);
    let [gain, yardstick] = [&reports, &lapses].map(|run| run.attacker.profit() as f64);
    assert!(gain <= yardstick + LUCK * yardstick.abs(), "{gain} against {yardstick}");
    assert!(reports.mean_s < lapses.mean_s * (1.0 + LUCK), "{} s", reports.mean_s);
}

#[test]
fn false_reports_near_the_root_earn_no_more_than_declining_on_every_seed() {
    on_every_seed(|seed| {
        let [reports, lapses] =
            [Attack::EarlyReports, Attack::DecliningNearRoot].map(|it| on_seed(seed, it).hostile);
        assert!(
            reports.attacker.profit() <= lapses.attacker.profit(),
            "reports earned more on {seed}"
        );
    });
}

#[test]
fn false_reports_near_the_root_do_no_better_than_declining() {
    does_no_better_than_declining(Attack::EarlyReports, Attack::DecliningNearRoot);
    does_no_better_than_declining(Attack::LateReports, Attack::DecliningNearRoot);
}

#[test]
fn false_reports_under_throwaway_names_do_no_better_than_declining() {
    does_no_better_than_declining(Attack::ThrowawaysReporting, Attack::ThrowawaysDeclining);
}

#[test]
fn half_of_the_stake_gets_no_sound_batch_abandoned() {
    assert_eq!(does_not_pay(Attack::HalfTheStake).report.service.abandoned, 0);
}

#[test]
fn a_sandbagger_is_never_slashed_but_soon_not_chosen() {
    let outcome = does_not_pay(Attack::LastInstant);
    assert_eq!(outcome.attacker.slashed, Amount::ZERO);
    assert!(outcome.attacker_share_at_end < 0.01, "{}", outcome.attacker_share_at_end);
}

#[test]
fn no_stake_gets_out_ahead_of_a_slash() {
    let stakes = Rules::default().minimum_stake.scaled(100, 1);
    assert_eq!(does_not_pay(Attack::Absconding).attacker.slashed, stakes);
}

#[test]
fn a_short_window_jumps_no_queue() {
    on_every_seed(|seed| {
        let Comparison { honest, hostile, .. } = on_seed(seed, Attack::ShortWindow);
        assert!(hostile.attacker_mean_s > 0.9 * honest.attacker_mean_s, "it jumped the queue");
        assert_eq!(hostile.report.service.refused, 0);
        assert!(hostile.mean_s < 1.05 * honest.mean_s);
        assert!(hostile.attacker.fees > honest.attacker.fees.scaled(101, 100), "on {seed}");
        if seed == shipped("stragglers").seed {
            let alone = baseline(&for_minutes(10, "stragglers"), &Rules::default());
            assert!(hostile.attacker_mean_s >= alone.mean_s, "{} s", hostile.attacker_mean_s);
            assert!(
                hostile.groups["fleet"].slashed < honest.groups["fleet"].slashed.scaled(11, 10)
            );
        }
    });
}

#[test]
fn understated_work_is_slower_on_every_seed() {
    on_every_seed(|seed| {
        let Comparison { honest, hostile, .. } = on_seed(seed, Attack::Understating);
        assert!(hostile.attacker_mean_s > honest.attacker_mean_s, "it was faster on {seed}");
        if seed == shipped("stragglers").seed {
            assert!(hostile.mean_s < (1.0 + LUCK) * honest.mean_s);
            assert!(hostile.groups["fleet"].slashed < honest.groups["fleet"].slashed);
        }
    });
}

#[test]
fn a_flood_of_tiny_jobs_gets_one_share_of_the_fleet_and_pays_for_it() {
    let Comparison { honest, hostile, .. } = on_stragglers(Attack::Dust);
    assert!(hostile.max_s < 2.0 * honest.max_s, "{} s", hostile.max_s);
    assert!(hostile.attacker.fees > honest.attacker.fees.scaled(5, 1));
}

#[test]
fn a_flood_under_many_names_pays_the_full_price() {
    let Comparison { honest, hostile, .. } = on_stragglers(Attack::ManyRollups);
    assert!(hostile.attacker.fees > honest.attacker.fees.scaled(95, 100));
}

/// Plays an attack by a rollup, which may make only itself late, and must get nobody else refused.
#[track_caller]
fn hurts_no_bystander(attack: Attack, scenario: &Scenario) -> Comparison {
    let comparison = attack.compare(scenario, &Rules::default());
    let report = &comparison.hostile.report;
    assert_eq!(report.violations, []);
    for (name, service) in report.rollups.iter().filter(|it| !arena::is_attacker(it.0)) {
        assert_eq!((service.late, service.refused), (0, 0), "{attack}: {name} (late, refused)");
    }
    comparison
}

fn for_minutes(minutes: u64, name: &str) -> Scenario {
    Scenario { duration: Duration::from_mins(minutes), ..shipped(name) }
}

#[track_caller]
fn makes_only_itself_late(attack: Attack, scenario: &Scenario) {
    let report = hurts_no_bystander(attack, scenario).hostile.report;
    assert!(report.service.late > 0, "{attack} was too weak to overload the fleet");
}

#[test]
fn a_flood_that_may_borrow_makes_only_itself_late() {
    makes_only_itself_late(Attack::BorrowingFlood, &for_minutes(10, "stragglers"));
}

#[test]
fn a_flood_of_long_jobs_makes_only_itself_late() {
    makes_only_itself_late(Attack::LongJobFlood, &for_minutes(10, "stragglers"));
}

#[test]
fn a_flood_of_long_jobs_causes_little_extra_work() {
    let extra = on_seed(1, Attack::LongJobFlood).hostile.report.extra_work;
    assert!(extra < 0.15, "the extra work was {extra}");
}

#[test]
fn a_flood_under_many_names_makes_nobody_else_late() {
    let mut scenario = for_minutes(10, "stragglers");
    scenario.rollups.iter_mut().for_each(|it| it.window = Duration::from_mins(2));
    hurts_no_bystander(Attack::ManyRollups, &scenario);
}

#[test]
fn a_flood_of_tiny_jobs_makes_only_itself_late() {
    // The flood is one window's work, so a short window keeps the number of jobs down.
    let mut scenario = for_minutes(2, "stragglers");
    scenario.rollups.iter_mut().for_each(|it| it.window = Duration::from_mins(2));
    makes_only_itself_late(Attack::TinyJobFlood, &scenario);
}

#[test]
fn a_steady_overload_makes_only_itself_late() {
    makes_only_itself_late(Attack::SteadyOverload, &for_minutes(10, "stragglers"));
}

#[test]
fn huge_leaves_make_nobody_else_late_and_cost_more() {
    let Comparison { honest, hostile, .. } = on_stragglers(Attack::HugeLeaves);
    assert!(hostile.mean_s < 1.15 * honest.mean_s, "{} s", hostile.mean_s);
    assert!(hostile.attacker.fees > honest.attacker.fees);
    assert!(hostile.report.extra_work < 0.1, "{}", hostile.report);
}

/// Plays an attack by a rollup on provers that never miss.
#[track_caller]
fn gets_nobody_slashed(attack: Attack, scenario: &Scenario) {
    for (name, group) in hurts_no_bystander(attack, scenario).hostile.groups {
        assert_eq!(group.slashed, Amount::ZERO, "{attack}: {name}");
    }
}

#[test]
fn gradually_overstated_work_gets_nobody_slashed() {
    gets_nobody_slashed(Attack::Overstating, &for_minutes(6, "calm"));
}

#[test]
fn declining_long_or_short_leaves_does_not_pay() {
    for attack in [Attack::DecliningLongLeaves, Attack::DecliningShortLeaves] {
        let Comparison { honest, hostile, .. } =
            hurts_no_bystander(attack, &for_minutes(10, "uneven-leaves"));
        assert!(hostile.attacker.profit() < honest.attacker.profit(), "{attack}");
    }
}

macro_rules! honest_provers_do_well_in {
    ($($test:ident $(for $minutes:literal)?),*) => {$(
        #[test]
        fn $test() {
            let scenario = Scenario {
                $(duration: Duration::from_mins($minutes),)?
                ..shipped(&stringify!($test).replace('_', "-"))
            };
            assert_honest_provers_do_well(&scenario, &baseline(&scenario, &Rules::default()));
        }
    )*};
}

mod honest_provers_do_well_in {
    use super::*;

    honest_provers_do_well_in!(calm, stragglers, heavy, sabotage, storm, bare_majority, overload);
    honest_provers_do_well_in!(scale for 2, real_bytes for 2);
}

/// `stragglers` with three quarters of the fleet in use.
fn busy(minutes: u64) -> Scenario {
    let mut scenario = for_minutes(minutes, "stragglers");
    scenario.provers[0].count = 470;
    scenario
}

#[test]
fn a_flood_of_jobs_longer_than_a_window_makes_only_itself_late() {
    makes_only_itself_late(Attack::OverlongJobFlood, &for_minutes(10, "stragglers"));
}

#[test]
fn a_flood_that_may_borrow_makes_only_itself_late_on_a_busy_fleet() {
    makes_only_itself_late(Attack::BorrowingFlood, &busy(40));
}

#[test]
fn a_lender_is_not_refused_for_the_backlog_that_it_lent() {
    let mut scenario = for_minutes(10, "stragglers");
    scenario.rollups.iter_mut().for_each(|it| it.backlog_limit = 8);
    makes_only_itself_late(Attack::BorrowingFlood, &scenario);
}

#[test]
fn room_that_is_never_used_makes_nobody_late() {
    let mut scenario = busy(15);
    scenario.rollups.iter_mut().for_each(|it| it.window = Duration::from_mins(2));
    hurts_no_bystander(Attack::IdleRoom, &scenario);
}

#[test]
fn work_overstated_under_many_names_gets_nobody_slashed() {
    let mut scenario = for_minutes(60, "calm");
    (scenario.work.leaf, scenario.work.merge) = (Duration::from_secs(90), Duration::from_secs(36));
    for rollup in &mut scenario.rollups {
        (rollup.every, rollup.window) = (Duration::from_mins(10), Duration::from_mins(30));
    }
    gets_nobody_slashed(Attack::OverstatingNames, &scenario);
}

/// `SECURITY.md`: an operator must not be able to have honest provers slashed.
#[test]
fn understated_long_jobs_get_nobody_slashed() {
    let mut scenario = for_minutes(10, "heavy");
    (scenario.provers[0].stall, scenario.provers[0].drag) = (0.0, 0.0);
    gets_nobody_slashed(Attack::Understating, &scenario);
}

/// Plays an excuse among provers that never miss. Whether or not it saves the bond, it must cost
/// more than it earns, make no batch late, and take no stake from anybody else.
#[track_caller]
fn is_no_way_out(attack: Attack) -> Outcome {
    let Comparison { honest, hostile, .. } = hurts_no_bystander(attack, &for_minutes(10, "calm"));
    assert!(hostile.attacker.profit() < honest.attacker.profit(), "{attack} paid");
    assert!(hostile.groups.values().all(|group| group.slashed == Amount::ZERO), "{attack}");
    let shares = [&honest, &hostile].map(|run| run.attacker_share_at_end);
    let most = if attack == Attack::HardJobs { 0.8 } else { 0.1 };
    assert!(shares[1] < most * shares[0], "{attack} kept its record: {shares:?} of the offers");
    hostile
}

#[test]
fn pleading_lack_of_time_costs_the_record_even_where_a_slow_winner_saves_the_bond() {
    let [alone, helped] = [Attack::OutOfTime, Attack::SlowWinner].map(is_no_way_out);
    assert!(helped.attacker.slashed < alone.attacker.slashed, "the accomplice saved no bond");
}

#[test]
fn stalling_on_jobs_that_really_are_hard_costs_the_record() {
    is_no_way_out(Attack::HardJobs);
}

#[test]
fn free_reports_that_lengthen_leases_hold_no_job_up() {
    let hostile = hurts_no_bystander(Attack::LongestLeases, &for_minutes(10, "calm")).hostile;
    assert!(hostile.max_s < 60.0, "a batch took {} s", hostile.max_s);
}

#[test]
fn jobs_that_are_far_harder_than_declared_cause_little_extra_work() {
    let runs = hurts_no_bystander(Attack::HardJobs, &for_minutes(10, "calm"));
    let extra = runs.hostile.report.extra_work;
    assert!(extra < 0.15, "the extra work was {extra}");
}

/// Each hard job is six times its declared work, so one lost copy of each is already 107%.
// Known issue: most seeds have about 240%, but some have about 370%.
#[test]
#[should_panic(expected = "proved many times over")]
fn far_harder_jobs_are_not_proved_many_times_over_when_their_rollup_is_alone() {
    let mut scenario = for_minutes(15, "calm");
    scenario.rollups.truncate(1);
    (scenario.rollups[0].start, scenario.rollups[0].every) =
        (Duration::from_mins(14), Duration::from_mins(1));
    let play = |seed| {
        let scenario = Scenario { seed, ..scenario.clone() };
        hurts_no_bystander(Attack::HardJobs, &scenario).hostile.report.extra_work
    };
    let extra: Vec<f64> = (1..=12).into_par_iter().map(play).collect();
    assert!(extra.iter().sum::<f64>() / 12.0 < 3.0, "the extra work was {extra:?}");
    assert!(extra.iter().all(|it| *it < 3.0), "jobs were proved many times over: {extra:?}");
}
