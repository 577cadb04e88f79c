//! `coppice wallet authorize`

use coppice_market::Instruction;

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
An account has one hot key at a time. Keep that on the machine that works, and your own key off it.

Example:
  coppice wallet new hot
  coppice wallet authorize hot
  coppice prover run --account hot --owner \"$(coppice wallet address)\"";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The hot key: an address, or a wallet's name
    #[arg(required_unless_present = "revoke")]
    hot_key: Option<String>,
    /// Leave the account without a hot key
    #[arg(long, conflicts_with = "hot_key")]
    revoke: bool,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(
    Arguments { hot_key, revoke, order }: Arguments,
    output: Output,
) -> Outcome {
    let hot_key = hot_key.map(|name| order.signing.keystore.resolve(&name)).transpose()?;
    let done = if revoke { "The hot key is revoked." } else { "The hot key is authorized." };
    order.conclude(&order.signer().await?, Instruction::Authorize(hot_key), done, output).await
}
