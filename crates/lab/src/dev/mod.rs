//! A whole network on this machine, to try Coppice against.
//!
//! It is a drill that never ends and judges nothing: the same `Cluster`, `Fleet` and operators,
//! with a faucet for newcomers and ports that other commands can guess. A coordinator that a
//! curious user kills is started again. With a chain it has a bridge in place of the faucet, a relay,
//! and a contract for each rollup.

mod ethereum;
mod home;
mod news;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use coppice_backend::Programs;
use coppice_client::Client;
use coppice_proof::SystemName;
use coppice_protocol::GenesisFile;
use futures::future::try_join_all;
use tokio::time::sleep;

pub use home::SetupError;
pub use news::{News, Pulse};

use crate::live::chain::LocalBridge;
use crate::live::cluster::{Cluster, DEFAULT_PORT, Node};
use crate::live::fleet::Fleet;
use crate::live::operator::Operator;
use crate::live::{Backends, Recorder, RunDirectory, Stage};

/// Few enough processes for a laptop, and still several to lose one of.
const PROVERS_PER_PROCESS: usize = 150;

/// Long enough to watch the others carry on without it.
const RESTART_DELAY: Duration = Duration::from_secs(5);

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often each node is given its operator's word, by the wall clock.
const VOUCHING_INTERVAL: Duration = Duration::from_secs(60);

/// Where a dev network that was started without flags serves its clients.
pub fn default_urls() -> Vec<String> {
    (DEFAULT_PORT..).take(5).map(|port| format!("https://127.0.0.1:{port}")).collect()
}

/// What the user may choose. A network that is resumed keeps its port and scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the network between runs. Without it, the network is deleted at the end.
    pub data_dir: Option<PathBuf>,
    /// The first of its ports: one for each coordinator's clients, then one for each one's peers.
    pub port: Option<u16>,
    /// A scenario file to play instead of the built-in one.
    pub scenario: Option<PathBuf>,
    /// Proof systems that it offers besides the stand-in.
    pub backends: Backends,
    /// Whether its money is a token on a local chain, which takes the port after the peers'.
    pub has_chain: bool,
}

/// A dev network's files. Dropping it kills every process, and then deletes what is temporary.
#[derive(Debug)]
pub struct DevNetwork {
    cluster: Cluster,
    bridge: Option<LocalBridge>,
    stage: Stage,
    directory: PathBuf,
    temporary: Option<RunDirectory>,
}

impl DevNetwork {
    /// Founds a network, or finds the one that an earlier run kept. Only its chain runs yet.
    pub async fn set_up(program: &Path, options: Options) -> Result<Self, SetupError> {
        let (directory, temporary) = match &options.data_dir {
            Some(directory) => (directory.clone(), None),
            None => RunDirectory::new("dev").map(|run| (run.path().into(), Some(run)))?,
        };
        let (stage, mut cluster, bridge) =
            home::found_or_open(program, &directory, &options).await?;
        cluster.check_with(&stage.backends)?;
        Ok(Self { cluster, bridge, stage, directory, temporary })
    }

    /// The network's founding document.
    pub fn genesis(&self) -> &GenesisFile {
        self.cluster.genesis()
    }

    /// Where its chain answers, if it has one.
    pub fn ethereum_url(&self) -> Option<String> {
        self.bridge.as_ref().map(|it| it.url().to_string())
    }

    /// The program for each of its backends.
    pub fn programs(&self) -> Programs {
        self.stage.backends.programs()
    }

    /// Whether any of its own provers runs `system`.
    pub fn has_provers_for(&self, system: SystemName) -> bool {
        self.stage.cast.provers.iter().any(|prover| prover.group.system == system)
    }

    /// Where the data and every process's log are.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Runs the network, as subcommands of `program`, and tells what happens. It ends only if it
    /// breaks down, and then keeps its logs.
    pub async fn run(mut self, program: &Path, tell: impl Fn(&Self, News)) -> anyhow::Error {
        let Err(breakdown) = self.serve(program, &|news| tell(&self, news)).await;
        self.temporary.take().map(RunDirectory::keep);
        breakdown.context(format!("the logs are in {}", self.directory.display()))
    }

    async fn serve(&self, program: &Path, tell: &impl Fn(News)) -> Result<Infallible> {
        self.cluster.start(program).await?;
        let client = self.cluster.client().patience(Duration::MAX).build()?;
        if let Some(bridge) = &self.bridge {
            bridge.wait_for_credits(&client).await?;
        }
        let operators = Operator::open_all(&self.stage, |_| Ok(client.clone())).await?;

        let (stage, genesis) = (&self.stage, self.genesis());
        let (fleet, recorder) =
            Fleet::start(program, &self.directory, stage, genesis, PROVERS_PER_PROCESS).await?;
        let rollups = stage.cast.rollups.iter().map(|rollup| rollup.name).collect();
        tell(News::Ready { provers: stage.cast.provers.len(), rollups });

        let nodes = self.cluster.nodes().iter().enumerate();
        let keepers = nodes.map(|(number, node)| keep_alive(number, node, program, tell));
        tokio::select! {
            Err(error) = try_join_all(keepers) => Err(error),
            Err(error) = operate(&operators, &client, &recorder, tell) => Err(error),
            Err(error) = news::take_pulse(&client, tell) => Err(error),
            Err(error) = ethereum::attend(self.bridge.as_ref(), stage, &client, tell) => Err(error),
            never = mind(&fleet, &recorder) => match never {},
        }
    }
}

async fn operate(
    operators: &[Operator],
    client: &Client,
    recorder: &Recorder,
    tell: &impl Fn(News),
) -> Result<()> {
    let rollups = operators.iter().map(async |operator| {
        tokio::try_join!(
            news::follow(operator, client, recorder.clock, tell),
            operator.operate(recorder)
        )
    });
    try_join_all(rollups).await.map(drop)
}

async fn keep_alive(
    number: usize,
    node: &Node,
    program: &Path,
    tell: &impl Fn(News),
) -> Result<Infallible> {
    let mut vouched_at = SystemTime::now();
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Err(end) = node.process.check().await {
            tell(News::Restarting { coordinator: number, reason: end.to_string() });
            node.process.kill().await;
            sleep(RESTART_DELAY).await;
            node.process.revive(program).await?;
        }
        // The machine may have slept, or all of dev have been stopped, for longer than a disk lasts.
        if vouched_at.elapsed().is_ok_and(|since| since < VOUCHING_INTERVAL) {
            continue;
        }
        vouched_at = SystemTime::now();
        if let Err(error) = node.vouch() {
            tracing::warn!("{error}");
        }
    }
}

/// Provers may vanish, so the loss of a process of them is only worth a warning.
async fn mind(fleet: &Fleet, recorder: &Recorder) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        // Nobody judges a dev network, so what the cast observes would only pile up.
        recorder.take();
        if let Err(end) = fleet.check().await {
            tracing::warn!("{end}");
        }
    }
}
