//! `coppice node`

use coppice_coordinator::{Config, NodeError};

use crate::failure::Outcome;
use crate::options::NodeOptions;
use crate::runtime::StopSignals;

const EXAMPLES: &str = "\
The node stops cleanly on SIGTERM or Ctrl-C, and carries on when it is started again. For a new
network, see `coppice genesis --help` first, and to join one, `coppice coordinator --help`.

Examples:
  coppice node --genesis genesis.toml --data-dir data --account north
  coppice node --config node.toml --password-file /etc/coppice/password";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// Start on the word of a bare majority, when a coordinator is gone for good and the others
    /// wait for it. Acknowledged writes are lost if a disk in that majority is old
    #[arg(long)]
    trust_disk: bool,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments) -> Outcome {
    let (config, key) = arguments.node.load()?;
    let config = Config { trust_disk: arguments.trust_disk, ..config };
    let mut signals = StopSignals::listen()?;
    match coppice_coordinator::run(config, key, signals.next()).await {
        // That is no failure, and a supervisor should not start the node again.
        Err(removed @ NodeError::Removed(_)) => tracing::warn!("{removed}"),
        ended => ended?,
    }
    Ok(())
}
