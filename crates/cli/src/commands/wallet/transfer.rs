//! `coppice wallet transfer`

use coppice_market::{Amount, Instruction};

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Each transfer also burns the network's `order_fee`, so leave that much in the balance.

Example:
  coppice wallet transfer 0x5aAe.. 250000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Whom to pay: an address, or a wallet's name
    to: String,
    /// How much
    amount: Amount,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { to, amount, order }: Arguments, output: Output) -> Outcome {
    let to = order.signing.keystore.resolve_recipient(&to)?;
    let signer = order.signer().await?;
    let fee = signer.client().rules().await?.order_fee;
    let done = format!("Paid {amount} to {to}. A fee of {fee} was burnt.");
    order.conclude(&signer, Instruction::Transfer { to, amount }, &done, output).await
}
