//! Links that record what consensus says, and garble the rest of what one node says and hears.
//!
//! Consensus is spared because Raft trusts its peers: a message that is changed and still decodes
//! is a lie, and outside the model. Its decoder has the `raft` target instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::machine::{Lane, Network, Unreachable};
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::key;
use crate::dice::Dice;

/// A message starts with the network's id, a byte for the version and a byte for its topic.
const TOPIC_AT: usize = 33;
pub(super) const VERSION: u8 = 1;
pub(super) const CONSENSUS: u8 = 0;

pub(super) struct Links {
    nodes: Mutex<BTreeMap<Address, Arc<Node>>>,
    victim: Address,
    /// What is left of the input.
    garbling: Mutex<Vec<u8>>,
    consensus: Mutex<Vec<Bytes>>,
}

impl Links {
    pub(super) fn new(victim: Address, garbling: &[u8]) -> Arc<Links> {
        let (nodes, consensus) = Default::default();
        Arc::new(Links { nodes, victim, garbling: Mutex::new(garbling.into()), consensus })
    }

    /// The network as one node has it.
    pub(super) fn from(self: &Arc<Self>, number: u8) -> Arc<dyn Network> {
        Arc::new(Socket { links: self.clone(), owner: key(number).address() })
    }

    pub(super) fn attach(&self, node: &Arc<Node>) {
        self.nodes.lock().insert(node.address(), node.clone());
    }

    /// Lets go of the nodes, which hold on to the links in turn, and gives up the record.
    pub(super) fn close(&self) -> Vec<Bytes> {
        self.nodes.lock().clear();
        std::mem::take(&mut self.consensus.lock())
    }

    fn garble(&self, message: Bytes, from: usize) -> Bytes {
        let (mut garbling, mut body) = (self.garbling.lock(), message[from..].to_vec());
        let mut dice = Dice(&garbling);
        if dice.one_in(3) {
            dice.damage(&mut body);
        }
        *garbling = dice.0.into();
        [&message[..from], &body].concat().into()
    }
}

struct Socket {
    links: Arc<Links>,
    owner: Address,
}

#[async_trait]
impl Network for Socket {
    async fn call(&self, to: Address, _: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        let Socket { links, owner } = self;
        // The victim is nearest, so that its answers are heard before they are outvoted.
        let involves_victim = [to, *owner].contains(&links.victim);
        sleep(Duration::from_millis(if involves_victim { 1 } else { 4 })).await;
        let node = links.nodes.lock().get(&to).cloned();
        let node = node.ok_or(Unreachable("it is not running".into()))?;
        assert_eq!(message[TOPIC_AT - 1], VERSION, "the header has changed");
        let ask = |message| node.answer_peer(*owner, message);
        if message[TOPIC_AT] == CONSENSUS {
            let answer = ask(message.clone()).await?;
            links.consensus.lock().extend([message.slice(TOPIC_AT + 1..), answer.clone()]);
            Ok(answer)
        } else if involves_victim {
            Ok(links.garble(ask(links.garble(message, TOPIC_AT + 1)).await?, 0))
        } else {
            ask(message).await
        }
    }
}
