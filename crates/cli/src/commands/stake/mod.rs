//! `coppice stake`

mod deposit;
mod refill;
mod show;
mod unbond;
mod withdraw;

use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Stake leaves in two steps, so that it stays within reach of a slash for a while.

Examples:
  coppice stake deposit              enough to start proving
  coppice stake unbond               all that no lease has bonded
  coppice stake withdraw --wait      once the delay has passed";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Command {
    /// Move money from your balance into stake
    Deposit(deposit::Arguments),
    /// Stake what is missing of a target, as rewards come in
    Refill(refill::Arguments),
    /// Start the delay after which stake may be withdrawn
    Unbond(unbond::Arguments),
    /// Move unbonded stake back to your balance
    Withdraw(withdraw::Arguments),
    /// Show an account's stake, and the network's rules for it
    #[command(alias = "status")]
    Show(show::Arguments),
}

impl Command {
    pub(crate) async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Deposit(arguments) => deposit::run(arguments, output).await,
            Self::Refill(arguments) => refill::run(arguments, output).await,
            Self::Unbond(arguments) => unbond::run(arguments, output).await,
            Self::Withdraw(arguments) => withdraw::run(arguments, output).await,
            Self::Show(arguments) => show::run(arguments, output).await,
        }
    }
}
