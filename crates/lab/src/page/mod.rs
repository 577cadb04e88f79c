//! A run's report as one HTML file, with its plots inside it and no script.

mod plots;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::report::{Report, Table, percent};
use crate::sim::sizing::Sizing;

/// The page for `report`, of the scenario called `title`.
pub fn render(title: &str, report: &Report, sizing: Option<&Sizing>) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { (title) " · Coppice" }
            style { (PreEscaped(include_str!("page.css"))) }
            h1 { (title) }
            p.aside { (report.conditions()) }
            (verdict(report))
            (figures(report))
            h2 { "How many provers does the window need?" }
            (fleet(sizing))
            h2 { "Each batch, from its seal until a reader saw it final" }
            figure { (PreEscaped(plots::batches(report))) }
            (table(report.rollup_table()))
            h2 { "Slots leased" }
            figure { (PreEscaped(plots::slots(report))) }
            (table(report.prover_table()))
            @if !report.faults.is_empty() {
                h2 { "Faults, which the plots shade" }
                ul { @for fault in &report.faults { li { (fault) } } }
            }
        }
    };
    page.into_string()
}

fn verdict(report: &Report) -> Markup {
    html! {
        p.verdict.failed[!report.passed()] { (report.verdict()) }
        ul { @for failure in report.failures() { li { (failure) } } }
    }
}

fn figures(report: &Report) -> Markup {
    let figures = [
        ("on time, worst rollup", percent(report.on_time_worst)),
        ("seal to final, p99", format!("{:.1} s", report.service.seal_to_final_s.p99)),
        ("over the critical path", format!("{:.2}×", report.stretch_p99)),
        ("extra work", percent(report.extra_work)),
    ];
    let figures = figures.into_iter().chain(report.costs.figures());
    html! { dl { @for (name, value) in figures { div { dt { (name) } dd { (value) } } } } }
}

fn fleet(sizing: Option<&Sizing>) -> Markup {
    let Some(sizing) = sizing else {
        return html! { p.aside { "Run it again with " code { "--size-fleet" } " to find out." } };
    };
    html! {
        p { (sizing.answer()) }
        figure { (PreEscaped(plots::fleets(sizing))) }
        (table(sizing.table()))
        p.aside { "Each row is one simulation, with every group of provers scaled alike." }
    }
}

fn table(Table { headings, rows }: Table) -> Markup {
    html! {
        figure { table {
            tr { @for heading in headings { th { (heading) } } }
            @for row in rows { tr { @for cell in row { td { (cell) } } } }
        } }
    }
}
