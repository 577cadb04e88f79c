//! `coppice coordinator add`

use coppice_market::Member;

use super::consent::ConsentOptions;
use crate::failure::Outcome;
use crate::options::parse_card;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice coordinator add $(cat west.card) $(cat up.card) --keystore north/key.json --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Each newcomer: its key's address, where clients reach it, and where its peers do
    #[arg(required = true, value_name = "ADDRESS,HOST:PORT,HOST:PORT", value_parser = parse_card)]
    newcomers: Vec<Member>,
    #[command(flatten)]
    consent: ConsentOptions,
}

pub(crate) async fn run(Arguments { newcomers, consent }: Arguments, output: Output) -> Outcome {
    consent.give(&[], newcomers, output).await
}
