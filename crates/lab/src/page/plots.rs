//! The page's plots, as SVG in colours that suit a light or a dark page.

use std::ops::Range;

use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::report::{Passage, Report};
use crate::sim::sizing::Sizing;

const SIZE: (u32, u32) = (900, 300);
/// More could not be told apart, so neighbours are merged.
const MAX_POINTS: usize = 1_500;
const GREY: RGBColor = RGBColor(123, 128, 133);
const ON_TIME: RGBColor = RGBColor(38, 132, 199);
const LATE: RGBColor = RGBColor(214, 69, 43);

type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;
type Drawn = anyhow::Result<()>;

pub(super) fn batches(report: &Report) -> String {
    let all = &report.course.batches;
    let worst = |one: &&Passage, other: &&Passage| {
        one.share_of_window().total_cmp(&other.share_of_window())
    };
    let shown = all.chunks(all.len() / MAX_POINTS + 1).filter_map(|it| it.iter().max_by(worst));
    let longest = all.iter().map(|batch| batch.taken.as_secs_f64()).fold(0.0, f64::max);
    plot(("sealed at, s", 0.0..length(report)), ("seconds; red is late", longest), |chart| {
        shade_faults(chart, report)?;
        chart.draw_series(shown.map(|batch| {
            let place = (batch.sealed.as_secs_f64(), batch.taken.as_secs_f64());
            Circle::new(place, 2, colour(batch.taken <= batch.window).filled())
        }))?;
        Ok(())
    })
}

pub(super) fn slots(report: &Report) -> String {
    let held: Vec<_> = report.course.slots_held().collect();
    let step = held.len() / MAX_POINTS + 1;
    let most = held.iter().flatten().copied().fold(0.0, f64::max);
    let legend = "slots; blue in spans, grey in single jobs";
    plot(("time, s", 0.0..length(report)), (legend, most), |chart| {
        shade_faults(chart, report)?;
        for (kind, colour) in [GREY, ON_TIME].into_iter().enumerate() {
            let mean = |chunk: &[[f64; 2]]| {
                chunk.iter().map(|it| it[kind]).sum::<f64>() / chunk.len() as f64
            };
            let means = held.chunks(step).map(mean).enumerate();
            let points = means.map(|(index, mean)| ((index * step) as f64, mean));
            chart.draw_series(LineSeries::new(points, colour))?;
        }
        Ok(())
    })
}

pub(super) fn fleets(sizing: &Sizing) -> String {
    let points: Vec<_> =
        sizing.trials.iter().map(|it| (f64::from(it.provers), 100.0 * it.window_used)).collect();
    let widest = points.last().map_or(1.0, |(provers, _)| provers * 1.03);
    let highest = points.iter().map(|(_, used)| *used).fold(100.0, f64::max);
    plot(("provers", 0.0..widest), ("slowest batch, % of its window", highest), |chart| {
        chart.draw_series(DashedLineSeries::new(
            [(0.0, 100.0), (widest, 100.0)],
            6,
            4,
            LATE.into(),
        ))?;
        chart.draw_series(LineSeries::new(points.clone(), GREY))?;
        chart.draw_series(points.iter().zip(&sizing.trials).map(|(place, trial)| {
            Circle::new(*place, 4, colour(trial.on_time_worst == 1.0).filled())
        }))?;
        Ok(())
    })
}

fn plot(
    (across, span): (&str, Range<f64>),
    (up, highest): (&str, f64),
    draw: impl FnOnce(&mut Chart<'_, '_>) -> Drawn,
) -> String {
    let mut svg = String::new();
    let frame = |svg: &mut String| -> Drawn {
        let canvas = SVGBackend::with_string(svg, SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&canvas)
            .margin(12)
            .x_label_area_size(42)
            .y_label_area_size(60)
            .build_cartesian_2d(span, 0.0..(highest * 1.1).max(1.0))?;
        let plain = |value: &f64| format!("{}", (value * 10.0).round() / 10.0);
        let mut mesh = chart.configure_mesh();
        mesh.max_light_lines(0).bold_line_style(GREY.mix(0.15)).axis_style(GREY).y_labels(6);
        mesh.label_style(("sans-serif", 16, &GREY)).x_desc(across).y_desc(up);
        mesh.x_label_formatter(&plain).y_label_formatter(&plain).draw()?;
        draw(&mut chart)?;
        Ok(canvas.present()?)
    };
    frame(&mut svg).expect("drawing into a string cannot fail");
    svg
}

fn shade_faults(chart: &mut Chart<'_, '_>, report: &Report) -> Drawn {
    let top = chart.y_range().end;
    chart.draw_series(report.faults.iter().map(|fault| {
        let corners = [(fault.at_s, 0.0), (fault.at_s + fault.duration_s, top)];
        Rectangle::new(corners, GREY.mix(0.25).filled())
    }))?;
    Ok(())
}

/// Both plots of time share it, so that they line up.
fn length(report: &Report) -> f64 {
    report.course.slots_held().count().max(1) as f64
}

fn colour(is_on_time: bool) -> RGBColor {
    if is_on_time { ON_TIME } else { LATE }
}
