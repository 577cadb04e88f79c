//! `coppice wallet balance`

use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice wallet balance
  coppice wallet balance 0x5aAe.. --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { whose, network }: Arguments, output: Output) -> Outcome {
    let account = Account::read(&network.client()?, whose.address()?).await?;
    output.print(&account, &account);
    Ok(())
}
