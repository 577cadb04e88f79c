//! `coppice worker run`

use std::path::PathBuf;

use coppice_worker::server::{self, Config, WorkerError};
use tokio::sync::oneshot;

use crate::failure::Outcome;
use crate::options::{BackendOptions, misnamed_backend};
use crate::runtime::{StopSignals, ignore_hangups};

const EXAMPLES: &str = "\
On SIGTERM or Ctrl-C the worker drains: it takes no more uploads, and stops once its blobs have moved
to its coordinator's other workers. If it then exits with 0, its disk may be deleted. A second signal
stops it at once.

Example:
  coppice worker run --config oak/worker.toml";

/// For the link and the disk alone. The worker starts others for clients, transfers and checks.
pub(super) const THREADS: usize = 2;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The config file, or its folder, from `coppice worker init`
    #[arg(long, env = "COPPICE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Where proofs and witnesses are kept [default: as the config file says]
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(super) async fn run(Arguments { config, data_dir, backends }: Arguments) -> Outcome {
    ignore_hangups()?;
    let mut config =
        Config::load(&if config.is_dir() { config.join(Config::FILE) } else { config })?;
    config.data_dir = data_dir.unwrap_or(config.data_dir);
    config.backends.extend(backends.programs());
    let (mut signals, (drain, asked_to_drain)) = (StopSignals::listen()?, oneshot::channel());
    let two_signals = async {
        signals.next().await;
        _ = drain.send(());
        signals.next().await;
    };
    let misnamed = misnamed_backend(config.backends.clone(), config.genesis.clone());
    tokio::select! {
        failure = misnamed => Err(failure),
        ended = server::run(config, async { _ = asked_to_drain.await }) => Ok(ended?),
        () = two_signals => Err(WorkerError::Undrained.into()),
    }
}
