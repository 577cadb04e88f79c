//! `coppice bench snapshots`

use std::time::Duration;

use coppice_lab::bench::snapshots::{self, Figures};

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{this_program, unless_stopped};

const EXAMPLES: &str = "\
Example:
  coppice bench snapshots --seconds 120";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(super) struct Arguments {
    /// How long to measure for, once the market is full
    #[arg(long, value_name = "N", default_value_t = 60)]
    seconds: u32,
}

pub(super) async fn run(Arguments { seconds }: Arguments, output: Output) -> Outcome {
    let duration = Duration::from_secs(seconds.into());
    let figures = unless_stopped(snapshots::run(&this_program()?, duration)).await??;
    output.print(&figures, describe(figures));
    Ok(())
}

fn describe(figures: Figures) -> String {
    let Figures { snapshots, snapshot_bytes, writes, p50_ms, p99_ms, worst_ms } = figures;
    format!(
        "snapshots       {snapshots}, of {snapshot_bytes} bytes\n\
         writes          {writes}\n\
         acknowledgement {p50_ms} ms at the median, {p99_ms} ms at p99, {worst_ms} ms at worst"
    )
}
