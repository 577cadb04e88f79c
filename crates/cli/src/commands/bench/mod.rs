//! `coppice bench`

mod history;
mod market;
mod snapshots;
mod throughput;

use crate::failure::Outcome;
use crate::output::Output;

const DETAILS: &str = "\
Five real coordinators run with fsync, signatures and vetting on. They are saturated by 1,200 slots \
whose proofs take next to no work, on batches of 256 transactions, and every final proof is checked.

The coordinators' data goes under TMPDIR, which should be on the disk that you mean to measure. \
With --proof-bytes 250000 it needs 11 GB free, and on a fast disk 0.6 GB more for each core.

Examples:
  coppice bench
  coppice bench --slots 8
  coppice bench --proof-bytes 250000 --json";

#[derive(clap::Args)]
#[command(after_help = DETAILS, args_conflicts_with_subcommands = true)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    throughput: throughput::Arguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measure memory, restarts and the size of history as batches pile up
    History(history::Arguments),
    /// Time a command in the market alone, as provers, rollups and open batches grow
    Market(market::Arguments),
    /// Time acknowledgements during snapshots of 20,000 provers and 300 open batches
    Snapshots(snapshots::Arguments),
}

pub(crate) async fn run(Arguments { command, throughput }: Arguments, output: Output) -> Outcome {
    match command {
        Some(Command::History(arguments)) => history::run(arguments, output).await,
        Some(Command::Market(arguments)) => {
            market::run(arguments, output);
            Ok(())
        }
        Some(Command::Snapshots(arguments)) => snapshots::run(arguments, output).await,
        None => throughput::run(throughput, output).await,
    }
}
