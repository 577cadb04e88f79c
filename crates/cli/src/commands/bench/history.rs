//! `coppice bench history`

use clap::value_parser;
use coppice_lab::bench::history::{self, Milestone, Options, ReadBack, Returns, Timing};
use coppice_proof::Depth;

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{this_program, unless_stopped};

const EXAMPLES: &str = "\
Example:
  coppice bench history --batches 100,1000 --depth 8";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(super) struct Arguments {
    /// After how many final batches in all to measure
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "1000,100000")]
    #[arg(value_parser = value_parser!(u64).range(1..))]
    batches: Vec<u64>,
    /// The levels of merges in each tree: 1 makes 3 jobs, and 8 the full 511
    #[arg(long, value_name = "N", default_value = "1")]
    depth: Depth,
}

pub(super) async fn run(Arguments { batches, depth }: Arguments, output: Output) -> Outcome {
    let options = Options { program: this_program()?, milestones: batches, depth };
    let tell = |milestone: &Milestone| output.print(milestone, describe(milestone));
    let read = unless_stopped(history::run(&options, tell)).await??;
    let ReadBack { proofs_checked: proofs, entries_audited: entries } = read;
    output.print(&read, format!("read back {proofs} proofs and {entries} entries"));
    Ok(())
}

fn describe(milestone: &Milestone) -> String {
    let Milestone { batches, batches_per_s, memory_mb, restarted_memory_mb, returns, .. } =
        milestone;
    let Returns { restart_ms, first_page_ms, cold_start_ms, wiped_ms, whole_ms } = *returns;
    let [restart, first_page, cold_start, wiped] =
        [restart_ms, first_page_ms, cold_start_ms, wiped_ms]
            .map(|Timing { p50, worst }| format!("{p50} ms at the median, {worst} at worst"));
    format!(
        "after {batches} batches, at {batches_per_s} a second\n  \
           memory           {memory_mb:?} MiB, and {restarted_memory_mb:?} if restarted\n  \
           one restarts     {restart}\n  \
           and reads a page {first_page}\n  \
           all restart      {cold_start}\n  \
           one is wiped     {wiped}, and whole in {whole_ms} ms\n  \
           history          {} bytes a batch, stored in {}",
        milestone.history_bytes_per_batch, milestone.stored_bytes_per_batch
    )
}
