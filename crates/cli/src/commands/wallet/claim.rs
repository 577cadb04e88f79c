//! `coppice wallet claim`

use coppice_ethereum::{Payout, pay_out};

use crate::failure::Outcome;
use crate::options::{BridgeOptions, GasOptions, Whose};
use crate::output::Output;
use crate::payout;

const EXAMPLES: &str = "\
It pays an address what had been cashed out to it by the last mature balance sheet. Tokens go only to
that address, and your wallet pays for the gas. It is safe to repeat.

Examples:
  coppice wallet claim
  coppice wallet claim 0x5aAe.. --bridge 0x5FbD..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(Arguments { whose, gas, bridge }: Arguments, output: Output) -> Outcome {
    let (owner, bridge) = (whose.address()?, bridge.reader().await?);
    let mut poster = gas.poster(bridge.chain(), whose.keystore.unlock()?, output);
    let is_frozen = bridge.live_state(bridge.chain().latest().await?).await?.is_frozen;
    let paid = pay_out(&mut poster, &bridge, Payout::Claim, Some(owner)).await?;
    let sheet = paid.sheet;
    let nothing =
        format!("{owner} has nothing to claim by balance sheet {sheet}, the last that is mature.");
    payout::report(&paid, &nothing, output)?;
    if is_frozen {
        output.hint(format!("bridge escape {owner}, since the bridge is frozen"));
    }
    Ok(())
}
