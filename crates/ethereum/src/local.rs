//! An anvil on loopback, for trying things and for tests.

use std::io;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use alloy_provider::Provider;
use coppice_proof::Address;
use coppice_protocol::Key;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::chain::Chain;
use crate::error::Error;
use crate::token::give_ether;
use crate::url::NodeUrl;

/// A running anvil, which ends when this is dropped.
#[derive(Debug)]
pub struct LocalChain {
    _anvil: Child,
    url: NodeUrl,
    chain: Chain,
}

impl LocalChain {
    /// How many blocks the finalized one is behind the latest.
    pub const FINALITY: u64 = 4;

    /// Runs the anvil at `program` on a `port`, or on a free one for 0. Without a `block_time`, only
    /// [`LocalChain::mine`] makes blocks.
    pub async fn start(
        program: &Path,
        port: u16,
        block_time: Option<Duration>,
    ) -> io::Result<Self> {
        Self::start_with(std::process::Command::new(program), port, block_time).await
    }

    /// The same with a `command` that passes further arguments on to anvil.
    pub async fn start_with(
        command: std::process::Command,
        port: u16,
        block_time: Option<Duration>,
    ) -> io::Result<Self> {
        let mut command = Command::from(command);
        command.args(["--host", "127.0.0.1", "--port", &port.to_string(), "--threads", "2"]);
        // With so many states in memory, it writes none to the user's home.
        command.args(["--prune-history", "512"]);
        command.args(["--slots-in-an-epoch", &(Self::FINALITY / 2).to_string()]);
        match block_time {
            Some(time) => command.args(["--block-time", &time.as_secs_f64().to_string()]),
            None => command.arg("--no-mining"),
        };
        let mut anvil =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let stdout = anvil.stdout.take().expect("it is piped");
        let mut lines = BufReader::new(stdout).lines();
        let url: NodeUrl = loop {
            let line =
                lines.next_line().await?.ok_or_else(|| io::Error::other("anvil has ended"))?;
            if let Some(place) = line.strip_prefix("Listening on ") {
                break format!("http://{place}").parse().map_err(io::Error::other)?;
            }
        };
        // A thread empties the pipe, since a full one would stop anvil while the runtime is blocked.
        let mut rest = std::fs::File::from(lines.into_inner().into_inner().into_owned_fd()?);
        std::thread::spawn(move || io::copy(&mut rest, &mut io::sink()));
        let chain = Chain::new(&url, Chain::LOCAL_ID).map_err(io::Error::other)?;
        Ok(Self { _anvil: anvil, url, chain })
    }

    /// Where it answers.
    pub fn url(&self) -> &NodeUrl {
        &self.url
    }

    /// A connection to it.
    pub fn chain(&self) -> Chain {
        self.chain.clone()
    }

    /// A key that anybody can derive from its `index`, with ether.
    pub async fn key(&self, index: u64) -> Result<Key, Error> {
        let key = Key::from_seed(format!("local chain {index}").as_bytes());
        self.fund(key.address()).await.map(|()| key)
    }

    /// Sets an account's ether to 1,000, as of the next block, which it mines.
    pub async fn fund(&self, owner: Address) -> Result<(), Error> {
        give_ether(&self.chain, owner).await
    }

    /// Makes so many `blocks` at once.
    pub async fn mine(&self, blocks: u64) -> Result<(), Error> {
        self.request("anvil_mine", json!([blocks])).await.map(drop)
    }

    /// Moves the chain's clock forward, and makes a block.
    pub async fn skip(&self, time: Duration) -> Result<(), Error> {
        self.request("evm_increaseTime", json!([time.as_secs()])).await?;
        self.mine(1).await
    }

    /// Replaces the last blocks with empty ones. Up to [`Self::FINALITY`], it undoes nothing finalized.
    pub async fn reorg(&self, depth: u64) -> Result<(), Error> {
        self.request("anvil_reorg", json!([depth, []])).await.map(drop)
    }

    /// Calls any of anvil's methods.
    pub async fn request(&self, method: &'static str, parameters: Value) -> Result<Value, Error> {
        Ok(self.chain.node.raw_request(method.into(), parameters).await?)
    }
}
