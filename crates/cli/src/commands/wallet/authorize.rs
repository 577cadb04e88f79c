//! `coppice wallet authorize`

use coppice_market::Instruction;

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Keep a hot key on the machine that works, and your own key off it. Without --add the new key takes the
place of all others, whose machines stop at once. To change keys under load, add the new one, restart
each daemon with it, and then revoke the old one. An account may have 8.

Examples:
  coppice wallet new hot
  coppice wallet authorize hot
  coppice prover run --account hot --owner \"$(coppice wallet address)\"
  coppice wallet authorize --add next
  coppice wallet authorize --revoke hot";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The hot key: an address, or a wallet's name
    #[arg(required_unless_present = "revoke")]
    hot_key: Option<String>,
    /// Keep the account's other hot keys
    #[arg(long, conflicts_with = "revoke")]
    add: bool,
    /// Revoke this key, or every hot key if none is named
    #[arg(long)]
    revoke: bool,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(
    Arguments { hot_key, add, revoke, order }: Arguments,
    output: Output,
) -> Outcome {
    let hot_key = hot_key.map(|name| order.signing.keystore.resolve(&name)).transpose()?;
    let done = if revoke { "The hot key is revoked." } else { "The hot key is authorized." };
    let instruction = match hot_key {
        Some(key) if add => Instruction::AddHotKey(key),
        Some(key) if revoke => Instruction::RevokeHotKey(key),
        only => Instruction::Authorize(only),
    };
    order.conclude(&order.signer().await?, instruction, done, output).await
}
