//! `coppice stake unbond`

use coppice_market::{Amount, Instruction};

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice stake unbond && coppice stake withdraw --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much [default: all that no lease has bonded]
    amount: Option<Amount>,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { amount, order }: Arguments, output: Output) -> Outcome {
    let signer = order.signer().await?;
    let account = signer.client().account(signer.account()).await?;
    let was_given = amount.is_some();
    // Asking for something, when nothing is free, gets the refusal that explains why.
    let amount = amount.unwrap_or(account.stake.saturating_sub(account.bonded).max(Amount(1)));
    let done = format!("Unbonding {amount}. After the delay, run `coppice stake withdraw`.");
    match was_given {
        true => order.conclude(&signer, Instruction::Unbond(amount), &done, output).await,
        false => {
            order.conclude_for_any_amount(&signer, Instruction::Unbond(amount), &done, output).await
        }
    }
}
