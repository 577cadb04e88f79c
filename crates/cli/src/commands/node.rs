//! `coppice node`

use std::io;

use anyhow::Context;
use coppice_coordinator::{Config, NodeError, Releases, inherited_key, mark_as_followed};
use futures::FutureExt;

use crate::failure::Outcome;
use crate::options::{NodeOptions, guard_secrets, misnamed_backend};
use crate::output::Output;
use crate::runtime::{StopSignals, ignore_hangups};

const USAGE: &str = "\
coppice node [OPTIONS] --config <FILE>
       coppice node [OPTIONS] --genesis <FILE> --data-dir <DIR>";

const EXAMPLES: &str = "\
The node stops cleanly on SIGTERM or Ctrl-C, and carries on when it is started again. For a new
network, see `coppice genesis --help` first, and to join one, `coppice coordinator --help`.

Examples:
  coppice node --config north/node.toml --password-file /etc/coppice/password
  coppice node --genesis genesis.toml --data-dir data --account north";

/// For the log and the clock alone: one applies entries, and Raft goes on beside it. The node
/// starts others for all else.
pub(crate) const THREADS: usize = 3;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, override_usage = USAGE)]
pub(crate) struct Arguments {
    /// Start on the word of a bare majority, when a coordinator is gone for good and the others
    /// wait for it. Their disks must be sound: after a restore, use `coordinator rollback`
    #[arg(long)]
    trust_disk: bool,
    /// Print the settings that flags, variables and the file add up to, and do not start
    #[arg(long)]
    print_config: bool,
    #[command(flatten)]
    node: NodeOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    ignore_hangups()?;
    guard_secrets();
    let key = inherited_key().context("cannot take the key from the other release's program")?;
    let file = arguments.node.file();
    let (config, key) = arguments.node.load_with(key)?;
    if arguments.print_config {
        output.print(&config, config.to_toml());
        return Ok(());
    }
    let config = Config { trust_disk: arguments.trust_disk, ..config };
    let mut signals = StopSignals::listen()?;
    let releases = Releases::find();
    let misnamed = misnamed_backend(config.backends.clone(), config.genesis.clone());
    let mut outcome = Ok(());
    let stop = async {
        tokio::select! {
            () = signals.next() => tracing::info!("stopping at a signal"),
            failure = misnamed => outcome = Err(failure),
        }
    };
    let ended = coppice_coordinator::run(config.clone(), key.clone(), stop).await;
    match ended {
        Err(NodeError::Superseded) if releases.has_next() => {
            give_way(signals, || releases.execute_next(&key))?;
        }
        Err(NodeError::Premature) => {
            let previous = releases.previous()?;
            mark_as_followed(&config.data_dir).map_err(NodeError::DataDirectory)?;
            let settings = (&config, file.as_deref());
            give_way(signals, || releases.execute_previous(&previous, settings, &key))?;
        }
        // That is no failure, and a supervisor should not start the node again.
        Err(removed @ NodeError::Removed(_)) => tracing::warn!("{removed}"),
        ended => ended?,
    }
    outcome
}

/// Becomes another release's program, unless a stop signal came while the node was stopping.
fn give_way(mut signals: StopSignals, execute: impl FnOnce() -> io::Error) -> Outcome {
    tracing::info!("executing another release");
    drop(crate::Cleanup);
    match signals.next().now_or_never() {
        Some(()) => Ok(()),
        None => Err(anyhow::Error::from(execute()).into()),
    }
}
