//! What coordinators say to each other: consensus, vetting, silence and repair over one seam.
//!
//! A message is the network's id, a [`Topic`] and a body that only that topic's module reads.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{self as consensus, NodeId};
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, NetworkId};
use serde::{Deserialize, Serialize};

use crate::machine::{Lane, Network, Unreachable};
use crate::{Node, NodeError, codec, storage};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// It names both ends, because a misdialled vote would otherwise be counted twice.
    Consensus {
        from: NodeId,
        to: NodeId,
    },
    Vet,
    Hearing,
    Storage,
}

/// The coordinators, as one of them sees them.
pub(crate) struct Peers {
    network: NetworkId,
    links: Arc<dyn Network>,
    /// Each one's place in this list is its [`NodeId`].
    members: Vec<Address>,
    pub(crate) id: NodeId,
    pub(crate) others: Vec<Address>,
}

/// The place of a coordinator in the genesis file.
pub(crate) fn node_id(genesis: &GenesisFile, address: Address) -> Result<NodeId, NodeError> {
    let place = genesis.coordinators.iter().position(|member| member.address == address);
    place.map(|place| NodeId(place as u64)).ok_or(NodeError::NotCoordinator(address))
}

impl Peers {
    pub(crate) fn new(
        genesis: &GenesisFile,
        own: Address,
        links: Arc<dyn Network>,
    ) -> Result<Peers, NodeError> {
        let members: Vec<_> = genesis.coordinators.iter().map(|member| member.address).collect();
        let others = members.iter().copied().filter(|member| *member != own).collect();
        Ok(Peers { network: genesis.id(), links, members, id: node_id(genesis, own)?, others })
    }

    pub(crate) fn address(&self, id: NodeId) -> Option<Address> {
        self.members.get(id.0 as usize).copied()
    }

    pub(crate) fn message(&self, topic: Topic, body: &impl Serialize) -> Bytes {
        codec::encode(&self.header(topic), body)
    }

    fn message_of_bytes(&self, topic: Topic, body: &[u8]) -> Bytes {
        [&self.header(topic), body].concat().into()
    }

    fn header(&self, topic: Topic) -> Bytes {
        codec::encode(self.network.0.as_bytes(), &topic)
    }

    fn unwrap(&self, message: &Bytes) -> Option<(Topic, Bytes)> {
        let rest = message.strip_prefix(self.network.0.as_bytes())?;
        let (topic, body) = postcard::take_from_bytes(rest).ok()?;
        Some((topic, message.slice_ref(body)))
    }

    pub(crate) async fn call(
        &self,
        peer: Address,
        lane: Lane,
        message: Bytes,
    ) -> Result<Bytes, Unreachable> {
        self.links.call(peer, lane, message).await
    }
}

#[async_trait]
impl consensus::Transport for Peers {
    async fn call(
        &self,
        to: &consensus::Member,
        lane: consensus::Lane,
        request: Bytes,
    ) -> io::Result<Bytes> {
        let peer = self.address(to.id).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let lane = match lane {
            consensus::Lane::Control => Lane::Control,
            consensus::Lane::Log => Lane::Log,
            consensus::Lane::Snapshot => Lane::Bulk,
        };
        let message =
            self.message_of_bytes(Topic::Consensus { from: self.id, to: to.id }, &request);
        self.links.call(peer, lane, message).await.map_err(io::Error::other)
    }
}

#[async_trait]
impl storage::Peers for Peers {
    fn others(&self) -> Vec<Address> {
        self.others.clone()
    }

    async fn ask(&self, peer: Address, request: Bytes) -> Option<Bytes> {
        self.links
            .call(peer, Lane::Bulk, self.message_of_bytes(Topic::Storage, &request))
            .await
            .ok()
    }
}

impl Node {
    /// Answers what another coordinator sent through its [`Network`], in or out of service.
    pub async fn answer_peer(&self, message: Bytes) -> Result<Bytes, Unreachable> {
        let stranger = || Unreachable("it belongs to another network or version".into());
        let (topic, body) = self.peers.unwrap(&message).ok_or_else(stranger)?;
        drop(message);
        let answer = match topic {
            Topic::Consensus { to, .. } if to != self.peers.id => {
                return Err(Unreachable(format!("node {} is at that address", self.peers.id)));
            }
            Topic::Consensus { from, .. } => Some(self.log.handle(from, body).await),
            Topic::Vet => self.answer_parcel(body).await,
            Topic::Hearing => self.answer_hearing(&body),
            Topic::Storage => Some(self.storage.answer_peer(body).await),
        };
        answer.ok_or_else(|| Unreachable("it is behind, or could not read the message".into()))
    }
}
