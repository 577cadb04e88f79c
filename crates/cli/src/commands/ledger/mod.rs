//! `coppice ledger`

mod entry;
mod export;
mod follow;
mod list;
mod scan;
mod search;
mod slash;
mod statement;
mod totals;

pub(super) use self::statement::read_statement;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice ledger list default                 the entries of your own wallet
  coppice ledger follow --json
  coppice ledger slash kestrel/12/0.37/0";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// List movements of money, oldest first
    List(list::Arguments),
    /// Add up what an account received and paid, day by day
    Totals(totals::Arguments),
    /// Write an account's sums as CSV, by day, machine, rollup and reason
    Export(export::Arguments),
    /// Print movements of money as they happen
    Follow(follow::Arguments),
    /// Show why a lease was slashed, and check the evidence
    Slash(slash::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::List(arguments) => list::run(arguments, output).await,
            Self::Totals(arguments) => totals::run(arguments, output).await,
            Self::Export(arguments) => export::run(arguments, output).await,
            Self::Follow(arguments) => follow::run(arguments, output).await,
            Self::Slash(arguments) => slash::run(arguments, output).await,
        }
    }
}
