//! `coppice coordinator resume`

use serde_json::json;

use super::anchor::describe;
use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A machine that is restored from a backup looks like one that has rebooted. If the members have changed
since, it could help to start a second network beside the present one. So when most machines of a
network have rebooted at once, their nodes wait. Run this on one after another, until none does.

NEVER run it on a machine that was restored from before a change of members, unless every present
member is running and reaches it. Mostly it then catches up by itself. No node need be restarted.

Example:
  coppice coordinator resume --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(Arguments { node }: Arguments, output: Output) -> Outcome {
    let (config, _) = node.load()?;
    let anchor = coppice_coordinator::seal_anchor(&config)?;
    let (change, members) = (anchor.present().serial, anchor.present().addresses());
    let text = format!(
        "Until this machine reboots, its node takes these for the present members.\n{}",
        describe(&anchor)
    );
    output.print(&json!({ "change": change, "members": members }), text);
    Ok(())
}
