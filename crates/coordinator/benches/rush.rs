//! A third of 20,000 honest provers come to one node at once, from one address: first to stake, and
//! then on new connections, as when their own coordinator has died.
//!
//! `cargo bench -p coppice-coordinator --bench rush`

use std::time::Instant;

use anyhow::Result;
use coppice_client::Signer;
use coppice_market::Instruction;
use coppice_protocol::Key;
use coppice_testbed::{Cluster, FUNDS};
use futures::future::try_join_all;

const PROVERS: usize = 6_700;

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let keys: Vec<_> = (0..PROVERS).map(|_| Key::random()).collect();
    let balances = keys.iter().map(|key| (key.address(), FUNDS));
    let cluster = Cluster::builder(1).genesis(|it| it.balances.extend(balances)).start().await;
    let signers = || keys.iter().map(|key| Signer::new(cluster.client(), key.clone()));

    time("staked and announced", signers(), |signer| async move {
        signer.order(Instruction::Stake(FUNDS)).await?;
        Ok(signer.announce(1, Vec::new()).await?)
    })
    .await?;
    time("reconnected and welcomed", signers(), |signer| async move {
        let mut work = signer.work();
        work.next().await?;
        Ok(work)
    })
    .await
}

/// Has every signer do its `task` at once, and keeps the results until all are done.
async fn time<Task: Future<Output = Result<impl Send + 'static>> + Send + 'static>(
    what: &str,
    signers: impl Iterator<Item = Signer>,
    task: impl Fn(Signer) -> Task,
) -> Result<()> {
    let start = Instant::now();
    let results = try_join_all(signers.map(task).map(tokio::spawn)).await?;
    let done = results.into_iter().collect::<Result<Vec<_>>>()?;
    println!("{} provers {what} in {:.1?}", done.len(), start.elapsed());
    Ok(())
}
