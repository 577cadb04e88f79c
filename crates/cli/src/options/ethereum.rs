//! Which Ethereum node to talk to, what its gas may cost, and which bridge is meant.

use coppice_client::Client;
use coppice_ethereum::{BridgeReader, Chain, NodeUrl, Poster};
use coppice_market::BridgeFounding;
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, Key};
use serde_json::json;

use super::network::NetworkOptions;
use crate::failure::{Failure, Outcome};
use crate::output::Output;

const GWEI: u128 = 1_000_000_000;

#[derive(clap::Args)]
pub(crate) struct EthereumOptions {
    /// An Ethereum node's JSON-RPC, over http or https. Put one that holds a key in the variable
    // Clap's errors and help would repeat a URL that it parsed, key and all.
    #[arg(long, env = "COPPICE_ETHEREUM_URL", value_name = "URL", help_heading = "Ethereum")]
    #[arg(hide_env_values = true)]
    ethereum_url: Option<String>,
}

impl EthereumOptions {
    pub(crate) fn is_given(&self) -> bool {
        self.ethereum_url.is_some()
    }

    /// Reaches the node, which must be on the `expected` chain if there is one.
    pub(crate) async fn connect(&self, expected: Option<u64>) -> Outcome<Chain> {
        let advice = "name an Ethereum node with --ethereum-url or COPPICE_ETHEREUM_URL";
        let url = self.ethereum_url.as_ref().ok_or_else(|| Failure::bad_input("usage", advice))?;
        let url: NodeUrl = url.trim().parse().map_err(|it| Failure::bad_input("bad_url", it))?;
        let advice = format!("Check --ethereum-url, which is {url}.");
        Chain::connect(&url, expected).await.map_err(|it| Failure::from(it).if_unanswered(&advice))
    }

    /// The bridge of the `client`'s network, once the contract has been compared with the genesis file.
    pub(crate) async fn bridge_of(&self, client: &Client) -> Outcome<BridgeReader> {
        let founding = bridge_in(&*client.genesis().await?)?;
        let chain = self.connect(Some(founding.contract.chain_id)).await?;
        Ok(BridgeReader::check(chain, founding).await?)
    }
}

/// For work that the contract does only once, however often it is asked.
pub(crate) fn safe_to_repeat(error: coppice_ethereum::Error) -> Failure {
    Failure::from(error).if_unanswered("What was sent may yet be mined. It is safe to repeat this.")
}

pub(crate) fn bridge_in(genesis: &GenesisFile) -> Outcome<BridgeFounding> {
    let advice = "this network was founded without a bridge, so its money is play money";
    genesis.market().bridge.ok_or_else(|| Failure::bad_input("no_bridge", advice))
}

/// The flag of every command that sends a transaction.
#[derive(clap::Args)]
pub(crate) struct GasOptions {
    /// Pay at most so many gwei for a unit of gas, and wait while it costs more
    #[arg(long, env = "COPPICE_MAX_GAS_PRICE", value_name = "GWEI", help_heading = "Ethereum")]
    #[arg(default_value_t = (Poster::MOST_FEE / GWEI) as u64)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    max_gas_price: u64,
}

impl GasOptions {
    /// It tells of its progress on stderr.
    pub(crate) fn poster(&self, chain: &Chain, key: Key, output: Output) -> Poster {
        let poster =
            Poster::new(chain.clone(), key).with_most_fee(u128::from(self.max_gas_price) * GWEI);
        poster.telling(move |it| output.note(&json!({ "progress": it.to_string() }), it))
    }
}

/// The flags of the commands that work when every coordinator is gone.
#[derive(clap::Args)]
pub(crate) struct BridgeOptions {
    /// The bridge's address, so that no coordinator is needed [default: ask the network]
    #[arg(long, env = "COPPICE_BRIDGE", value_name = "ADDRESS", help_heading = "Ethereum")]
    bridge: Option<Address>,
    #[command(flatten)]
    ethereum: EthereumOptions,
    #[command(flatten)]
    pub(crate) network: NetworkOptions,
}

impl BridgeOptions {
    pub(crate) async fn reader(&self) -> Outcome<BridgeReader> {
        match self.bridge {
            Some(address) => {
                Ok(BridgeReader::at(self.ethereum.connect(None).await?, address).await?)
            }
            None => self.ethereum.bridge_of(&self.network.client_that_stays()?).await.map_err(
                |failure| {
                    let advice =
                        "With --bridge ADDRESS this needs no coordinator. The genesis file has it.";
                    failure.if_code("unreachable", advice)
                },
            ),
        }
    }
}
