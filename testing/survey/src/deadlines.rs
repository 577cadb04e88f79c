//! The survey itself: how many feasible scenarios have a batch that is late, refused or abandoned.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rayon::prelude::*;

use crate::draw::Theme;
use crate::simulator::{Report, simulate};
use crate::{Case, mean};

/// Plays the feasible `cases`, and prints a line for each miss and a table of totals.
pub(crate) fn survey(binary: &Path, cases: &[Case]) -> Result<()> {
    let feasible = cases.par_iter().with_max_len(1).filter(|case| case.reference.is_feasible());
    let results: Vec<_> = feasible.map(|case| (case, simulate(binary, &case.scenario))).collect();
    let (mut played, mut failures) = (Vec::new(), 0);
    for (case, result) in results {
        let label = case.label();
        let report = match result {
            Ok(report) => report,
            Err(error) => {
                println!("{label} FAILED: {error:#}");
                failures += 1;
                continue;
            }
        };
        if let Some(violation) = report.violations.first() {
            println!("{label} BROKE A PROMISE: {violation}");
            failures += 1;
        }
        if report.all.misses() > 0 {
            println!(
                "{label} worst rollup {:5.1}% on time, {:3} late, {:3} refused, {:3} abandoned; \
                 the reference used {:.0}% of a window",
                100.0 * report.on_time_worst,
                report.all.late,
                report.all.refused,
                report.all.abandoned,
                100.0 * case.reference.window_used,
            );
        }
        played.push((case, report));
    }
    println!("\ntheme           seeds feasible   with a miss  extra work  reference's   p99 (s)");
    for &theme in Theme::value_variants() {
        summarise(&theme.name(), cases, &played, |case| case.theme == Some(theme));
    }
    summarise("all", cases, &played, |_| true);
    ensure!(failures == 0, "{failures} runs failed or broke a promise");
    Ok(())
}

/// One row of the table. Extra work is an arithmetic mean, and p99 a geometric mean.
fn summarise(title: &str, cases: &[Case], played: &[(&Case, Report)], has: impl Fn(&Case) -> bool) {
    let cases: Vec<_> = cases.iter().filter(|case| has(case)).collect();
    let played: Vec<_> = played.iter().filter(|(case, _)| has(case)).collect();
    if cases.is_empty() {
        return;
    }
    let missed = played.iter().filter(|(_, report)| report.all.misses() > 0).count();
    println!(
        "{title:15} {:5} {:8} {missed:4} ({:5.1}%) {:10.1}% {:11.1}% {:9.1}",
        cases.len(),
        cases.iter().filter(|case| case.reference.is_feasible()).count(),
        100.0 * missed as f64 / played.len() as f64,
        100.0 * mean(played.iter().map(|(_, report)| report.extra_work)),
        100.0 * mean(played.iter().map(|(case, _)| case.reference.extra_work)),
        mean(played.iter().map(|(_, report)| report.all.p99().ln())).exp(),
    );
}
