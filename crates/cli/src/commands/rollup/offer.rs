//! `coppice rollup offer`

use coppice_market::Instruction;
use coppice_proof::RollupName;

use crate::failure::Outcome;
use crate::options::OrderOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
You stay its operator until the other account runs `coppice rollup accept`. Your open batches go on,
and their refunds still come to you.

Examples:
  coppice rollup offer kestrel 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed
  coppice rollup offer kestrel --withdraw";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup, which you operate
    name: RollupName,
    /// Its next operator: an address, or a wallet's name
    #[arg(required_unless_present = "withdraw")]
    to: Option<String>,
    /// Take back an offer that has not been accepted
    #[arg(long, conflicts_with = "to")]
    withdraw: bool,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(Arguments { name, to, order, .. }: Arguments, output: Output) -> Outcome {
    let to = to.map(|who| order.signing.keystore.resolve(&who)).transpose()?;
    let done = match to {
        Some(to) => format!("{name} is offered to {to}, who can now run `coppice rollup accept`."),
        None => format!("{name} is offered to nobody."),
    };
    let instruction = Instruction::OfferRollup { rollup: name, to };
    order.conclude(&order.signer().await?, instruction, &done, output).await
}
