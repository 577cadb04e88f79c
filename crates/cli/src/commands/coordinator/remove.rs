//! `coppice coordinator remove`

use coppice_proof::Address;

use super::consent::ConsentOptions;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice coordinator remove 0x5aAe.. --keystore north/key.json --wait";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Who is to leave. Their keys can never serve again
    #[arg(required = true, value_name = "ADDRESS")]
    leavers: Vec<Address>,
    #[command(flatten)]
    consent: ConsentOptions,
}

pub(crate) async fn run(Arguments { leavers, consent }: Arguments, output: Output) -> Outcome {
    consent.give(&leavers, Vec::new(), output).await
}
