//! `coppice genesis show`

use std::path::PathBuf;

use coppice_protocol::GenesisFile;
use serde_json::json;

use super::annotations::annotated;
use crate::failure::Outcome;
use crate::options::NetworkOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  coppice genesis show genesis.toml       check a file, and compare its id with the others'
  coppice genesis show > genesis.toml     keep a copy of the network's";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// A genesis file [default: ask the network for its own]
    file: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let genesis = match &arguments.file {
        Some(path) => GenesisFile::load(path)?.into(),
        None => arguments.network.client()?.genesis().await?,
    };
    let id = genesis.id();
    let text = format!("# Network {id}\n{}", annotated(&genesis));
    output.print(&json!({ "network": id, "genesis": genesis }), text);
    Ok(())
}
