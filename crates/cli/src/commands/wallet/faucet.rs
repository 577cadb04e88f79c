//! `coppice wallet faucet`

use coppice_market::Instruction;

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice wallet new && coppice wallet faucet";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { order }: Arguments, output: Output) -> Outcome {
    let signer = order.signer().await?;
    order.conclude(&signer, Instruction::Faucet, "The faucet has paid.", output).await
}
