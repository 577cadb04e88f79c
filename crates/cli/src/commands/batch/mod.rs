//! `coppice batch`

mod abandon;
mod certificate;
mod list;
mod progress;
mod proof;
mod quote;
mod spans;
mod standing;
mod status;
mod submit;
mod terms;
mod verify;
mod watch;
mod witnesses;

pub(super) use watch::describe;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
A batch is named by its rollup and number, such as demo/0. After an abandon the number is used
again, and means the latest batch; demo/0@1 means the one of epoch 1, which followed one abandon.

Examples:
  coppice batch submit --rollup demo --wait transactions.txt
  coppice batch status demo/0
  coppice batch list demo
  coppice batch watch kestrel
  coppice batch proof demo/0
  coppice batch abandon demo/1";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Submit a file of transactions to be proved
    Submit(Box<submit::Arguments>),
    /// Show how far a batch has come, level by level
    #[command(alias = "show")]
    Status(status::Arguments),
    /// List a rollup's latest batches, with their labels, costs and latencies
    List(list::Arguments),
    /// Follow one batch until it is final, or all the batches of a rollup
    Watch(watch::Arguments),
    /// Download a final batch's proof
    Proof(proof::Arguments),
    /// Get a majority's signatures of a final batch, for a contract on Ethereum
    Certificate(certificate::Arguments),
    /// Check a proof against your own transactions, offline
    Verify(verify::Arguments),
    /// Give up a batch that is not final, and every batch after it
    Abandon(abandon::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Submit(arguments) => submit::run(*arguments, output).await,
            Self::Status(arguments) => status::run(arguments, output).await,
            Self::List(arguments) => list::run(arguments, output).await,
            Self::Watch(arguments) => watch::run(arguments, output).await,
            Self::Proof(arguments) => proof::run(arguments, output).await,
            Self::Certificate(arguments) => certificate::run(arguments, output).await,
            Self::Verify(arguments) => verify::run(arguments, output),
            Self::Abandon(arguments) => abandon::run(arguments, output).await,
        }
    }
}
