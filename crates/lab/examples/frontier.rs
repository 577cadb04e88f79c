//! What each policy pays for its speed, as stalls grow from none to three leases in ten.
//!
//! `cargo run --release -p coppice-lab --example frontier -- docs/frontier.svg` prints a table, and
//! draws the plot in `docs/benchmarks.md`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_lab::sim::simulate;
use coppice_market::{Policy, Rules};
use plotters::coord::Shift;
use plotters::prelude::*;
use rayon::prelude::*;

const POLICIES: [(Policy, RGBColor); 3] = [
    (Policy::Race, RGBColor(27, 120, 55)),
    (Policy::Timeout, RGBColor(33, 102, 172)),
    (Policy::Duplicate, RGBColor(178, 24, 43)),
];
const STALL_PERCENTS: [u32; 6] = [0, 1, 3, 10, 20, 30];
/// The scenario's own fleet, and one with room to lease everything twice.
const FLEETS: [u32; 2] = [600, 1_800];
const SEEDS: u32 = 3;

/// One policy at one stall rate, averaged over the seeds.
#[derive(Clone, Copy, Default)]
struct Point {
    p99_seconds: f64,
    extra_percent: f64,
}

fn main() -> Result<()> {
    let plot = std::env::args().nth(1).context("name the SVG file to write")?;
    let stragglers = Scenario::load(Path::new("scenarios/stragglers.toml"), Overrides::default())?;
    let canvas = SVGBackend::new(&plot, (1_000, 460)).into_drawing_area();
    canvas.fill(&WHITE)?;
    for (provers, panel) in FLEETS.into_iter().zip(canvas.split_evenly((1, FLEETS.len()))) {
        let curve = |&(policy, _): &(Policy, _)| {
            let point = |stalls| measure(&stragglers, provers, stalls, policy);
            STALL_PERCENTS.into_par_iter().map(point).collect()
        };
        let curves: Vec<Vec<Point>> = POLICIES.par_iter().map(curve).collect::<Result<_>>()?;
        print_table(provers, &curves);
        draw(&panel, provers, &curves)?;
    }
    Ok(canvas.present()?)
}

fn measure(base: &Scenario, provers: u32, stall_percent: u32, policy: Policy) -> Result<Point> {
    let mut scenario = base.clone();
    let fleet = &mut scenario.provers[0];
    let each_kind = f64::from(stall_percent) / 200.0;
    (fleet.count, fleet.stall, fleet.drag) = (provers, each_kind, each_kind);

    let mut mean = Point::default();
    for seed in 1..=SEEDS {
        scenario.seed = seed.into();
        let report = simulate(&scenario, &Rules { policy, ..Rules::default() });
        ensure!(report.violations.is_empty(), "{report}");
        mean.p99_seconds += report.service.seal_to_final_s.p99 / f64::from(SEEDS);
        mean.extra_percent += 100.0 * report.extra_work / f64::from(SEEDS);
    }
    Ok(mean)
}

fn print_table(provers: u32, curves: &[Vec<Point>]) {
    println!("| stalls, {provers} provers | `race` | `timeout` | `duplicate` |\n|---|---|---|---|");
    for (row, stalls) in STALL_PERCENTS.iter().enumerate() {
        print!("| {stalls}% |");
        for Point { p99_seconds, extra_percent } in curves.iter().map(|curve| curve[row]) {
            print!(" {p99_seconds:.0} s, {extra_percent:.1}% |");
        }
        println!();
    }
    println!();
}

fn draw(panel: &DrawingArea<SVGBackend, Shift>, provers: u32, curves: &[Vec<Point>]) -> Result<()> {
    let slowest = curves.iter().flatten().map(|point| point.p99_seconds).fold(0.0, f64::max);
    let mut chart = ChartBuilder::on(panel)
        .caption(format!("{provers} provers; each point is a stall rate"), ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(56)
        .build_cartesian_2d(-3.0..100.0, (40.0..slowest * 1.2).log_scale())?;
    let whole = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.light_line_style(WHITE).x_label_formatter(&whole).y_label_formatter(&whole);
    mesh.label_style(("sans-serif", 15))
        .x_desc("extra work, %")
        .y_desc("p99 seal-to-final, s")
        .draw()?;

    for (&(policy, colour), curve) in POLICIES.iter().zip(curves) {
        let places = || curve.iter().map(|point| (point.extra_percent, point.p99_seconds));
        let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(2));
        let line = LineSeries::new(places(), colour.stroke_width(2));
        chart.draw_series(line)?.label(policy.to_string()).legend(key);
        chart.draw_series(places().zip(STALL_PERCENTS).map(|(place, stalls)| {
            let font = ("sans-serif", 13).into_font().color(&colour);
            EmptyElement::at(place)
                + Circle::new((0, 0), 3, colour.filled())
                + Text::new(format!("{stalls}%"), (6, -4), font)
        }))?;
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.label_font(("sans-serif", 15)).position(SeriesLabelPosition::UpperMiddle).draw()?)
}
