//! `coppice coordinator replace`

use coppice_market::Member;
use coppice_proof::Address;

use super::consent::ConsentOptions;
use crate::failure::Outcome;
use crate::options::parse_card;
use crate::output::Output;

const EXAMPLES: &str = "\
To move a node to another host or port, give its own address and a card with that same address.

Example:
  coppice coordinator replace 0x5aAe.. $(cat west.card) --keystore north/key.json --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Who is to leave, dead or alive. Its key can never serve again, unless the card has it
    #[arg(value_name = "ADDRESS")]
    leaver: Address,
    /// The newcomer: its key's address, where clients reach it, and where its peers do
    #[arg(value_name = "ADDRESS,HOST:PORT,HOST:PORT", value_parser = parse_card)]
    newcomer: Member,
    #[command(flatten)]
    consent: ConsentOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    arguments.consent.give(&[arguments.leaver], vec![arguments.newcomer], output).await
}
