//! Links between nodes in one process, on which a node can be made to vet badly.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::machine::{Lane, Network, Unreachable};
use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::NetworkId;
use coppice_testbed::Thief;
use coppice_worker::Transport;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::full_lines::ThinLines;
use crate::stage::PROOF_BYTES;
use crate::worker_host::{SlowWorkers, WorkerLinks, WorkerPlug};

pub(crate) const ONE_WAY: Duration = Duration::from_millis(2);
/// The topic of pushed digests, and of subscriptions to them.
pub(crate) const CONFIRMATION: u8 = 14;
/// The topic of a member's word that it serves, and has saved a change.
const TESTIMONY: u8 = 19;

/// How a node treats what its peers send it. Unless it says otherwise, its part in consensus is sound.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Manner {
    Sound,
    /// It takes two seconds over them.
    Slow,
    /// Each takes two seconds to leave its sender.
    Narrow,
    /// It answers twelve seconds after they arrive.
    Backlogged,
    /// It takes them and never answers.
    Frozen,
    /// It answers before anyone else can, with a signature that is worth nothing.
    QuickAndFalse,
    /// Proofs reach it only if it fetches them.
    MissesProofs,
    /// Batches do not reach it.
    MissesBatches,
    /// The log reaches it a second and a half late.
    Straggling,
    /// Nothing reaches it, or leaves it.
    CutOff,
    /// The same, but a call to it is never even refused.
    Vanished,
    /// What a peer fetches from it comes at 100 kB a second.
    Thin,
}

/// Stands between a node and the peers that call it.
pub(crate) trait Tamper: Send + Sync {
    /// What the node gets instead of `message`. If nothing, the caller is left waiting.
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        Some(message)
    }

    /// What a peer gets instead of a `message` from the node. If nothing, the node is left waiting.
    fn outgoing(&self, message: Bytes) -> Option<Bytes> {
        Some(message)
    }

    /// What the caller gets instead of the node's `answer`.
    fn answer(&self, _: Lane, _message: &Bytes, answer: Bytes) -> Bytes {
        answer
    }
}

/// A message without the network's id, the version and the topic.
pub(crate) fn body(message: &Bytes) -> &[u8] {
    &message[size_of::<NetworkId>() + 2..]
}

/// Whether a message is a member's digest of an entry. It ends with that digest.
pub(crate) fn is_pushed_digest(message: &Bytes) -> bool {
    message[size_of::<NetworkId>() + 1] == CONFIRMATION && body(message)[0] == 0
}

/// The calls made and the bytes sent in each lane.
pub(crate) type Traffic = BTreeMap<Lane, (usize, usize)>;

#[derive(Default)]
pub(crate) struct Links {
    nodes: Mutex<BTreeMap<Address, (Arc<Node>, Manner)>>,
    pub(crate) tampers: Mutex<BTreeMap<Address, Arc<dyn Tamper>>>,
    thieves: Mutex<BTreeMap<Address, Arc<Thief>>>,
    traffic: Mutex<Traffic>,
    pulled_proofs: Mutex<usize>,
    /// Added to each way of a call between sound nodes.
    pub(crate) distance: Mutex<Duration>,
    /// A node that asks for the testimony of one that is cut off gets its own. So the network grows
    /// without the absent one, as under earlier releases.
    pub(crate) grows_without_absentees: Mutex<bool>,
    /// Once set, all that sound nodes say to each other shares these.
    pub(crate) thin_lines: OnceLock<ThinLines>,
    pub(crate) workers: WorkerLinks,
    pub(crate) slow_workers: SlowWorkers,
    /// No push between workers in one of these ever ends.
    pub(crate) stuck_lanes: Mutex<Vec<coppice_worker::Lane>>,
}

impl Links {
    pub(crate) fn attach(&self, node: &Arc<Node>, manner: Manner) {
        self.nodes.lock().insert(node.address(), (node.clone(), manner));
    }

    /// The node with this address, unless it is cut off.
    pub(crate) fn reachable(&self, address: Address) -> Option<Arc<Node>> {
        let (node, manner) = self.nodes.lock().get(&address)?.clone();
        (!matches!(manner, Manner::CutOff | Manner::Vanished)).then_some(node)
    }

    /// Puts a thief in the place of the node whose key is `stolen`.
    pub(crate) async fn steal(
        self: &Arc<Self>,
        network: NetworkId,
        stolen: Address,
        victims: &[Address],
        membership: Membership,
    ) {
        self.nodes.lock().remove(&stolen);
        let plug = Arc::new(Plug { links: self.clone(), owner: stolen });
        let thief = Thief::start(network, stolen, victims, membership, plug).await;
        self.thieves.lock().insert(stolen, Arc::new(thief));
    }

