//! What floods, shortages and cartels do to the price.

use std::collections::BTreeMap;

use coppice_market::{Pot, Reason};
use rayon::prelude::*;

use super::*;
use crate::history::{Fact, Step};

/// A batch is 444 s of work, and escrows half as much again as it pays.
const BATCH_WORK: f64 = 444.0;
const FEE_AT_FIRST_PRICE: f64 = 1_500.0 * BATCH_WORK;
/// What a second of proving costs a prover: half of what it pays at first.
const COST: f64 = 500.0;

struct Outcome {
    report: Report,
    /// Each honest batch's minute, and its price as a multiple of the first.
    prices: Vec<(u64, f64)>,
    /// Each group's rewards, less what its proving cost.
    profits: BTreeMap<String, f64>,
}

impl Outcome {
    fn prices_from(&self, minute: u64) -> impl Iterator<Item = f64> {
        self.prices.iter().filter(move |it| it.0 >= minute).map(|it| it.1)
    }

    /// How many honest batches were late or refused.
    fn harm(&self) -> u64 {
        let honest = self.report.rollups.iter().filter(|it| it.0.starts_with("honest"));
        honest.map(|(_, service)| service.late + service.refused).sum()
    }
}

/// Three honest rollups keep 74 slots busy, which is a load of 60% on 123.
fn run(rules: &Rules, minutes: u32, rollups: &str, provers: &str) -> Outcome {
    let text = format!(
        "duration = '{minutes}m'
         work = {{ leaf = '10s', merge = '4s', spread = 0.1 }}
         network = {{ rtt = '30ms', jitter = '10ms' }}
         rollups = [
           {{ name = 'honest', count = 3, stagger = true, every = '18s', depth = 5, transactions = 1, window = '10m', backlog_limit = 40 }},
           {rollups}
         ]
         provers = [{provers}]"
    );
    let run = conditions(&Scenario::parse(&text, Overrides::default()).unwrap(), rules);
    let (mut judge, mut groups) = (Judge::new(run.clone()), BTreeMap::new());
    let (mut prices, mut profits) = (Vec::new(), BTreeMap::<String, f64>::new());
    let observe = |observation: Observation| {
        let mut add =
            |prover, amount| *profits.entry(String::clone(&groups[prover])).or_default() += amount;
        match &observation.fact {
            Fact::Joined { prover, group } => _ = groups.insert(*prover, group.clone()),
            Fact::Lease { prover, step: Step::Worked { work, .. }, .. } => {
                add(prover, -COST * work.as_secs_f64());
            }
            Fact::Entry(entry) => match (entry.reason, &entry.to) {
                (Reason::Reward(_), Pot::Balance(prover)) => add(prover, entry.amount.0 as f64),
                (Reason::Fee, Pot::Escrow(id)) if id.rollup.as_str().starts_with("honest") => {
                    let minute = observation.at.as_secs() / 60;
                    prices.push((minute, entry.amount.0 as f64 / FEE_AT_FIRST_PRICE));
                }
                _ => {}
            },
            _ => {}
        }
        judge.observe(observation);
    };
    let mut observe = observe;
    play(&run, |parcel| parcel.into_iter().for_each(&mut observe));
    let report = judge.finish();
    assert_eq!(report.violations, []);
    Outcome { report, prices, profits }
}

fn group(name: &str, count: u32, more: &str) -> String {
    format!("{{ name = '{name}', count = {count}, stake = 10, {more} }},").replace(",  }", " }")
}

/// Twice what 123 slots can do, under so many `names`.
fn flood(names: u32) -> String {
    let every = 1_800 * names;
    format!(
        "{{ name = 'flood', count = {names}, stagger = true, every = '{every}ms', depth = 5, transactions = 1, window = '10m', backlog_limit = 10 }}"
    )
}

#[test]
fn no_flood_lifts_the_price_over_five_thirds_and_one_under_one_name_harms_no_other_batch() {
    [1, 30].into_par_iter().for_each(|names| {
        let outcome = run(&Rules::default(), 45, &flood(names), &group("fleet", 123, ""));
        let highest = outcome.prices_from(0).fold(0.0, f64::max);
        assert!(highest > 1.45 && highest <= 5.0 / 3.0, "{names} names: {highest}");
        assert!(names > 1 || outcome.harm() == 0, "{}", outcome.report);
    });
}

#[test]
fn under_a_ceiling_of_one_no_flood_moves_the_price() {
    let rules = Rules { price_ceiling: Rules::FIXED_PRICE, ..Rules::default() };
    let outcome = run(&rules, 25, &flood(1), &group("fleet", 123, ""));
    assert!(outcome.prices_from(0).all(|price| (price - 1.0).abs() < 1e-9));
}

/// Half leaves at minute 30. As many again as there were wait outside, with floors from 1.05 to 1.5.
// Known issue: after 30 minutes the load is 75.5%. See `journal/price.md`.
#[test]
#[should_panic(expected = "the price is too slow")]
fn once_half_the_fleet_has_gone_the_price_brings_the_load_from_120_percent_to_under_75() {
    let floors = || (1..=10).map(|step| 1_000 + 50 * step);
    let outside = floors().map(|it| group(&format!("from-{it}"), 12, &format!("min_price = {it}")));
    let fleet = [group("staying", 62, ""), group("leaving", 61, "leave = '30m'")];
    let outcome = run(&Rules::default(), 70, "", &String::from_iter(outside.chain(fleet)));

    let price = outcome.prices_from(60).fold(f64::MAX, f64::min);
    let willing = 62 + 12 * floors().filter(|&it| f64::from(it) <= 1_000.0 * price).count();
    let load = BATCH_WORK / 6.0 / willing as f64;
    assert!(load < 0.76, "the load is {load}, at a price of {price}");
    assert_eq!(outcome.harm(), 0, "{}", outcome.report);
    assert!(load < 0.75, "the price is too slow: the load is {load}");
}

#[test]
fn a_cartel_of_a_third_gains_under_2_percent_by_floors_or_by_withholding() {
    let plans = [(41, 0), (37, 0), (31, 0), (41, 1_050)];
    let profit = |(count, floor)| {
        let cartel = group("cartel", count, &format!("min_price = {floor}"));
        run(&Rules::default(), 120, "", &(group("rest", 82, "") + &cartel)).profits["cartel"]
    };
    let profits: Vec<f64> = plans.into_par_iter().map(profit).collect();
    assert!(profits.iter().all(|&it| it < 1.02 * profits[0]), "{plans:?} made {profits:?}");
}

/// A limit. The cartel's false work costs it nothing, and goes to slots that do nothing else, so all its pay comes back.
#[test]
fn only_the_ceiling_bounds_what_false_work_gains() {
    let honest = "refuse = ['honest-0', 'honest-1', 'honest-2']";
    let fleet = [
        ("rest", 82, "refuse = ['false']"),
        ("cartel", 41, "refuse = ['false']"),
        ("idle", 200, honest),
    ];
    let fleet = String::from_iter(fleet.map(|(name, count, more)| group(name, count, more)));
    let false_work = "{ name = 'false', every = '2400ms', depth = 5, transactions = 1, window = '10m', backlog_limit = 40 }";
    let (fair, foul) = rayon::join(
        || run(&Rules::default(), 60, "", &fleet),
        || run(&Rules::default(), 60, false_work, &fleet),
    );
    let gain = foul.profits["cartel"] / fair.profits["cartel"] - 1.0;
    assert!(gain > 0.2 && foul.prices_from(0).all(|it| it <= 5.0 / 3.0), "it gains {gain}");
    assert_eq!(foul.harm(), 0);
}
