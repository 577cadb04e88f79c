//! `coppice stake deposit`

use coppice_market::{Amount, Instruction};

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
It is free for an account's first 16 orders, and one more for each reward or slash. After that it burns
the network's `order_fee`, so leave that much in the balance.

Example:
  coppice stake deposit 5000000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// How much [default: the network's minimum stake]
    amount: Option<Amount>,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { amount, order }: Arguments, output: Output) -> Outcome {
    let signer = order.signer().await?;
    if let Some(amount) = amount {
        let done = format!("Staked {amount}.");
        return order.conclude(&signer, Instruction::Stake(amount), &done, output).await;
    }
    let least = signer.client().agreed_rules().await?.minimum_stake;
    let done = format!("Staked {least}.");
    order.conclude_for_any_amount(&signer, Instruction::Stake(least), &done, output).await
}
