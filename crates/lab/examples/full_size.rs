//! Where a simulated block's time goes, in the columns of `journal/late-at-full-size.md`.
//!
//! `cargo run --release -p coppice-lab --example full_size -- scenarios/half-the-cost.toml 45 1 2` plays the
//! scenario on each seed as it was run on separate machines: for nine minutes, with its faults from 200 s to 440 s.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_lab::history::{Fact, Observation, Step};
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_lab::sim::watch;
use coppice_market::{BatchChange, LeaseId, LeaseOutcome, Rules};
use coppice_proof::BatchId;

const RUN: Duration = Duration::from_secs(540);
const OUTAGE: Range<Duration> = Duration::from_secs(200)..Duration::from_secs(440);
/// Stretches of the run, in seconds. A batch belongs to that of its seal.
const STRETCHES: [(&str, Range<f64>); 4] =
    [("calm", 40.0..190.0), ("outage", 200.0..440.0), ("after", 440.0..540.0), ("all", 0.0..540.0)];

/// The moments of one lease, in seconds.
#[derive(Clone, Copy, Default)]
struct Lease {
    offered: f64,
    is_row: bool,
    proved: f64,
    won: Option<f64>,
}

#[derive(Default)]
struct Batch {
    sealed: f64,
    finalized: f64,
    leases: BTreeMap<LeaseId, Lease>,
}

type Batches = BTreeMap<BatchId, Batch>;

fn note(batches: &mut Batches, Observation { at, fact }: Observation) {
    let at = at.as_secs_f64();
    match fact {
        Fact::Submitted(it) => {
            batches.entry(it.batch).or_default().sealed = it.sealed.as_secs_f64()
        }
        Fact::Event { event, .. } if event.change == BatchChange::Final => {
            batches.entry(event.batch.admission.batch).or_default().finalized = at;
        }
        Fact::Lease { lease: id, step, .. } => {
            let lease = batches.entry(id.job.batch).or_default().leases.entry(id).or_default();
            match step {
                Step::Offered { extent, .. } => {
                    (lease.offered, lease.is_row) = (at, extent.height == id.job.position.level);
                }
                Step::Delivering { .. } | Step::DeliveringAhead { .. } => lease.proved = at,
                Step::Ended(LeaseOutcome::Won { .. }) => lease.won = Some(at),
                _ => {}
            }
        }
        _ => {}
    }
}

/// Not a number, if there are no `values`.
fn quantile(values: impl Iterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let place = ((share * values.len() as f64) as usize).min(values.len().saturating_sub(1));
    values.get(place).copied().unwrap_or(f64::NAN)
}

impl Batch {
    fn stages(&self) -> [(&'static str, f64); 7] {
        let firsts = self.leases.iter().filter(|(id, it)| it.is_row && id.attempt == 0);
        let offered = |share| quantile(firsts.clone().map(|it| it.1.offered), share) - self.sealed;
        let won = self.leases.values().filter(|it| it.won.is_some());
        let last = |leases: &mut dyn Iterator<Item = &Lease>| {
            quantile(leases.map(|it| it.proved), 1.0) - self.sealed
        };
        [
            ("first row offered", offered(0.0)),
            ("median row offered", offered(0.5)),
            ("last row offered", offered(1.0)),
            ("rows proved", last(&mut won.clone().filter(|it| it.is_row))),
            ("root proved", last(&mut won.clone())),
            ("leases won", won.clone().count() as f64),
            ("one delivery", quantile(won.filter_map(|it| Some(it.won? - it.proved)), 0.5)),
        ]
    }
}

fn print(scenario: &Scenario, batches: &Batches, stretch: &Range<f64>) {
    let leases = batches.values().flat_map(|it| it.leases.values());
    let leases = leases.filter(|it| stretch.contains(&it.offered));
    let deliveries = Vec::from_iter(leases.clone().filter_map(|it| Some(it.won? - it.proved)));
    let mean = deliveries.iter().sum::<f64>() / deliveries.len() as f64;
    println!("  the mean delivery: {mean:.2} s");
    let offers = leases.count();
    println!("  offers a second: {:.0}", offers as f64 / (stretch.end - stretch.start));
    for group in &scenario.rollups {
        let is_its = |id: &BatchId| id.rollup.to_string().starts_with(&group.name);
        let chosen = batches.iter().filter(|it| is_its(it.0) && stretch.contains(&it.1.sealed));
        let times = chosen.clone().map(|(_, it)| it.finalized - it.sealed);
        let (all, window) = (times.clone().count(), group.window.as_secs_f64());
        let on_time = times.clone().filter(|it| (0.0..=window).contains(it)).count();
        let [half, most, nearly_all] = [0.5, 0.9, 0.99].map(|it| quantile(times.clone(), it));
        let name = &group.name;
        println!("  {name}: {on_time} of {all} on time; {half:.1}, {most:.1}, {nearly_all:.1} s");
        let stages = Vec::from_iter(chosen.map(|it| it.1.stages()));
        for (index, (stage, _)) in stages.first().into_iter().flatten().enumerate() {
            let [half, most] =
                [0.5, 0.9].map(|it| quantile(stages.iter().map(|of| of[index].1), it));
            println!("    {stage}: {half:.1}, {most:.1}");
        }
    }
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().context("give a scenario, and then its seeds")?;
    let overrides = Overrides { seed: None, duration: Some(RUN) };
    let mut scenario = Scenario::load(Path::new(&path), overrides)?;
    scenario.make_good = Some(Duration::from_secs(30));
    scenario.rollups.retain(|it| it.start < RUN);
    for fault in &mut scenario.faults {
        (fault.at, fault.duration) = (OUTAGE.start, OUTAGE.end - OUTAGE.start);
    }
    for seed in arguments {
        scenario.seed = seed.parse()?;
        let mut batches = Batches::new();
        watch(&scenario, &Rules::default(), |it| note(&mut batches, it));
        for (name, stretch) in &STRETCHES {
            println!("seed {seed}, {name}: the median, 90% and 99%, since the seal");
            print(&scenario, &batches, stretch);
        }
    }
    Ok(())
}
