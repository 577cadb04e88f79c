//! `coppice coordinator resume`

use coppice_protocol::GenesisFile;
use serde_json::json;

use super::anchor::describe;
use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A machine that is restored from a backup looks like one that has been off. So while no majority is
running, a node waits for this command if it has not served within the last hour, or its files are
copies. Run it on one waiting machine after another, until none waits. No restart is needed.

It is your word that the network has acknowledged nothing since this disk. NEVER give it for an
older backup: let the running members reach that node, or use `coppice coordinator rollback`.

Example:
  coppice coordinator resume --config north/node.toml";

/// For data that has not been held against the bridge's latest sheet.
pub(super) const BRIDGE_DECIDES: &str = "\
This network has a bridge, which no operator's word overrides. Data from before the bridge's latest
sheet never serves, since its money may have been paid out. The node's /readyz then says so.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(Arguments { node }: Arguments, output: Output) -> Outcome {
    let (config, _) = node.load()?;
    let anchor = coppice_coordinator::stamp_anchor(&config)?;
    let (change, members) = (anchor.present().serial, anchor.present().addresses());
    let mut text = format!(
        "For an hour, this node may start on its disk's word, with these for the present members.\n{}",
        describe(&anchor)
    );
    if GenesisFile::load(&config.genesis)?.bridge.is_some() {
        text = format!("{}\n{BRIDGE_DECIDES}", text.trim_end());
    }
    output.print(&json!({ "change": change, "members": members }), text);
    Ok(())
}
