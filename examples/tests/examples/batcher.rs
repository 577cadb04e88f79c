//! The batcher, through a crash and two reorganisations.

use std::sync::Arc;

use anyhow::Result;
use coppice_client::Signer;
use coppice_market::Instruction;
use coppice_proof::BatchId;
use coppice_protocol::{Key, durable, keystore};
use coppice_prover::{Config, Daemon, HonestExecutor};
use coppice_testbed::{Cluster, FUNDS, eventually};
use tokio::process::Command;

use crate::program::Program;
use crate::roles::unhurried;

#[tokio::test]
async fn the_batcher_pays_once_for_each_block_through_a_crash_and_two_reorganisations() -> Result<()>
{
    let cluster = Cluster::builder(1).genesis(unhurried).start().await;
    let (folder, key, client) = (tempfile::tempdir()?, Key::random(), cluster.client());
    let (chain, wallet) = (folder.path().join("chain"), folder.path().join("wallet"));
    keystore::save_unprotected(&wallet, &key)?;
    Signer::new(client.clone(), key).order(Instruction::Faucet).await?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_batcher"));
    command.arg("heron").args([&chain, &wallet]).env_remove("COPPICE_PASSWORD");
    command.env("COPPICE_RPC_URL", cluster.urls().join(","));
    let until_next_is = async |name: &str| {
        let next: BatchId = name.parse().unwrap();
        let is_next =
            async || client.rollup(next.rollup).await.ok().filter(|it| it.next_batch() == next);
        eventually(name, is_next).await;
    };

    std::fs::write(&chain, "a b\nc d\ne f\n")?;
    let batcher = Program::start(&mut command)?;
    until_next_is("heron/3").await;
    drop(batcher);
    durable::replace(&chain, b"a b\nc d\nE F\n")?;
    let mut batcher = Program::start(&mut command)?;
    until_next_is("heron/3@1").await;

    let executor = Arc::new(HonestExecutor::new(cluster.genesis().systems()));
    let config = Config { slots: 2, stake_target: Some(FUNDS.scaled(1, 2)) };
    tokio::spawn(Daemon::new(cluster.signer().await, executor, config).run(Default::default()));
    let mut expect_proof = async |height: usize, batch: &str| {
        let line = batcher.line().await?;
        let admission = client.batch(batch.parse::<BatchId>()?).await?.record.admission;
        assert_eq!(
            line,
            format!("block {height} is proved by {batch}, and the state is {}", admission.end)
        );
        anyhow::Ok(admission)
    };
    let first = expect_proof(0, "heron/0").await?;
    expect_proof(1, "heron/1").await?;
    expect_proof(2, "heron/2@1").await?;

    durable::replace(&chain, b"a b\nC D\n")?;
    assert_eq!(expect_proof(1, "heron/3@1").await?.start, first.end);
    until_next_is("heron/4@1").await;
    Ok(())
}
