//! `coppice worker init`

use std::path::PathBuf;

use coppice_coordinator::{Revocations, saved_anchor};
use coppice_proof::MachineName;
use coppice_protocol::RpcUrl;
use coppice_protocol::tcp::bind_address;
use coppice_protocol::tls::Certificate;
use coppice_worker::server::Config;
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::files;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A worker stores and checks proofs for one coordinator. The folder is all that the worker's machine
needs. It holds no coordinator's key, but the coordinator votes on its workers' word, so keep the
folder as secret as that key.

Example:
  coppice worker init oak --host oak.example.org --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The worker's name, which no other worker of this coordinator has
    name: MachineName,
    /// The name or IP address at which provers and other workers reach the worker's machine
    #[arg(long)]
    host: String,
    /// The worker's port
    #[arg(long, default_value_t = 7410)]
    port: u16,
    /// Where the worker reaches the coordinator's peer port [default: as the membership says]
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: Option<String>,
    /// The folder to make [default: NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, host, port, coordinator, out, node } = arguments;
    let (node, key) = node.load()?;
    let revocations = Revocations::of(&node)?;
    if revocations.contains(name).map_err(|error| files::unreadable(&revocations.path, &error))? {
        let message = format!("worker {name} has been revoked; choose another name");
        return Err(Failure::bad_input("revoked_worker", message));
    }
    let anchor = saved_anchor(&node)?;
    let listed = anchor.voters().find(|member| member.address == key.address());
    let coordinator = coordinator.or_else(|| Some(listed?.peer.clone())).ok_or_else(|| {
        Failure::bad_input("usage", "this coordinator is not a member yet; give --coordinator")
    })?;
    let advertise = format!("{host}:{port}");
    [&advertise, &coordinator].into_iter().try_for_each(|place| check_place(place))?;

    let folder = out.unwrap_or_else(|| name.as_str().into());
    let backends = toml::to_string(&node.backends).map_err(anyhow::Error::from)?;
    let settings = Config::template(&coordinator, bind_address(&advertise), &advertise);
    let credential = Certificate::for_worker(&key, name).to_secret_pem();
    files::create_folder(&folder)?;
    files::create_secret(&folder.join("credential.pem"), &credential)?;
    files::create(&folder.join("genesis.toml"), &files::read_text(&node.genesis)?)?;
    files::create(&folder.join(Config::FILE), &format!("{settings}[backends]\n{backends}"))?;

    let folder = folder.display().to_string();
    let text = format!(
        "Wrote {folder}. Move that folder to {host}, and start the worker there:\n  \
         coppice worker run --config {folder}"
    );
    output.print(&json!({ "worker": name, "coordinator": key.address(), "folder": folder }), text);
    Ok(())
}

fn check_place(place: &str) -> Outcome {
    match format!("https://{place}").parse::<RpcUrl>() {
        Ok(url) if url.place == place => Ok(()),
        _ => Err(Failure::bad_input(
            "usage",
            format!("{place} is not a host and a port; put an IPv6 address in brackets"),
        )),
    }
}
