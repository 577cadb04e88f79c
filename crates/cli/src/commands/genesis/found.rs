//! `coppice genesis found`

use coppice_protocol::{GenesisFile, NetworkId};
use serde_json::json;

use super::bridge;
use crate::failure::{Failure, Outcome};
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Run this once on each coordinator, before the network has ever run. A coordinator that has lost its
disk must NOT be founded again: start `coppice node` on the empty directory, and it catches up.

Example:
  coppice genesis found --config north/node.toml --network 0x9f2c..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The id that the founders agreed on. A genesis file with any other is refused
    #[arg(long, env = "COPPICE_NETWORK", value_name = "ID")]
    network: Option<NetworkId>,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let (config, key) = arguments.node.load()?;
    let genesis = GenesisFile::load(&config.genesis)?;
    let network = genesis.id();
    if let Some(agreed) = arguments.network.filter(|agreed| *agreed != network) {
        let file = config.genesis.display();
        let advice = format!(
            "{file} is of network {network}, not {agreed}; compare it with the other founders' copies"
        );
        return Err(Failure::bad_input("wrong_network", advice));
    }
    let terms = bridge::check(&genesis, config.ethereum.as_ref()).await?;
    coppice_coordinator::found(&config, &key).await?;
    let directory = config.data_dir.display().to_string();
    let text = format!(
        "Founded {directory}, for network {network}.\n{}Now run `coppice node` with the same settings.",
        terms.map(bridge::describe).unwrap_or_default()
    );
    let data = json!({ "coordinator": key.address(), "network": network, "data_dir": directory, "bridge": terms });
    output.print(&data, text);
    Ok(())
}
