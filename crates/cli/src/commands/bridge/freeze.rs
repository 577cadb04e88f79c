//! `coppice bridge freeze`

use coppice_ethereum::freeze;
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::options::{BridgeOptions, GasOptions, KeystoreOptions, safe_to_repeat};
use crate::output::Output;

const EXAMPLES: &str = "\
A freeze ends deposits, balance sheets, certificates and the network, and undoes every payment since the
last mature sheet. The guardian may freeze at any time, and anybody once no sheet has come, or a deposit
has gone unread, for the bridge's timeout. A multisig calls `freeze()` on the bridge instead.

Example:
  coppice bridge freeze --for-good --bridge 0x5FbD.. --account guardian";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Do it. Without this, it only says what a freeze would undo
    #[arg(long)]
    for_good: bool,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    bridge: BridgeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { for_good, keystore, gas, bridge } = arguments;
    let bridge = bridge.reader().await?;
    let address = bridge.contract().address;
    if !for_good {
        let mature = bridge.last_mature(bridge.chain().latest().await?).await?;
        let advice = format!(
            "a freeze ends the bridge at {address} and its network, and undoes every payment since \
             balance sheet {mature}; add --for-good to do that"
        );
        return Err(Failure::bad_input("not_confirmed", advice));
    }
    let mut poster = gas.poster(bridge.chain(), keystore.unlock()?, output);
    let finalized = freeze(&mut poster, &bridge).await.map_err(safe_to_repeat)?;
    let sheet = poster.persist(|| bridge.last_mature(finalized)).await.map_err(safe_to_repeat)?;
    let text = format!("The bridge at {address} is frozen. It pays by balance sheet {sheet}.");
    output.once_applied().print(&json!({ "bridge": address, "sheet": sheet }), text);
    output.hint(format!("bridge escape --all --bridge {address}"));
    Ok(())
}
