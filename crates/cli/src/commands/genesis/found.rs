//! `coppice genesis found`

use serde_json::json;

use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::output::Output;

const EXAMPLES: &str = "\
Run this once on each coordinator, before the network has ever run. A coordinator that has lost its
disk must NOT be founded again: start `coppice node` on the empty directory, and it catches up.

Example:
  coppice genesis found --genesis genesis.toml --data-dir data --account north";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let (config, key) = arguments.node.load()?;
    coppice_coordinator::found(&config, &key).await?;
    let directory = config.data_dir.display().to_string();
    let text = format!("Founded {directory}. Now run `coppice node` with the same flags.");
    output.print(&json!({ "coordinator": key.address(), "data_dir": directory }), text);
    Ok(())
}
