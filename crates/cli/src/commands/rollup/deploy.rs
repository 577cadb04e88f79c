//! `coppice rollup deploy`

use coppice_proof::{RollupName, Sequence};
use coppice_relay::{Deployed, RollupParties, deploy_rollup};
use serde_json::json;

use crate::failure::Outcome;
use crate::options::{EthereumOptions, GasOptions, KeystoreOptions, NetworkOptions, parse_seconds};
use crate::output::Output;

const EXAMPLES: &str = "\
The contract takes a majority's word, and checks no proof. It pins the rollup's proof system and settings.
It learns the members from the network's bridge if that is on the same chain. Otherwise it gets a roster,
whose governor must announce each change of members. Each run deploys another.

Examples:
  coppice rollup deploy kestrel
  coppice rollup deploy kestrel --from 120 --settler gas --governor 0x5aAe..";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    /// The first batch that it takes. It starts where that batch starts, and leaves orphans out
    #[arg(long, value_name = "N", default_value_t = 0)]
    from: u64,
    /// The only account that may settle: an address, or a wallet's name [default: your wallet]
    #[arg(long, value_name = "WHO")]
    settler: Option<String>,
    /// Who announces the members to a roster [default: your wallet]
    #[arg(long, value_name = "WHO")]
    governor: Option<String>,
    /// How long an announcement is public before it counts
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = parse_seconds)]
    notice: u32,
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
    let Arguments { name, from, settler, governor, notice, keystore, ethereum, gas, network } =
        arguments;
    let resolve = |who: Option<String>| who.map(|it| keystore.resolve_recipient(&it)).transpose();
    let (settler, governor) = (resolve(settler)?, resolve(governor)?);
    let (chain, key) = (ethereum.connect(None).await?, keystore.unlock()?);
    let [settler, governor] = [settler, governor].map(|it| it.unwrap_or(key.address()));
    let mut poster = gas.poster(&chain, key, output).with_patience(network.patience());
    let (client, parties) = (network.client()?, RollupParties { settler, governor, notice });
    let Deployed { contract, roster } =
        deploy_rollup(&client, &mut poster, (name, Sequence(from)), parties).await?;
    let members = roster.map_or("It learns the members from the bridge.".into(), |roster| {
        format!("Its roster is at {roster}, and is governed by {governor}.")
    });
    output.once_applied().print(
        &json!({ "rollup": name, "chain_id": chain.id(), "contract": contract, "roster": roster, "settler": settler }),
        format!("The contract of {name} is at {contract} on chain {}. {members}", chain.id()),
    );
    output.hint(format!("rollup settle {name} --contract {contract} --follow"));
    Ok(())
}
