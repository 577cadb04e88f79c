//! An anvil with a network's bridge on it, by which the cast's money comes as deposits.
//!
//! Its clock runs fast. So the market's hourly balance sheets, and an hour's dispute period, take
//! twenty seconds each, and neither the contract nor the market knows that it is being tried.

use std::convert::Infallible;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{io, mem};

use anyhow::{Context, Result};
use coppice_client::Client;
use coppice_ethereum::{
    BridgeReader, BridgeTerms, LocalChain, NodeUrl, Poster, Posting, deploy_bridge,
    deploy_test_token, deposit_each, mint, next_address,
};
use coppice_market::{Amount, BridgeContract};
use coppice_protocol::{GenesisFile, Key};
use coppice_relay::Relay;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use super::process;

/// The hidden subcommand that calls [`become_anvil`].
pub const SUBCOMMAND: &str = "lab-anvil";
const ANVIL: &str = "anvil";

const BLOCK_TIME: Duration = Duration::from_secs(1);
/// How many of the chain's seconds a block lasts.
pub const SECONDS_PER_BLOCK: u64 = 180;
/// While the bridge is founded, each of whose steps waits to be finalized.
const HURRIED_BLOCK_TIME: Duration = Duration::from_millis(40);
const CREDIT_TIMEOUT: Duration = Duration::from_mins(2);
/// A millionth of the test token.
const UNIT: u64 = 1_000_000_000_000;

/// Why there is no chain.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot run `anvil`: {0}. It comes with Foundry (https://getfoundry.sh). Or, in a clone of Coppice \
     with npm, put contracts/tools on PATH"
)]
pub struct NoAnvil(io::Error);

/// Runs anvil in place of this process, which has asked to be killed with its parent. Anvil would not.
pub fn become_anvil(arguments: &[OsString]) -> Result<()> {
    Err(NoAnvil(Command::new(ANVIL).args(arguments).exec()).into())
}

/// Fails unless anvil is on `PATH`.
pub(crate) fn require_anvil() -> Result<(), NoAnvil> {
    Command::new(ANVIL).arg("--version").output().map(drop).map_err(NoAnvil)
}

/// A chain and the bridge on it. Dropping it ends the chain for good.
#[derive(Debug)]
pub(crate) struct LocalBridge {
    chain: LocalChain,
    reader: BridgeReader,
    deposit_count: u64,
}

impl LocalBridge {
    /// Starts a chain on `port`, or on a free one for 0, and has `found` make a cluster of `genesis`
    /// with a bridge there. Its opening balances become deposits.
    pub(crate) async fn found(
        program: &Path,
        port: u16,
        mut genesis: GenesisFile,
        found: impl AsyncFnOnce(GenesisFile) -> Result<Cluster>,
    ) -> Result<(Cluster, Self)> {
        let mut command = Command::new(program);
        process::tie(command.args([SUBCOMMAND, "--"]));
        let chain = LocalChain::start_with(command, port, Some(BLOCK_TIME)).await;
        let chain = chain.context("cannot start a chain")?;
        let is_local = chain.chain().check_id().await;
        is_local.context("this network's keys are public, so it runs only on a local chain")?;

        let credits = Vec::from_iter(mem::take(&mut genesis.balances));
        let founding = async {
            let mut poster = Poster::new(chain.chain(), chain.key(0).await?);
            let (deployer, token) = (poster.sender(), deploy_test_token(&mut poster).await?);
            let total: u128 = credits.iter().map(|(_, amount)| u128::from(amount.0)).sum();
            mint(&mut poster, token, deployer, total * u128::from(UNIT)).await?;
            let address = next_address(poster.chain(), deployer).await?;
            let contract =
                BridgeContract { chain_id: poster.chain().id(), address, token, unit: UNIT };
            let mut cluster =
                found(GenesisFile { bridge: Some(contract), faucet: None, ..genesis }).await?;
            cluster.read_ethereum_at(chain.url())?;

            let genesis = cluster.genesis();
            let founders = genesis.coordinators.iter().map(|it| it.address).collect();
            let founding = genesis.market().bridge.expect("it was named above");
            let terms = BridgeTerms {
                cap: Amount(u64::MAX / 2),
                guardian: deployer,
                dispute_period: 3_600,
                timeout: 30 * 24 * 3_600,
            };
            let reader = deploy_bridge(&mut poster, founding, &founders, terms).await?;
            deposit_each(&mut poster, &reader, &credits).await?;
            anyhow::Ok((cluster, reader))
        };
        let (cluster, reader) = tokio::select! {
            founded = founding => founded?,
            Err(error) = hurry(&chain) => return Err(error),
        };
        chain.request("anvil_setBlockTimestampInterval", json!([SECONDS_PER_BLOCK])).await?;
        Ok((cluster, Self { chain, reader, deposit_count: credits.len() as u64 }))
    }

    pub(crate) fn url(&self) -> &NodeUrl {
        self.chain.url()
    }

    /// Sends with a new key that has ether.
    pub(crate) async fn poster(&self) -> Result<Poster> {
        let key = Key::random();
        self.chain.fund(key.address()).await?;
        Ok(Poster::new(self.chain.chain(), key))
    }

    /// Posts every balance sheet, and tells of it once that is finalized.
    pub(crate) async fn relay(
        &self,
        client: &Client,
        tell: impl Fn(Posting),
    ) -> Result<Infallible> {
        let relay = Relay::new(client.clone(), self.poster().await?, self.reader.clone());
        let mut complaints = Complaints::default();
        let following = relay.follow(|step| {
            complaints.note(step).into_iter().flat_map(|it| it.posted).for_each(&tell);
        });
        Ok(following.await)
    }

    /// Waits until the cast has its money.
    pub(crate) async fn wait_for_credits(&self, client: &Client) -> Result<()> {
        let wait = async {
            while client.bridge().await?.is_none_or(|it| it.deposit_count < self.deposit_count) {
                sleep(HURRIED_BLOCK_TIME).await;
            }
            Ok(())
        };
        timeout(CREDIT_TIMEOUT, wait).await.context("the deposits were never credited")?
    }
}

/// Warns of a failing step once, however often it is tried again.
#[derive(Default)]
pub(crate) struct Complaints(Option<coppice_relay::Error>);

impl Complaints {
    pub(crate) fn note<T>(&mut self, step: Result<T, coppice_relay::Error>) -> Option<T> {
        let last = mem::replace(&mut self.0, step.as_ref().err().cloned());
        self.0.iter().filter(|&it| last.as_ref() != Some(it)).for_each(|it| tracing::warn!("{it}"));
        step.ok()
    }
}

async fn hurry(chain: &LocalChain) -> Result<Infallible> {
    loop {
        sleep(HURRIED_BLOCK_TIME).await;
        chain.mine(1).await?;
    }
}
