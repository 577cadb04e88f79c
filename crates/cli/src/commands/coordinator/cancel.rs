//! `coppice coordinator cancel`

use super::consent::ConsentOptions;
use crate::failure::Outcome;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    consent: ConsentOptions,
}

/// A change is given up by agreeing instead on the members that there are.
pub(crate) async fn run(Arguments { consent }: Arguments, output: Output) -> Outcome {
    consent.give(&[], Vec::new(), output).await
}
