//! `coppice coordinator init`

use std::path::PathBuf;

use coppice_coordinator::Config;
use coppice_ethereum::NodeUrl;
use coppice_protocol::tcp::bind_address;
use coppice_protocol::{Key, Member};
use serde_json::json;

use super::anchor;
use crate::failure::{Failure, Outcome};
use crate::files;
use crate::options::{NetworkOptions, PasswordOptions};
use crate::output::Output;

const EXAMPLES: &str = "\
It prints the coordinator's card: one public line, which is all that the others need of it.
If the folder has a key already, as after a restore, the settings are written for that key.

Examples:
  coppice coordinator init north --host north.example.org
  coppice coordinator init east --host east.example.org --join --rpc-url https://0x5aAe..@north:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The folder to make, for key.json, node.toml, genesis.toml, anchor.toml and the data
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The name or IP address at which everyone else reaches this machine
    #[arg(long)]
    host: String,
    /// The port for clients
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// The port for the other coordinators
    #[arg(long, value_name = "PORT", default_value_t = 7500)]
    peer_port: u16,
    /// Prepare to join a running network: fetch its genesis file and a trust anchor
    #[arg(long)]
    join: bool,
    /// This coordinator's own Ethereum node, which a network with a bridge requires
    #[arg(long, value_name = "URL")]
    ethereum_url: Option<NodeUrl>,
    #[command(flatten)]
    password: PasswordOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { folder, host, port, peer_port, join, ethereum_url, password, network } =
        arguments;
    let (public, peer) = (format!("{host}:{port}"), format!("{host}:{peer_port}"));
    let [keystore, config, copy] =
        ["key.json", "node.toml", "genesis.toml"].map(|it| folder.join(it));
    if config.exists() {
        let advice = "edit it, or choose another folder for another coordinator";
        return Err(Failure::bad_input(
            "wallet_exists",
            format!("{} already exists; {advice}", config.display()),
        ));
    }
    let is_new = !keystore.exists();
    let key = if is_new { Key::random() } else { password.unlock(&keystore)? };
    let address = key.address();
    let member = Member { address, rpc_url: format!("https://{public}"), peer: peer.clone() };
    Member::check_list(&[member]).map_err(|_| {
        Failure::bad_input("usage", "give --host a bare name or address, with IPv6 in brackets")
    })?;

    // Whatever may fail for want of an answer comes first, so that the command can be run again.
    let mut fetched = None;
    if join {
        let client = network.client()?;
        fetched = Some((client.genesis().await?, anchor::fetch(&client).await?));
    }
    files::create_folder(&folder)?;
    if is_new {
        password.lock(&keystore, &key)?;
    }
    let template = Config::template(bind_address(&public), bind_address(&peer));
    // The URL of an Ethereum node may hold a key, also one that is filled in later.
    files::create_secret(&config, &with_ethereum(&template, ethereum_url))?;
    if let Some((genesis, anchor)) = fetched {
        if !copy.exists() {
            files::create(&copy, &genesis.to_toml())?;
        }
        coppice_coordinator::set_anchor(&Config::load(&config)?, &anchor)?;
        if !output.json {
            output.note(&(), anchor::describe(&anchor));
        }
    }

    let (card, config, copy) =
        (format!("{address},{public},{peer}"), config.display(), copy.display());
    let wrote = format!("Wrote {config}, and a key beside it. Back the key up.\n");
    let next = if !is_new {
        format!(
            "Wrote {config}, for the key that is there. If this coordinator has run before, follow \
             \"Restore\" in the runbook, and do not found it again."
        )
    } else if join {
        format!(
            "{wrote}Send the card to the present coordinators, for `coppice coordinator add` or `replace`.\n\
             Meanwhile, start the node. It waits to be let in:\n  coppice node --config {config}"
        )
    } else {
        format!(
            "{wrote}Send the card to whoever runs `coppice genesis new`, and save their file as {copy}.\n\
             Then:\n  coppice genesis found --config {config} --network ID"
        )
    };
    if !output.json {
        output.note(&(), next);
    }
    output.print(&json!({ "address": address, "card": card, "config": config.to_string() }), &card);
    Ok(())
}

fn with_ethereum(template: &str, url: Option<NodeUrl>) -> String {
    let setting = url.map(|url| format!("ethereum = {}\n", toml::Value::from(String::from(url))));
    let lines = template.split_inclusive('\n');
    lines
        .map(|line| setting.as_deref().filter(|_| line.starts_with("#ethereum =")).unwrap_or(line))
        .collect()
}
