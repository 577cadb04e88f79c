//! `coppice wallet balance`

use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;

#[derive(clap::Args)]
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
