//! `coppice coordinator resume`

use serde_json::json;

use super::anchor::describe;
use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
A machine that is restored from a backup looks like one that has rebooted. If it was one of only one
or two members then, it could start a network of its own beside the present one. So when all the
machines of such a network have rebooted, it waits until this command is run on one of them. So do
the nodes of any network when most of its machines are seen to have been restored.

NEVER run it on a machine that was restored from before a change of members. Let the present members
reach that node, and it catches up by itself. Either way the node need not be restarted.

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
