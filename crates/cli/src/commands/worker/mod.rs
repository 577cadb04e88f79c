//! `coppice worker`

mod credential;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use coppice_coordinator::Limits;
use coppice_worker::Config;
use tokio::sync::oneshot;

use crate::failure::Outcome;
use crate::options::BackendOptions;
use crate::output::Output;
use crate::runtime::StopSignals;

const DETAILS: &str = "\
A worker stores and checks proofs and witnesses for one coordinator, so that a network's capacity
grows with its machines. Every coordinator has one built in. Add more at any time, with nobody's
consent. Clients must reach --listen, which also serves /healthz, /readyz and /metrics.

On SIGTERM or Ctrl-C it drains: it takes no more uploads, and stops once its coordinator needs
nothing that it holds. A second signal stops it at once.

Example:
  coppice worker issue oak --config north/node.toml --out oak.pem     on the coordinator's machine
  coppice worker --genesis genesis.toml --credential oak.pem --data-dir data";

/// For the link and the disk alone. The worker starts others for clients and for checks.
pub(crate) const THREADS: usize = 2;

#[derive(clap::Args)]
#[command(after_help = DETAILS, args_conflicts_with_subcommands = true)]
#[command(subcommand_negates_reqs = true)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Option<credential::Command>,
    /// The network's genesis file
    #[arg(long, env = "COPPICE_GENESIS", value_name = "FILE", required = true)]
    genesis: Option<PathBuf>,
    /// The credential from `coppice worker issue`. It names the worker and its coordinator
    #[arg(long, env = "COPPICE_CREDENTIAL", value_name = "FILE", required = true)]
    credential: Option<PathBuf>,
    /// Where proofs and witnesses are kept. It must honour fsync
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR", required = true)]
    data_dir: Option<PathBuf>,
    /// Where clients connect
    #[arg(long, env = "COPPICE_LISTEN", value_name = "IP:PORT", default_value = "0.0.0.0:7410")]
    listen: SocketAddr,
    /// Where clients are told to connect [default: --listen, at the IP address that reaches the
    /// coordinator]
    #[arg(long, env = "COPPICE_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_place)]
    advertise: Option<String>,
    /// The coordinator's peer port [default: as the genesis file says]
    #[arg(long, env = "COPPICE_COORDINATOR", value_name = "HOST:PORT", value_parser = parse_place)]
    coordinator: Option<String>,
    /// Its share of the coordinator's uploads, relative to the other workers [default: its cores]
    #[arg(long, env = "COPPICE_WEIGHT", value_name = "N")]
    weight: Option<u32>,
    /// The longest that it drains before it stops
    #[arg(long, env = "COPPICE_DRAIN_TIMEOUT", value_name = "TIME", default_value = "60s")]
    #[arg(value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
    #[command(flatten)]
    backends: BackendOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { listen, advertise, coordinator, weight, drain_timeout, .. } = arguments;
    if let Some(command) = arguments.command {
        return command.run(output);
    }
    let required = |path: Option<PathBuf>| path.expect("clap requires it");
    let config = Config {
        genesis: required(arguments.genesis),
        credential: required(arguments.credential),
        data_dir: required(arguments.data_dir),
        listen,
        advertise,
        coordinator,
        weight,
        drain_timeout,
        backends: arguments.backends.programs(),
        limits: Limits::default(),
    };
    let (mut signals, (drain, asked_to_drain)) = (StopSignals::listen()?, oneshot::channel());
    let two_signals = async {
        signals.next().await;
        let _ = drain.send(());
        signals.next().await;
    };
    tokio::select! {
        ended = coppice_worker::run(config, async { _ = asked_to_drain.await }) => Ok(ended?),
        () = two_signals => Ok(()),
    }
}

fn parse_place(text: &str) -> Result<String, &'static str> {
    let url = format!("https://{text}").parse::<coppice_protocol::RpcUrl>().ok();
    url.map(|url| url.place).filter(|place| place == text).ok_or("write it as host:port")
}
