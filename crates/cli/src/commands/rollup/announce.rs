//! `coppice rollup announce`

use coppice_ethereum::RollupReader;
use coppice_market::Timestamp;
use coppice_proof::{Address, RollupName};
use serde_json::json;

use crate::failure::Outcome;
use crate::options::{EthereumOptions, GasOptions, KeystoreOptions, NetworkOptions};
use crate::output::Output;
use crate::time::date;

const EXAMPLES: &str = "\
Only a contract with a roster needs it, and only its governor may. `coppice rollup settle` makes the
members count once the notice has run out. Meanwhile it goes on while a majority of the old ones remain.

Example:
  coppice rollup announce kestrel --contract 0x5FbD.. --account governor";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    /// Its contract
    #[arg(long, env = "COPPICE_ROLLUP_CONTRACT", value_name = "ADDRESS")]
    contract: Address,
    #[command(flatten)]
    keystore: KeystoreOptions,
    #[command(flatten)]
    ethereum: EthereumOptions,
    #[command(flatten)]
    gas: GasOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, contract, keystore, ethereum, gas, network } = arguments;
    let (client, chain) = (network.client()?, ethereum.connect(None).await?);
    let rollup =
        RollupReader::at(chain.clone(), contract, client.genesis().await?.id(), name).await?;
    let members = client.agreed_membership().await?.present().addresses();
    let mut poster =
        gas.poster(&chain, keystore.unlock()?, output).with_patience(network.patience());
    let due = rollup.announce(&mut poster, &members).await?.map(|it| Timestamp(it * 1000));
    let text = due.map_or("The contract knows the present members.".into(), |due| {
        format!("Announced the {} present members. They count from {}.", members.len(), date(due))
    });
    output.once_applied().print(&json!({ "members": members, "due_at": due }), text);
    Ok(())
}
