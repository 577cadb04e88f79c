//! `coppice bridge escape`

use coppice_ethereum::{Payout, pay_out};

use crate::failure::Outcome;
use crate::options::{BridgeOptions, GasOptions, Whose, safe_to_repeat};
use crate::output::Output;
use crate::payout;

const EXAMPLES: &str = "\
It pays what an account had cashed out, held, staked and escrowed by the last mature balance sheet, and
refunds its later deposits. Tokens go only to that account, and your wallet pays for the gas. With
--bridge it needs only an Ethereum node that has the logs since the deployment. It is safe to repeat.

Examples:
  coppice bridge escape --bridge 0x5FbD..
  coppice bridge escape --bridge 0x5FbD.. --all";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    /// Pay every account
    #[arg(long, conflicts_with = "who")]
    all: bool,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(
    Arguments { whose, all, gas, bridge }: Arguments,
    output: Output,
) -> Outcome {
    let owner = if all { None } else { Some(whose.address()?) };
    let bridge = bridge.reader().await?;
    let mut poster = gas.poster(bridge.chain(), whose.keystore.unlock()?, output);
    let paid =
        pay_out(&mut poster, &bridge, Payout::Escape, owner).await.map_err(safe_to_repeat)?;
    let whom = owner.map_or("anybody".into(), |it| it.to_string());
    payout::report(&paid, &format!("The bridge owes nothing more to {whom}."), output)
}
