//! `coppice bench market`

use coppice_lab::bench::market::{self, Figures, Size};

use crate::output::Output;

const EXAMPLES: &str = "\
Without options it measures four sizes, up to 100,000 provers and 1,000 rollups. That takes about two \
minutes and 2 GB of memory.

Examples:
  coppice bench market
  coppice bench market --provers 20000 --rollups 100 --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(super) struct Arguments {
    /// Measure one market, with so many provers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    provers: Option<u64>,
    /// That market's rollups
    #[arg(long, value_name = "N", default_value_t = 3, requires = "provers", value_parser = clap::value_parser!(u64).range(1..=10_000))]
    rollups: u64,
    /// How many batches each of them has waiting at the start
    #[arg(long, value_name = "N", default_value_t = 0, requires = "provers", value_parser = clap::value_parser!(u64).range(..=10_000))]
    backlog: u64,
}

pub(super) fn run(Arguments { provers, rollups, backlog }: Arguments, output: Output) {
    let chosen = provers.map(|provers| vec![Size { provers, rollups, backlog }]);
    let mut first_us = None;
    for figures in chosen.unwrap_or(Size::USUAL.into()).into_iter().map(market::run) {
        output.print(&figures, describe(figures, first_us));
        first_us.get_or_insert(figures.command_us);
    }
}

fn describe(figures: Figures, first_us: Option<f64>) -> String {
    let Figures { size: Size { provers, rollups, .. }, open_batches, command_us, .. } = figures;
    let Figures { longest_stall_ms, copy_ms, report_read_us, page_read_us, tree_read_us, .. } =
        figures;
    let growth = first_us.map(|first| format!(", {:.2} times the first", command_us / first));
    format!(
        "{provers} provers, {rollups} rollups, {open_batches} open batches\n  \
         a command      {command_us} us{}\n  \
         longest stall  {longest_stall_ms} ms; {copy_ms} ms for a copy of the market\n  \
         reads          {report_read_us} us for a prover, {page_read_us} us for 100, {tree_read_us} us for a tree",
        growth.unwrap_or_default()
    )
}