    /// The traffic since this was last asked.
    pub(crate) fn traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock())
    }

    /// How many answers have been as long as a proof, since this was last asked.
    pub(crate) fn pulled_proofs(&self) -> usize {
        std::mem::take(&mut self.pulled_proofs.lock())
    }

    fn count(&self, lane: Lane, message: &Bytes) {
        let mut traffic = self.traffic.lock();
        let (calls, bytes) = traffic.entry(lane).or_default();
        (*calls, *bytes) = (*calls + 1, *bytes + message.len());
    }
}

/// One node's end of the links.
pub(crate) struct Plug {
    pub(crate) links: Arc<Links>,
    pub(crate) owner: Address,
}

#[async_trait]
impl Network for Plug {
    async fn call(&self, peer: Address, lane: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        self.links.count(lane, &message);
        let manner = self.links.nodes.lock().get(&peer).map(|(_, manner)| *manner);
        if (manner, lane) == (Some(Manner::Narrow), Lane::Proofs) {
            sleep(Duration::from_secs(2)).await;
        }
        // As on a real network, the sender's own bytes are let go once they have left.
        let mut message = Bytes::from(Vec::from(message));
        let own = self.links.tampers.lock().get(&self.owner).cloned();
        if let Some(tamper) = own {
            let Some(sent) = tamper.outgoing(message) else { return pending().await };
            message = sent;
        }
        let tamper = self.links.tampers.lock().get(&peer).cloned();
        let Some(tamper) = tamper else { return self.carry(peer, lane, message).await };
        let Some(message) = tamper.message(lane, message) else { return pending().await };
        let answer = self.carry(peer, lane, message.clone()).await?;
        Ok(tamper.answer(lane, &message, answer))
    }

    fn unsent_limit(&self) -> Option<u32> {
        Some(1)
    }

    fn transport(&self) -> Option<Arc<dyn Transport>> {
        Some(Arc::new(WorkerPlug {
            links: self.links.clone(),
            coordinator: self.owner,
            name: None,
        }))
    }
}

impl Plug {
    async fn cross(&self, ends: [Address; 2], bytes: usize) {
        if let Some(lines) = self.links.thin_lines.get() {
            lines.carry(ends.map(Some), bytes).await;
        }
    }

    async fn carry(&self, peer: Address, lane: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        if *self.links.grows_without_absentees.lock()
            && message[size_of::<NetworkId>() + 1] == TESTIMONY
            && let [Some(own), None] = [self.owner, peer].map(|it| self.links.reachable(it))
        {
            return own.answer_peer(peer, message).await;
        }
        let thief = self.links.thieves.lock().get(&peer).cloned();
        if let Some(thief) = thief {
            sleep(ONE_WAY).await;
            return thief.answer_peer(self.owner, message).await;
        }
        let attached = self.links.nodes.lock().get(&peer).cloned();
        let (node, manner) = attached.ok_or(Unreachable("it has not started".into()))?;
        let own = self.links.nodes.lock().get(&self.owner).map(|(_, manner)| *manner);
        match (manner, lane) {
            _ if matches!(own, Some(Manner::CutOff | Manner::Vanished)) => {
                Err(Unreachable("we are cut off".into()))
            }
            (Manner::CutOff, _)
            | (Manner::MissesProofs, Lane::Proofs)
            | (Manner::MissesBatches, Lane::Bulk) => Err(Unreachable("it is cut off".into())),
            (Manner::Vanished, _) | (Manner::Frozen, Lane::Proofs | Lane::Bulk) => pending().await,
            (Manner::Slow, Lane::Proofs) => {
                sleep(Duration::from_secs(2)).await;
                node.answer_peer(self.owner, message).await
            }
            (Manner::Straggling, Lane::Log) => {
                sleep(Duration::from_millis(1_500)).await;
                node.answer_peer(self.owner, message).await
            }
            (Manner::Backlogged, Lane::Proofs) => {
                let answer = node.answer_peer(self.owner, message).await;
                sleep(Duration::from_secs(12)).await;
                answer
            }
            (Manner::Thin, Lane::Bulk) => {
                let answer = node.answer_peer(self.owner, message).await?;
                sleep(ONE_WAY + Duration::from_micros(10) * answer.len() as u32).await;
                Ok(answer)
            }
            (Manner::QuickAndFalse, Lane::Proofs) => {
                let mut report = node.answer_peer(self.owner, message).await?.to_vec();
                // A report ends in a signature, and the answer to a push is empty.
                report.iter_mut().nth_back(10).into_iter().for_each(|byte| *byte ^= 1);
                Ok(report.into())
            }
            _ => {
                let one_way = ONE_WAY + *self.links.distance.lock();
                self.cross([self.owner, peer], message.len()).await;
                sleep(one_way).await;
                let answer = node.answer_peer(self.owner, message).await;
                if answer.as_ref().is_ok_and(|answer| answer.len() >= PROOF_BYTES as usize) {
                    *self.links.pulled_proofs.lock() += 1;
                }
                self.cross([peer, self.owner], answer.as_ref().map_or(0, Bytes::len)).await;
                sleep(one_way).await;
                answer
            }
        }
    }
}
