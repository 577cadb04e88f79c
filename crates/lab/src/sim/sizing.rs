//! "How many provers does my window need?": one scenario, simulated with fleets of several sizes.
//!
//! Every group of provers grows or shrinks in proportion, so the fleet keeps its share of cheats.

use std::fmt::{self, Display, Formatter};

use coppice_market::Rules;
use rayon::prelude::*;
use serde::Serialize;

use crate::cast::Cast;
use crate::report::{Passage, Table, percent};
use crate::scenario::Scenario;
use crate::sim::simulate;

/// The fleets to try, as multiples of the one that could just carry the load.
const MULTIPLES: [f64; 9] = [0.6, 0.8, 1.0, 1.15, 1.34, 1.6, 2.0, 3.0, 5.0];
/// Deadlines are promised up to this share of honest capacity.
const PROMISED_LOAD: f64 = 0.75;
/// A simulation of more would not fit in a laptop's memory.
const MAX_PROVERS: f64 = 100_000.0;

/// What each size of fleet gave.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sizing {
    /// From the smallest fleet to the largest.
    pub trials: Vec<Trial>,
    /// The least of them that carries the load with every batch on time, as all larger ones do.
    pub enough: Option<u32>,
    /// The least of those that the load fills to no more than three quarters.
    pub recommended: Option<u32>,
}

/// One simulation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Trial {
    /// How many provers there were, over all groups.
    pub provers: u32,
    /// The mean load over their honest capacity. Above 1, only a short run can be on time.
    pub load: f64,
    /// The share on time for the worst-served rollup.
    pub on_time_worst: f64,
    /// The 99th percentile of seal-to-final, in seconds.
    pub p99_s: f64,
    /// The greatest share of its window that any batch took.
    pub window_used: f64,
}

impl Sizing {
    /// Simulates `scenario` with its own fleet, and with others around what its load needs.
    pub fn explore(scenario: &Scenario, rules: &Rules) -> Sizing {
        let load = load(scenario);
        let factors = MULTIPLES.map(|multiple| multiple * load).into_iter().chain([1.0]);
        let machines = scenario.provers.iter().map(|it| it.count * u32::from(it.machines));
        let machines = f64::from(machines.sum::<u32>());
        let fits = |factor: &f64| factor * machines <= MAX_PROVERS;
        let mut fleets: Vec<_> = factors.filter(fits).map(|it| scaled(scenario, it)).collect();
        fleets.sort_by_key(headcount);
        fleets.dedup_by_key(|fleet| headcount(fleet));
        Sizing::of(fleets.par_iter().map(|fleet| Trial::run(fleet, rules)).collect())
    }

    fn of(trials: Vec<Trial>) -> Sizing {
        let least_under = |load| {
            let is_sound = |trial: &&Trial| trial.on_time_worst == 1.0 && trial.load <= load;
            trials.iter().rev().take_while(is_sound).last().map(|trial| trial.provers)
        };
        Sizing { enough: least_under(1.0), recommended: least_under(PROMISED_LOAD), trials }
    }

    pub(crate) fn table(&self) -> Table {
        let headings = ["provers", "load", "on time", "p99", "window used"];
        Table::new(headings, self.trials.iter().map(Trial::cells))
    }

    /// The conclusion, in a sentence or two.
    pub fn answer(&self) -> String {
        match (self.enough, self.recommended) {
            (Some(enough), Some(recommended)) if enough < recommended => format!(
                "Plan for {recommended} provers. {enough} kept every batch on time, but deadlines \
                 are promised only while the load is at most three quarters of honest capacity."
            ),
            (Some(enough), _) => {
                format!(
                    "Plan for {enough} provers, the fewest tried that kept every batch on time."
                )
            }
            (None, _) => {
                "No fleet tried kept every batch on time. A window must allow for a leaf and \
                 eight merges in a row, and for the longest outage."
                    .into()
            }
        }
    }
}

impl Trial {
    fn run(scenario: &Scenario, rules: &Rules) -> Trial {
        let report = simulate(scenario, rules);
        let shares = report.course.batches.iter().map(Passage::share_of_window);
        Trial {
            provers: headcount(scenario),
            load: load(scenario),
            on_time_worst: report.on_time_worst,
            p99_s: report.service.seal_to_final_s.p99,
            window_used: shares.fold(0.0, f64::max),
        }
    }

    fn cells(&self) -> Vec<String> {
        let [load, used] = [self.load, self.window_used].map(|it| format!("{:.0}%", it * 100.0));
        let p99 = format!("{:.1} s", self.p99_s);
        vec![self.provers.to_string(), load, percent(self.on_time_worst), p99, used]
    }
}

impl Display for Sizing {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}\n{}", self.table(), self.answer())
    }
}

fn headcount(scenario: &Scenario) -> u32 {
    scenario.provers.iter().map(|group| group.count).sum()
}

fn scaled(scenario: &Scenario, factor: f64) -> Scenario {
    let mut scenario = scenario.clone();
    for group in &mut scenario.provers {
        group.count = (f64::from(group.count) * factor).ceil().max(1.0) as u32;
    }
    scenario
}

/// The work that rollups seal, over what the fleet can do in good faith meanwhile.
fn load(scenario: &Scenario) -> f64 {
    let rollups = Cast::draw(scenario).rollups;
    let work =
        rollups.iter().map(|it| it.work_per_batch().as_secs_f64() * it.seals().count() as f64);
    let capacity = scenario.provers.iter().map(|group| {
        let stay = group.leave.map_or(scenario.duration, |leave| leave.min(scenario.duration));
        let online = group.uptime.map_or(1.0, |up| up.div_duration_f64(up + group.downtime));
        let honest = 1.0 - (group.stall + group.drag + group.sandbag + group.forge);
        let speed = f64::midpoint(group.speed[0], group.speed[1]);
        let slots = f64::from(group.count * u32::from(group.machines)) * f64::from(group.slots);
        slots * speed * online * honest * stay.saturating_sub(group.join).as_secs_f64()
    });
    work.sum::<f64>() / capacity.sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn conclude(trials: &[(u32, f64)]) -> (Option<u32>, Option<u32>) {
        let trial = |&(provers, on_time_worst)| {
            let load = 100.0 / f64::from(provers);
            Trial { provers, load, on_time_worst, p99_s: 0.0, window_used: 0.0 }
        };
        let sizing = Sizing::of(trials.iter().map(trial).collect());
        (sizing.enough, sizing.recommended)
    }

    #[test]
    fn a_fleet_that_falls_behind_is_not_enough_however_short_the_run() {
        assert_eq!(conclude(&[(80, 1.0), (100, 1.0), (140, 1.0)]), (Some(100), Some(140)));
    }

    #[test]
    fn a_lucky_fleet_does_not_count_if_a_larger_one_was_late() {
        assert_eq!(conclude(&[(140, 1.0), (200, 0.9), (300, 1.0)]), (Some(300), Some(300)));
        assert_eq!(conclude(&[(140, 1.0), (200, 0.9)]), (None, None));
    }
}
