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
    let was_given = amount.is_some();
    let free =
        signer.client().agreed_account(signer.account(), |it| it.stake.saturating_sub(it.bonded));
    // Asking for something, when nothing is free, gets the refusal that explains why.
    let amount = match amount {
        Some(amount) => amount,
        None => free.await?.max(Amount(1)),
    };
    let done = format!("Unbonding {amount}. After the delay, run `coppice stake withdraw`.");
    match was_given {
        true => order.conclude(&signer, Instruction::Unbond(amount), &done, output).await,
        false => {
            order.conclude_for_any_amount(&signer, Instruction::Unbond(amount), &done, output).await
        }
    }
}
