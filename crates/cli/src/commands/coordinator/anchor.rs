//! `coppice coordinator anchor`

use coppice_client::Client;
use coppice_protocol::Anchor;
use serde_json::json;

use crate::failure::Outcome;
use crate::options::{NetworkOptions, NodeOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
The trust anchor says who the members are, so that a removed key cannot mislead a node on an empty
or old disk. The node renews it by itself, and `genesis found` and `coordinator init --join` write
the first. Use this for a member that moves to a new machine, or that was away while half or more
of the others were replaced. Name only a present member that you trust, with its address in the URL.
Without a majority to ask, copy that member's anchor file instead.

Example:
  coppice coordinator anchor --config north/node.toml --rpc-url https://0x5aAe..@east:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { node, network }: Arguments, output: Output) -> Outcome {
    let (config, _) = node.load()?;
    let anchor = fetch(&network.client()?).await?;
    let path = coppice_coordinator::set_anchor(&config, &anchor)?.display().to_string();
    let (change, members) = (anchor.present().serial, anchor.present().addresses());
    let data = json!({ "anchor": path, "change": change, "members": members });
    output.print(&data, format!("Wrote {path}.\n{}", describe(&anchor)));
    Ok(())
}

/// The present members, on the word of the coordinator that `client` asks.
pub(super) async fn fetch(client: &Client) -> Outcome<Anchor> {
    let founders = Anchor::of_founders(&*client.genesis().await?);
    Ok(founders.advanced_to(&client.membership().await?).expect("the client checks the consents"))
}

pub(super) fn describe(anchor: &Anchor) -> String {
    let members = anchor.present().members.iter().map(|member| format!("\n  {}", member.address));
    let (change, members) = (anchor.present().serial, members.collect::<String>());
    format!("The trust anchor is at change {change}. Check that these are the members:{members}")
}
