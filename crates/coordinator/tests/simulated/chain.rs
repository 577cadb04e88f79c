//! The chain beside a stage whose network has a bridge.

use std::sync::Arc;
use std::time::Duration;

use coppice_chain_model::{Chain, DEPLOYED_AT};
use coppice_market::Timestamp;
use coppice_protocol::GenesisFile;
use parking_lot::Mutex;
use tokio::time::sleep;

/// In seconds.
const BLOCK_TIME: u64 = 4;
/// How many blocks the finalized one is behind the latest.
const FINALITY: usize = 2;

/// Deploys the contract of this `genesis`, on a chain that grows by itself.
pub(crate) fn start_chain(genesis: &GenesisFile, now: Timestamp) -> Arc<Mutex<Chain>> {
    let founders = genesis.coordinators.iter().map(|it| it.address).collect();
    let mut chain = Chain::deploy(genesis.id().0, &founders);
    chain.mine(now.0 / 1_000 - DEPLOYED_AT);
    let chain = Arc::new(Mutex::new(chain));
    let miner = chain.clone();
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_secs(BLOCK_TIME)).await;
            let mut chain = miner.lock();
            chain.mine(BLOCK_TIME);
            chain.finalized = chain.finalized.max(chain.blocks.len() - 1 - FINALITY);
        }
    });
    chain
}
