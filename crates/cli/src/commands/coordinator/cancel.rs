//! `coppice coordinator cancel`

use super::consent::ConsentOptions;
use crate::failure::Outcome;
use crate::output::Output;

const EXAMPLES: &str = "\
Example:
  coppice coordinator cancel --keystore north/key.json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    consent: ConsentOptions,
}

pub(crate) async fn run(Arguments { consent }: Arguments, output: Output) -> Outcome {
    consent.cancel(output).await
}
