//! Three properties of a scheduler. Each compares a feasible scenario with a variant of it.

use std::path::Path;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rayon::prelude::*;

use crate::dice::{Dice, Purpose, rounded};
use crate::scenario::{LEVELS, Provers, Rollups, Scenario};
use crate::simulator::{Report, Service, simulate};
use crate::{Case, mean, reference};

const SCALE: f64 = 20.0;
/// The change in p99 that a property allows, in percent.
const TOLERANCE: f64 = 5.0;
/// How many of the worst cases are listed.
const LISTED: usize = 8;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Property {
    /// Multiplying all declared work, speeds and stakes by 20 changes p99 by under 5%
    Scale,
    /// Adding slow honest provers raises no hurried rollup's p99 by over 5%
    SlowProvers,
    /// Adding a tiny rollup makes no other late
    TinyRollup,
}

impl Property {
    pub(crate) fn variant(self, scenario: &Scenario) -> Scenario {
        let dice = &mut Dice::new(scenario.seed, Purpose::Variant);
        let mut variant = scenario.clone();
        match self {
            Property::Scale => {
                variant.work.leaf *= SCALE;
                variant.work.merge *= SCALE;
                for group in &mut variant.provers {
                    group.speed = group.speed.map(|speed| rounded(speed * SCALE));
                    group.stake *= SCALE;
                }
            }
            Property::SlowProvers => variant.provers.push(slow_provers(scenario, dice)),
            Property::TinyRollup => variant.rollups.push(tiny_rollup(scenario, dice)),
        }
        variant
    }

    /// The harm that the variant did, if the property applies to the scenario.
    fn harm(self, scenario: &Scenario, before: &[Report], after: &[Report]) -> Option<f64> {
        let means = |figure: &dyn Fn(&Report) -> f64| {
            (mean(before.iter().map(figure)), mean(after.iter().map(figure)))
        };
        let percent = |(before, after): (f64, f64)| 100.0 * (after / before - 1.0);
        let each_rollup = |only_hurried: bool, figure: fn(&Service) -> f64| {
            let groups = scenario.rollups.iter().filter(move |it| it.hurries() || !only_hurried);
            // A rollup that sealed no batch has no figure.
            let names = groups.flat_map(Rollups::names);
            names
                .map(move |name| means(&|report| report.rollups.get(&name).map_or(0.0, figure)))
                .collect::<Vec<_>>()
        };
        match self {
            Property::Scale => Some(percent(means(&|report| report.all.p99())).abs()),
            Property::SlowProvers => {
                let p99s = each_rollup(true, Service::p99).into_iter();
                p99s.filter(|&(before, _)| before > 0.0).map(percent).reduce(f64::max)
            }
            Property::TinyRollup => {
                let misses = each_rollup(false, |service| service.misses().into());
                misses.into_iter().map(|(before, after)| after - before).reduce(f64::max)
            }
        }
    }

    /// What the harm measures, and the most that is allowed.
    fn limit(self) -> (&'static str, f64) {
        match self {
            Property::Scale => ("scale: change in p99, in %", TOLERANCE),
            Property::SlowProvers => ("slow-provers: rise in a rollup's p99, in %", TOLERANCE),
            Property::TinyRollup => ("tiny-rollup: rise in a rollup's misses per run", 0.0),
        }
    }
}

/// From half to three times the fleet's slots, 2.5 to 20 times slower than its slowest group.
fn slow_provers(scenario: &Scenario, dice: &mut Dice) -> Provers {
    let slowest = scenario.provers.iter().map(|group| group.speed[0]).fold(f64::INFINITY, f64::min);
    let slots: u32 = scenario.provers.iter().map(|it| it.total_machines() * it.slots).sum();
    let speed = slowest * dice.within(0.05..0.4);
    Provers {
        name: "slow".into(),
        count: ((f64::from(slots) * dice.within(0.5..3.0)) as u32).min(2_000),
        speed: [rounded(0.8 * speed), rounded(speed)],
        slots: 1,
        stake: 20.0,
        ..Provers::default()
    }
}

/// Five batches that together have under half of the work of one other. The window is short or long.
fn tiny_rollup(scenario: &Scenario, dice: &mut Dice) -> Rollups {
    let least = |figure: fn(&Rollups) -> f64| {
        scenario.rollups.iter().map(figure).fold(f64::INFINITY, f64::min)
    };
    let overhead = f64::from(LEVELS + 1) * scenario.job_overhead();
    let window = least(|group| group.window) * dice.pick(&[0.3, 0.5, 1.0, 10.0]);
    Rollups {
        name: "tiny".into(),
        count: 1,
        every: rounded(scenario.duration / 5.0),
        burst: 1,
        start: rounded(scenario.duration / 10.0),
        transactions: 300,
        window: window.max(20.0 + 2.0 * overhead).ceil(),
        backlog_limit: 10,
        weight: rounded(least(|group| group.weight) * dice.within(0.02..0.1)).max(0.001),
        ..Rollups::default()
    }
}

/// Plays each feasible case and its variants on `repeats` seeds, and prints the harms.
pub(crate) fn check(binary: &Path, cases: &[Case], asked: &[Property], repeats: u32) -> Result<()> {
    let play = |scenario: &Scenario| {
        let seeds = (1..repeats + 1).into_par_iter().with_max_len(1);
        let reports = seeds.map(|seed| simulate(binary, &Scenario { seed, ..scenario.clone() }));
        reports.collect::<Result<Vec<_>>>().with_context(|| format!("seed {}", scenario.seed))
    };
    let harms = |case: &Case| {
        let before = play(&case.scenario)?;
        let harm = |property: &Property| {
            let variant = property.variant(&case.scenario);
            // A tiny rollup that no scheduler could serve would be a flood, and not this property.
            if matches!(property, Property::TinyRollup) && !reference::play(&variant).is_feasible()
            {
                return Ok(None);
            }
            Ok(property.harm(&case.scenario, &before, &play(&variant)?))
        };
        Ok((case.label(), asked.iter().map(harm).collect::<Result<Vec<_>>>()?))
    };
    let feasible = cases.par_iter().with_max_len(1).filter(|case| case.reference.is_feasible());
    let rows: Vec<_> = feasible.map(harms).collect::<Result<_>>()?;
    for (column, property) in asked.iter().enumerate() {
        let harms = rows.iter().filter_map(|(label, harms)| Some((harms[column]?, label.as_str())));
        summarise(*property, harms.collect());
    }
    Ok(())
}

fn summarise(property: Property, mut harms: Vec<(f64, &str)>) {
    let (title, limit) = property.limit();
    harms.sort_by(|a, b| a.0.total_cmp(&b.0));
    let over = harms.iter().filter(|(harm, _)| *harm > limit).count();
    println!("{title}\n  {over} of {} scenarios are over {limit}", harms.len());
    let Some(last) = harms.len().checked_sub(1) else { return };
    let [least, median, p75, p90, most] = [0, 50, 75, 90, 100].map(|at| harms[last * at / 100].0);
    println!("  least {least:.1}, median {median:.1}, p75 {p75:.1}, p90 {p90:.1}, most {most:.1}");
    for (harm, label) in harms.iter().rev().take(LISTED).filter(|(harm, _)| *harm > 0.0) {
        println!("  {label} {harm:7.1}");
    }
}
