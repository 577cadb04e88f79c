//! `coppice bridge deploy`

use std::path::PathBuf;

use coppice_ethereum::{BridgeTerms, deploy_bridge};
use coppice_market::Amount;
use coppice_protocol::GenesisFile;
use serde_json::json;

use crate::failure::Outcome;
use crate::options::{
    EthereumOptions, GasOptions, KeystoreOptions, bridge_in, parse_seconds, safe_to_repeat,
};
use crate::output::Output;

const EXAMPLES: &str = "\
The genesis file names the bridge's address, which is that of the deployer's next contract. So use that
wallet, and send nothing else from it in between. Only the cap can ever change. It is safe to repeat.

Example:
  coppice bridge deploy genesis.toml --guardian 0x5aAe.. --account deployer";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The network's genesis file
    genesis: PathBuf,
    /// Who may freeze it at any time: an address, or a wallet's name. Use a multisig of cold keys
    #[arg(long, value_name = "WHO")]
    guardian: String,
    /// The most that deposits may leave in it, in the ledger's units. The guardian can raise it
    #[arg(long, value_name = "AMOUNT", default_value = "1000000000000")]
    cap: Amount,
    /// From the posting of a balance sheet until it pays. The guardian must act within it
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = parse_seconds)]
    dispute_period: u32,
    /// How long it may go without a balance sheet before anybody can freeze it
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = parse_seconds)]
    freeze_after: u32,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    ethereum: EthereumOptions,
    #[command(flatten)]
    gas: GasOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { genesis, guardian, cap, dispute_period, freeze_after, keystore, ethereum, gas } =
        arguments;
    let file = GenesisFile::load(&genesis)?;
    let (founding, guardian) = (bridge_in(&file)?, keystore.resolve_recipient(&guardian)?);
    let terms = BridgeTerms { cap, guardian, dispute_period, timeout: freeze_after };
    let chain = ethereum.connect(Some(founding.contract.chain_id)).await?;
    let mut poster = gas.poster(&chain, keystore.unlock()?, output);
    let founders = file.coordinators.iter().map(|it| it.address).collect();
    deploy_bridge(&mut poster, founding, &founders, terms).await.map_err(safe_to_repeat)?;
    let (address, network) = (founding.contract.address, file.id());
    output.once_applied().print(
        &json!({ "bridge": founding.contract, "network": network, "terms": terms }),
        format!("The bridge of network {network} is at {address}. Its guardian is {guardian}."),
    );
    output.hint(format!("genesis found --genesis {}", genesis.display()));
    Ok(())
}
