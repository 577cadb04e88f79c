//! `coppice bench history` and `coppice bench snapshots`

use std::time::Duration;

use clap::value_parser;
use coppice_lab::bench::history::{self, Milestone, ReadBack, Returns, Timing};
use coppice_lab::bench::snapshots::{self, Figures};
use coppice_proof::Depth;

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{block_on, this_program, unless_stopped};

#[derive(clap::Subcommand)]
pub(super) enum OverTime {
    /// Measure memory, restarts and the size of history as batches pile up
    #[command(after_help = "Example:\n  coppice bench history --batches 100,1000 --depth 8")]
    History {
        /// After how many final batches in all to measure
        #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "1000,100000")]
        #[arg(value_parser = value_parser!(u64).range(1..))]
        batches: Vec<u64>,
        /// The levels of merges in each tree: 1 makes 3 jobs, and 8 the full 511
        #[arg(long, value_name = "N", default_value_t = 1)]
        #[arg(value_parser = value_parser!(u8).range(..=i64::from(Depth::FULL.get())))]
        depth: u8,
    },
    /// Time acknowledgements during snapshots of 20,000 provers and 300 open batches
    #[command(after_help = "Example:\n  coppice bench snapshots --seconds 120")]
    Snapshots {
        /// How long to measure for, once the market is full
        #[arg(long, value_name = "N", default_value_t = 60)]
        seconds: u32,
    },
}

impl OverTime {
    pub(super) fn run(&self, output: Output) -> Outcome {
        let program = this_program()?;
        match self {
            Self::History { batches, depth } => block_on(async {
                let depth = Depth::new(*depth).expect("the parser has checked it");
                let options = history::Options { program, milestones: batches.clone(), depth };
                let tell = |milestone: &Milestone| output.print(milestone, describe(milestone));
                let read = unless_stopped(history::run(&options, tell)).await??;
                let ReadBack { proofs_checked: proofs, entries_audited: entries } = read;
                output.print(&read, format!("read back {proofs} proofs and {entries} entries"));
                Ok(())
            }),
            Self::Snapshots { seconds } => block_on(async {
                let duration = Duration::from_secs((*seconds).into());
                let figures = unless_stopped(snapshots::run(&program, duration)).await??;
                output.print(&figures, describe_pauses(figures));
                Ok(())
            }),
        }
    }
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

fn describe_pauses(figures: Figures) -> String {
    let Figures { snapshots, snapshot_bytes, writes, p50_ms, p99_ms, worst_ms } = figures;
    format!(
        "snapshots       {snapshots}, of {snapshot_bytes} bytes\n\
         writes          {writes}\n\
         acknowledgement {p50_ms} ms at the median, {p99_ms} ms at p99, {worst_ms} ms at worst"
    )
}
