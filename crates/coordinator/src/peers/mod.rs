//! What coordinators say to each other: consensus, vetting, silence and repair over one seam.
//!
//! A message is the network's id, a [`Topic`] and a body that only that topic's module reads. It
//! does not say whom it is from or for: the [`Network`] vouches for both ends.

mod roster;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{self as consensus, Members, NodeId};
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, NetworkId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use self::roster::Roster;
use crate::machine::{Lane, Network, Unreachable};
use crate::{Node, NodeError, codec, storage};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Topic {
    Consensus,
    Vet,
    Hearing,
    Storage,
    Roster,
}

/// The coordinators, as one of them sees them.
pub(crate) struct Peers {
    network: NetworkId,
    links: Arc<dyn Network>,
    roster: RwLock<Roster>,
    pub(crate) id: NodeId,
    pub(crate) others: Vec<Address>,
}

/// The place of a coordinator in the genesis file.
pub(crate) fn node_id(genesis: &GenesisFile, address: Address) -> Result<NodeId, NodeError> {
    let place = genesis.coordinators.iter().position(|member| member.address == address);
    place.map(|place| NodeId(place as u64)).ok_or(NodeError::NotCoordinator(address))
}

/// The membership with which the network starts.
pub(crate) fn founders(genesis: &GenesisFile) -> Members {
    let contacts = genesis.coordinators.iter().map(|it| roster::contact(it.address, &it.peer));
    (0..).map(NodeId).zip(contacts).collect()
}

impl Peers {
    pub(crate) fn new(
        genesis: &GenesisFile,
        own: Address,
        links: Arc<dyn Network>,
    ) -> Result<Peers, NodeError> {
        genesis.coordinators.iter().for_each(|member| links.locate(member.address, &member.peer));
        let members = genesis.coordinators.iter().map(|member| member.address);
        let others = members.filter(|member| *member != own).collect();
        let roster = RwLock::new(Roster::new(founders(genesis)));
        Ok(Peers { network: genesis.id(), links, roster, id: node_id(genesis, own)?, others })
    }

    pub(crate) fn address(&self, id: NodeId) -> Option<Address> {
        self.roster.read().admitted().find(|member| member.0 == id).map(|member| member.1)
    }

    /// The number of the member with this address, if there is one at present.
    pub(crate) fn id_of(&self, address: Address) -> Option<NodeId> {
        self.roster.read().admitted().find(|member| member.1 == address).map(|member| member.0)
    }

    /// Makes sure that the network can dial a contact, and says whose it is.
    fn locate(&self, contact: &str) -> Option<Address> {
        let (peer, place) = roster::read_contact(contact)?;
        self.links.locate(peer, place);
        Some(peer)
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
        let peer = self.locate(&to.contact).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let lane = match lane {
            consensus::Lane::Control => Lane::Control,
            consensus::Lane::Log => Lane::Log,
            consensus::Lane::Snapshot => Lane::Bulk,
        };
        let message = self.message_of_bytes(Topic::Consensus, &request);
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
    /// Answers what `sender` sent through its [`Network`], in or out of service. Membership is
    /// checked for each message, because a connection can outlast it.
    pub async fn answer_peer(&self, sender: Address, message: Bytes) -> Result<Bytes, Unreachable> {
        let outsider = || Unreachable(format!("it does not know {sender} as a coordinator"));
        let from = self.peers.id_of(sender).ok_or_else(outsider)?;
        let stranger = || Unreachable("it belongs to another network or version".into());
        let (topic, body) = self.peers.unwrap(&message).ok_or_else(stranger)?;
        drop(message);
        let answer = match topic {
            Topic::Consensus => Some(self.log.handle(from, body).await),
            Topic::Roster => Some(self.answer_roster()),
            Topic::Vet => self.answer_parcel(body).await,
            Topic::Hearing => self.answer_hearing(&body),
            Topic::Storage => Some(self.storage.answer_peer(body).await),
        };
        answer.ok_or_else(|| Unreachable("it is behind, or could not read the message".into()))
    }
}
