//! `coppice rollup accept`

use coppice_market::Instruction;
use coppice_proof::RollupName;

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
From then on only you can submit and abandon its batches, and you pay for the new ones.

Example:
  coppice rollup accept kestrel";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup, which its operator has offered to you
    name: RollupName,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { name, order }: Arguments, output: Output) -> Outcome {
    let done = format!("You operate {name}.");
    order.conclude(&order.signer().await?, Instruction::AcceptRollup(name), &done, output).await
}
