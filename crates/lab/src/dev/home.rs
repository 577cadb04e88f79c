//! A dev network's directory: a [`Cluster`]'s files, and the scenario that it was founded for.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use coppice_market::{Amount, Rules};
use coppice_proof::SystemName;
use coppice_protocol::GenesisFile;

use super::Options;
use crate::live::chain::{LocalBridge, NoAnvil, require_anvil};
use crate::live::cluster::{Cluster, DEFAULT_PORT};
use crate::live::{Backends, Pace, Stage};
use crate::scenario::{Overrides, Scenario, ScenarioError};

const BUILT_IN: &str = include_str!("world.toml");

/// Written last, so it also shows that the founding was finished.
const SCENARIO: &str = "scenario.toml";

/// Pays for a prover's stake and some thirty full batches.
const FAUCET: Amount = Amount(100_000_000);

/// Why a dev network cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum SetupError {
    #[error(
        "cannot listen on port {0}: {1}; stop the `coppice dev` that is running, or start another \
         network with --port"
    )]
    Port(u16, io::Error),
    #[error("{} holds something other than a dev network; choose an empty directory", .0.display())]
    ForeignDirectory(PathBuf),
    #[error("this network was founded with another {0}; leave {0} out, or change --data-dir")]
    Changed(&'static str),
    #[error("this network was founded with other backends; give the same, or change --data-dir")]
    OtherBackends,
    #[error(
        "{} has a network whose money was on a local chain, which ended with its last run; choose an \
         empty directory", .0.display()
    )]
    ChainHasEnded(PathBuf),
    #[error(
        "this network was founded without --chain, and none can be added; leave it out, or change --data-dir"
    )]
    HasNoChain,
    #[error(transparent)]
    NoAnvil(#[from] NoAnvil),
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("cannot use the data directory: {0}; check its path and free space")]
    Disk(#[from] io::Error),
    #[error(transparent)]
    Cluster(#[from] anyhow::Error),
}

pub(super) async fn found_or_open(
    program: &Path,
    directory: &Path,
    options: &Options,
) -> Result<(Stage, Cluster, Option<LocalBridge>), SetupError> {
    let chosen = options.scenario.as_deref().map(read).transpose()?;
    if directory.join(SCENARIO).exists() {
        let (stage, cluster) = open(directory, chosen.as_deref(), options)?;
        return Ok((stage, cluster, None));
    }
    if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(SetupError::ForeignDirectory(directory.into()));
    }
    let text = chosen.unwrap_or_else(|| built_in(&options.backends));
    let port = options.port.unwrap_or(DEFAULT_PORT);
    let stage = stage(&text, &options.backends)?;
    let size = stage.scenario.coordinators;
    require_free(port, 2 * size + usize::from(options.has_chain))?;

    let genesis = stage.genesis("dev", Rules::default());
    let workers = stage.scenario.workers;
    let found = async |genesis| Cluster::found(directory, genesis, size, workers, Some(port)).await;
    let (cluster, bridge) = if options.has_chain {
        require_anvil()?;
        let chain_port = u16::try_from(usize::from(port) + 2 * size);
        let chain_port = chain_port.with_context(|| format!("port {port} is too high"))?;
        let (cluster, bridge) = LocalBridge::found(program, chain_port, genesis, found).await?;
        (cluster, Some(bridge))
    } else {
        (found(GenesisFile { faucet: Some(FAUCET), ..genesis }).await?, None)
    };
    fs::write(directory.join(SCENARIO), text)?;
    Ok((stage, cluster, bridge))
}

fn open(
    directory: &Path,
    chosen: Option<&str>,
    options: &Options,
) -> Result<(Stage, Cluster), SetupError> {
    let (text, cluster) = (read(&directory.join(SCENARIO))?, Cluster::open(directory)?);
    let first_port = cluster.first_port();
    if cluster.genesis().bridge.is_some() {
        return Err(SetupError::ChainHasEnded(directory.into()));
    }
    if options.has_chain {
        return Err(SetupError::HasNoChain);
    }
    if chosen.is_some_and(|chosen| chosen != text) {
        return Err(SetupError::Changed("--scenario"));
    }
    if options.port.is_some_and(|port| port != first_port) {
        return Err(SetupError::Changed("--port"));
    }
    if options.backends.pins() != cluster.genesis().backends {
        return Err(SetupError::OtherBackends);
    }
    require_free(first_port, 2 * cluster.nodes().len())?;
    Ok((stage(&text, &options.backends)?, cluster))
}

/// The usual world, and a few provers for each backend: each of them takes a core while it works.
fn built_in(backends: &Backends) -> String {
    let provers = |system: SystemName| {
        let name = toml::Value::from(system.as_str());
        format!(
            "\n[[provers]]\nname = {name}\nsystem = {name}\ncount = 3\nspeed = [2, 2]\nstake = 10\n"
        )
    };
    BUILT_IN.to_owned() + &backends.names().into_iter().map(provers).collect::<String>()
}

fn read(path: &Path) -> Result<String, ScenarioError> {
    fs::read_to_string(path)
        .map_err(|reason| ScenarioError::Unreadable { path: path.into(), reason })
}

fn stage(text: &str, backends: &Backends) -> Result<Stage, ScenarioError> {
    let scenario = Scenario::parse(text, Overrides::default())?;
    scenario.require_systems(&backends.names())?;
    scenario.require_no_programs()?;
    scenario.require_real_sizes()?;
    let for_drills = [
        ("faults", !scenario.faults.is_empty()),
        ("network", scenario.network != Default::default()),
        ("expect", scenario.expect != Default::default()),
    ];
    if let Some((key, _)) = for_drills.into_iter().find(|(_, present)| *present) {
        let requirement = "is for `coppice drill`; leave it out of a dev network's".into();
        return Err(ScenarioError::Invalid { key: key.into(), requirement });
    }
    Ok(Stage { backends: backends.clone(), ..Stage::new(scenario, Pace::REAL) })
}

/// Without this, a second network would take the first one's nodes for its own.
fn require_free(first_port: u16, count: usize) -> Result<(), SetupError> {
    (first_port..=u16::MAX).take(count).try_for_each(|port| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        listener.map(drop).map_err(|error| SetupError::Port(port, error))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_built_in_world_is_sized_for_any_honest_majority() {
        let Stage { scenario, cast, .. } = stage(BUILT_IN, &Backends::default()).unwrap();
        let slots_needed = cast
            .rollups
            .iter()
            .map(|rollup| rollup.work_per_batch().as_secs_f64() / rollup.group.every.as_secs_f64());
        assert_eq!(cast.provers.len(), 600);
        assert_eq!((100.0 * slots_needed.sum::<f64>() / 600.0).round(), 38.0);
        assert_eq!(scenario.coordinators, crate::dev::default_urls().len());
    }

    #[test]
    fn a_backend_brings_provers_that_run_it() {
        let (name, mut backends) = ("my \"own\"".parse().unwrap(), Backends::default());
        let pin = coppice_backend::Pin { identity: coppice_proof::Digest::ZERO, seal_bytes: 0 };
        let greeting = coppice_backend::Greeting {
            name,
            version: String::new(),
            pin,
            revision: 0,
            takes_uneven_trees: false,
            takes_plans: false,
            checks_spans: false,
        };
        backends.add("program".parse().unwrap(), &greeting);
        let provers = stage(&built_in(&backends), &backends).unwrap().cast.provers;
        assert_eq!(provers.iter().filter(|prover| prover.group.system == name).count(), 3);
    }
}
