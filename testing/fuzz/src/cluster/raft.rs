//! Messages between replicas, sent to a node behind its boot gate, which reads all and obeys none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::{Lane, Network, Unreachable};
use coppice_proof::Address;
use coppice_testbed::MemoryDisk;
use tokio::time::sleep;

use super::links::{CONSENSUS, VERSION};
use super::{NODES, RECORDING, boot, key, simulate};

const VICTIM: u8 = NODES - 1;

/// The input is a message to a wiped node, and also one peer's answer to all that it asks. The
/// other peer is silent, and one alone must not open the gate.
pub(crate) fn messages(input: &[u8]) {
    let (genesis, input) = (&RECORDING.genesis, Bytes::copy_from_slice(input));
    simulate(async {
        let network = Arc::new(Parrot(input.clone()));
        let node = boot(genesis, VICTIM, network, MemoryDisk::default(), false).await;
        let message = [genesis.id().0.as_bytes(), &[VERSION, CONSENSUS][..], &input].concat();
        node.answer_peer(key(0).address(), message.into()).await.expect("consensus always answers");
        sleep(Duration::from_millis(10)).await;
        assert!(!node.status().ready);
        node.stop().await;
    });
}

/// One real message or answer of each length, which is nearly one of each kind.
pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let heard = RECORDING.consensus.iter();
    let by_length: BTreeMap<_, _> = heard.map(|bytes| (bytes.len(), bytes.to_vec())).collect();
    by_length.into_values().collect()
}

struct Parrot(Bytes);

#[async_trait]
impl Network for Parrot {
    async fn call(&self, peer: Address, _: Lane, _: Bytes) -> Result<Bytes, Unreachable> {
        (peer == RECORDING.genesis.coordinators[0].address)
            .then(|| self.0.clone())
            .ok_or(Unreachable("it is down".into()))
    }
}
