//! Plays random scenarios, to see how the market does on loads that nobody tuned it for.
//!
//! `cargo run --release -p coppice-lab --example survey -- 1 400` prints a row for each of those
//! seeds, and then the totals in `docs/racing.md`. With one seed it prints that scenario's file.

mod draw;
mod fleet;
mod traffic;

use anyhow::{Result, bail, ensure};
use coppice_lab::report::Report;
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_lab::sim::simulate;
use coppice_market::Rules;
use rayon::prelude::*;

/// The share of honest capacity up to which deadlines are promised.
const PROMISED_LOAD: f64 = 0.75;

struct Outcome {
    load: f64,
    report: Report,
}

fn main() -> Result<()> {
    let seeds = std::env::args().skip(1).map(|seed| seed.parse()).collect::<Result<Vec<_>, _>>()?;
    match seeds[..] {
        [seed] => print!("{}", draw::scenario(seed).1),
        [first, last] => survey(first, last)?,
        _ => bail!("give the first and last seeds to play, or one seed to print"),
    }
    Ok(())
}

fn survey(first: u32, last: u32) -> Result<()> {
    let seeds = (first..last + 1).into_par_iter().with_max_len(1);
    let outcomes: Vec<Outcome> = seeds.map(play).collect::<Result<_>>()?;
    println!("seed\tload\tworst\tlate\trefused\tstretch\textra\tbroken");
    for Outcome { load, report } in &outcomes {
        let Report { seed, service, on_time_worst, stretch_p99, extra_work, .. } = report;
        let (late, refused, broken) = (service.late, service.refused, report.violations.len());
        print!("{seed}\t{load:.2}\t{on_time_worst:.3}\t{late}\t{refused}\t");
        println!("{stretch_p99:.3}\t{extra_work:.4}\t{broken}");
    }
    let (promised, beyond): (Vec<_>, _) = outcomes.iter().partition(|it| it.load <= PROMISED_LOAD);
    summarise("within the promise", &promised);
    summarise("beyond it", &beyond);
    ensure!(outcomes.iter().all(|it| it.report.violations.is_empty()), "a promise was broken");
    Ok(())
}

fn play(seed: u32) -> Result<Outcome> {
    let (load, text) = draw::scenario(seed);
    let scenario = Scenario::parse(&text, Overrides::default())?;
    Ok(Outcome { load, report: simulate(&scenario, &Rules::default()) })
}

fn summarise(title: &str, outcomes: &[&Outcome]) {
    let mean = |figure: fn(&Report) -> f64| {
        outcomes.iter().map(|it| figure(&it.report)).sum::<f64>() / outcomes.len() as f64
    };
    println!(
        "{title}: {} scenarios, {} with a miss; worst rollup {:.2}% on time, stretch {:.3}, extra work {:.2}%",
        outcomes.len(),
        outcomes.iter().filter(|it| it.report.on_time_worst < 1.0).count(),
        100.0 * mean(|report| report.on_time_worst),
        mean(|report| report.stretch_p99.ln()).exp(),
        100.0 * mean(|report| report.extra_work),
    );
}
