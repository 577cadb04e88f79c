//! `coppice worker revoke`

use anyhow::Context;
use coppice_coordinator::Revocations;
use coppice_proof::MachineName;
use serde_json::json;

use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
The coordinator drops the worker within about a second, and repairs its blobs from their other
copies. The name can never be used again. To retire a sound worker, stop it first, so that it drains.

Example:
  coppice worker revoke oak --config north/node.toml";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The worker's name
    name: MachineName,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) fn run(Arguments { name, node }: Arguments, output: Output) -> Outcome {
    let revocations = Revocations::of(&node.load()?.0)?;
    let path = revocations.path.display().to_string();
    revocations.add(name).with_context(|| format!("cannot write {path}"))?;
    let text = format!("Revoked worker {name}, in {path}.");
    output.print(&json!({ "worker": name, "revocations": path }), text);
    Ok(())
}
