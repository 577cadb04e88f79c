//! `coppice rollup settle`

use std::net::SocketAddr;

use coppice_proof::{Address, RollupName, Sequence};
use coppice_relay::{Settled, Settler, SettlerStep};
use serde_json::{Value, json};

use crate::failure::Outcome;
use crate::gauges::Gauges;
use crate::options::{EthereumOptions, GasOptions, KeystoreOptions, NetworkOptions};
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

const EXAMPLES: &str = "\
It takes the rollup's final batches to its contract, leaves out those that a rewind has orphaned, and
reports each once Ethereum has finalized it. A settled state is never undone, so do not rewind past one.
The wallet must be the contract's settler, and send nothing else. It keeps no file, and is safe to repeat.

Examples:
  coppice rollup settle kestrel --contract 0x5FbD.. --follow
  coppice rollup settle kestrel --contract 0x5FbD.. --through 12";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    /// Its contract, from `coppice rollup deploy`
    #[arg(long, env = "COPPICE_ROLLUP_CONTRACT", value_name = "ADDRESS")]
    contract: Address,
    /// Go on with each batch that becomes final, through any outage, until it is stopped
    #[arg(long)]
    follow: bool,
    /// Settle no batch after this one
    #[arg(long, value_name = "N", conflicts_with = "follow")]
    through: Option<u64>,
    /// Serve /healthz, /readyz and /metrics here
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    metrics_listen: Option<SocketAddr>,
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
    let Arguments {
        name,
        contract,
        follow,
        through,
        metrics_listen,
        keystore,
        ethereum,
        gas,
        network,
    } = arguments;
    let (client, key) = (network.lasting_client()?, keystore.unlock()?);
    let start = async || -> Outcome<Settler> {
        let poster = gas.poster(&ethereum.connect(None).await?, key.clone(), output);
        let poster = poster.with_patience(network.patience());
        Ok(Settler::new(client.clone(), poster, name, contract).await?)
    };
    let line = |Settled { sequence, block }| -> (Value, String) {
        let batch = format!("{name}/{sequence}");
        (json!({ "batch": batch, "block": block }), format!("{batch} settled in block {block}"))
    };
    if !follow {
        let settler = start().await?;
        let asked = through.map_or(u64::MAX, |last| last.saturating_add(1));
        let (end, mut count) = (client.rollup(name).await?.next_final.min(Sequence(asked)), 0);
        let tell = |settled| {
            let (data, text) = line(settled);
            output.once_applied().print(&data, text);
            count += 1;
        };
        settler.catch_up(end, tell).await?;
        if count == 0 {
            output.note(
                &json!({ "settled": 0 }),
                format!("No final batch of {name} waits to be settled."),
            );
        }
        return Ok(());
    }
    ignore_hangups()?;
    let (gauges, mut signals) =
        (Gauges::serve("coppice_settler", metrics_listen, output).await?, StopSignals::listen()?);
    let settler = tokio::select! {
        () = signals.next() => return Ok(()),
        settler = gauges.until_started(start) => settler?,
    };
    let following = settler.follow(|step| {
        gauges.note(step.map(|SettlerStep { settled, waiting }| {
            settled.into_iter().map(line).for_each(|(data, text)| output.print_event(&data, text));
            vec![(
                "waiting_batches",
                "Final batches that have yet to settle for good",
                waiting as f64,
            )]
        }));
    });
    tokio::select! {
        () = signals.next() => Ok(()),
        never = following => match never {},
    }
}
