//! `coppice bridge relay`

use std::net::SocketAddr;

use coppice_ethereum::Posting;
use coppice_relay::{Relay, RelayStep};
use serde_json::json;

use crate::failure::Outcome;
use crate::gauges::Gauges;
use crate::options::{EthereumOptions, GasOptions, KeystoreOptions, NetworkOptions};
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

const EXAMPLES: &str = "\
Without a relay nothing can be claimed, and after the bridge's timeout anybody may freeze it. So at least
two founders should run one. Its wallet only pays for gas, and must send nothing else. It keeps no
file, and waits out any outage.
deploy/prometheus/bridge-alerts.yml has rules for its metrics.

Example:
  coppice bridge relay --account gas --metrics-listen 127.0.0.1:7710";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Serve /healthz, /readyz and /metrics here
    #[arg(long, value_name = "IP:PORT")]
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
    let Arguments { metrics_listen, keystore, ethereum, gas, network } = arguments;
    ignore_hangups()?;
    let (key, client) = (keystore.unlock()?, network.lasting_client()?);
    let (gauges, mut signals) =
        (Gauges::serve("coppice_relay", metrics_listen, output).await?, StopSignals::listen()?);
    let bridge = tokio::select! {
        () = signals.next() => return Ok(()),
        bridge = gauges.until_started(async || ethereum.bridge_of(&client).await) => bridge?,
    };
    let (address, sender) = (bridge.contract().address, key.address());
    let poster = gas.poster(bridge.chain(), key, output);
    let text = format!("Relaying to the bridge at {address}, with the ether of {sender}.");
    output.print_event(&json!({ "bridge": address, "sender": sender }), text);
    let mut told = None;
    let relay = Relay::new(client, poster, bridge).follow(|step| {
        gauges.note(step.map(|RelayStep { posted, is_behind, ether, hindrance, .. }| {
            if let Some(reason) = hindrance.as_ref().filter(|_| hindrance != told) {
                tracing::warn!(
                    "posting goes on, but reporting it or claiming burnt tokens fails: {reason}"
                );
            }
            told = hindrance;
            for Posting { sheet, block } in posted {
                let text = format!("balance sheet {} posted in block {block}", sheet.number);
                output.print_event(&json!({ "sheet": sheet.number, "block": block }), text);
            }
            vec![
                ("behind", "The coordinators have a sheet that the bridge lacks", is_behind.into()),
                ("ether", "What it has left for gas", ether as f64 / 1e18),
            ]
        }));
    });
    tokio::select! {
        () = signals.next() => Ok(()),
        never = relay => match never {},
    }
}
