//! `coppice stake show`

use coppice_market::{Amount, Rules, Span};
use serde::Serialize;

use crate::account::Account;
use crate::failure::Outcome;
use crate::options::{NetworkOptions, Whose};
use crate::output::Output;
use crate::time::length;

const EXAMPLES: &str = "\
Example:
  coppice stake show 0x5aAe..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Serialize)]
struct Stake {
    #[serde(flatten)]
    account: Account,
    minimum_stake: Amount,
    unbonding_delay: Span,
}

pub(crate) async fn run(Arguments { whose, network }: Arguments, output: Output) -> Outcome {
    let client = network.client()?;
    let account = Account::read(&client, whose.address()?).await?;
    let Rules { minimum_stake, unbonding_delay, .. } = client.rules().await?;

    let mut table = account.table();
    if account.view.stake == Amount::ZERO {
        table.field("stake", "none; add some with `coppice stake deposit`");
    }
    table.field("minimum stake", minimum_stake).field("unbonding delay", length(unbonding_delay));
    output.print(&Stake { account, minimum_stake, unbonding_delay }, table);
    Ok(())
}
