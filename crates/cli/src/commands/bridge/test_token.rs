//! `coppice bridge test-token`

use coppice_ethereum::{Chain, deploy_test_token, give_ether, mint};
use serde_json::json;

use crate::failure::Outcome;
use crate::options::{EthereumOptions, GasOptions, NetworkOptions, Whose, bridge_in};
use crate::output::Output;

const TOKENS: u128 = 1_000_000;

const EXAMPLES: &str = "\
It works only on anvil's chain, 31337. It gives ether for gas and a million tokens, which anybody can mint.

Examples:
  coppice bridge test-token          of the token that the network's bridge holds
  coppice bridge test-token --new    of a new one, to found a network with";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    whose: Whose,
    /// Deploy a token first, and ask no network
    #[arg(long)]
    new: bool,
    #[command(flatten)]
    ethereum: EthereumOptions,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { whose, new, ethereum, gas, network } = arguments;
    let (account, chain) = (whose.address()?, ethereum.connect(Some(Chain::LOCAL_ID)).await?);
    let known = if new { None } else { Some(bridge_in(&*network.client()?.genesis().await?)?) };
    let mut poster = gas.poster(&chain, whose.keystore.unlock()?, output);
    give_ether(&chain, poster.sender()).await?;
    give_ether(&chain, account).await?;
    let token = match known {
        Some(founding) => founding.contract.token,
        None => deploy_test_token(&mut poster).await?,
    };
    mint(&mut poster, token, account, TOKENS * 10_u128.pow(18)).await?;
    output.once_applied().print(
        &json!({ "account": account, "token": token }),
        format!("Gave {account} ether, and {TOKENS} of the test token at {token}."),
    );
    Ok(())
}
