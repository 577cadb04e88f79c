//! What coordinators say to each other: consensus, vetting, silence and repair over one seam.
//!
//! A message is the network's id, a version, a [`Topic`] and a body that only that topic's module
//! reads. It does not say whom it is from or for: the [`Network`] vouches for both ends.

mod roster;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{self as consensus, Members, NodeId};
use coppice_market::{Member, Membership};
use coppice_proof::Address;
use coppice_protocol::{GenesisFile, NetworkId, codec};
use futures::future::join_all;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::roster::Roster;
pub(crate) use self::roster::read_contact;
use crate::machine::{Lane, Network, Unreachable};
use crate::storage;

const VERSION: u8 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Topic {
    Consensus,
    Vet,
    Hearing,
    Storage,
    Digest,
    Roster,
    Standing,
    RollCall,
}

/// The coordinators, as one of them sees them.
pub(crate) struct Peers {
    network: NetworkId,
    links: Arc<dyn Network>,
    roster: RwLock<Roster>,
    pub(crate) id: NodeId,
    address: Address,
    /// Whom to ask before the log says who the members are.
    pub(crate) first_contacts: Members,
    /// The others whose copies of the data count.
    holders: RwLock<Vec<Address>>,
    has_met_other_version: AtomicBool,
}

/// What consensus calls a coordinator.
pub(crate) fn node_id(address: Address) -> NodeId {
    NodeId(Member::number(address))
}

/// `members`, as consensus knows them.
pub(crate) fn contacts<'a>(members: impl IntoIterator<Item = &'a Member>) -> Members {
    let entry = |it: &Member| (node_id(it.address), roster::contact(it.address, &it.peer));
    members.into_iter().map(entry).collect()
}

impl Peers {
    pub(crate) fn new(genesis: &GenesisFile, address: Address, links: Arc<dyn Network>) -> Peers {
        let mut first_contacts = contacts(&genesis.coordinators);
        for (peer, place) in links.introductions() {
            first_contacts.insert(node_id(peer), roster::contact(peer, &place));
        }
        let peers = Peers {
            network: genesis.id(),
            links,
            roster: RwLock::new(Roster::new(first_contacts.clone())),
            id: node_id(address),
            address,
            first_contacts,
            holders: RwLock::default(),
            has_met_other_version: AtomicBool::new(false),
        };
        peers.first_contacts.values().for_each(|contact| _ = peers.locate(contact));
        peers.note(&Membership::founded_by(genesis.coordinators.clone()));
        peers
    }

    /// Takes in what the market says.
    pub(crate) fn note(&self, membership: &Membership) {
        let counted = membership.quorum().members().into_iter();
        *self.holders.write() = counted.filter(|member| *member != self.address).collect();
        self.roster.write().note(membership);
    }

    /// Makes sure that the network can dial `member`.
    pub(crate) fn introduce(&self, member: &Member) {
        self.links.locate(member.address, &member.peer);
    }

    /// Everybody else that this node has reason to think a member.
    pub(crate) fn acquaintances(&self) -> BTreeSet<Address> {
        let own = self.roster.read().own.clone();
        let contacts = self.first_contacts.values().chain(own.values());
        let peers = contacts.filter_map(|contact| Some(roster::read_contact(contact)?.0));
        peers.filter(|peer| *peer != self.address).collect()
    }

    pub(crate) fn may_connect(&self, address: Address) -> bool {
        self.id_of(address).is_some() || self.roster.read().bystanders.contains(&address)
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
        codec::encode_after(&self.header(topic), body)
    }

    fn message_of_bytes(&self, topic: Topic, body: &[u8]) -> Bytes {
        [&self.header(topic), body].concat().into()
    }

    fn header(&self, topic: Topic) -> Bytes {
        codec::encode_after(self.network.0.as_bytes(), &(VERSION, topic))
    }

    /// The inverse of [`Peers::message`], unless it is from another network or version.
    pub(crate) fn open(&self, message: &Bytes) -> Option<(Topic, Bytes)> {
        let rest = message.strip_prefix(self.network.0.as_bytes())?;
        let (&version, rest) = rest.split_first()?;
        if version != VERSION {
            if !self.has_met_other_version.swap(true, Ordering::Relaxed) {
                tracing::error!(
                    "refusing a peer that speaks version {version}, as this program speaks only \
                     version {VERSION}; upgrade the older of the two"
                );
            }
            return None;
        }
        let (topic, body) = postcard::take_from_bytes(rest).ok()?;
        Some((topic, message.slice_ref(body)))
    }

    /// See [`Network::unsent_limit`].
    pub(crate) fn unsent_limit(&self) -> Option<u32> {
        self.links.unsent_limit()
    }

    pub(crate) async fn call(
        &self,
        peer: Address,
        lane: Lane,
        message: Bytes,
    ) -> Result<Bytes, Unreachable> {
        self.links.call(peer, lane, message).await
    }

    /// A peer's answer to a short `question`, if it gives one that can be read within `patience`.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        peer: Address,
        question: Bytes,
        patience: Duration,
    ) -> Option<T> {
        let call = self.call(peer, Lane::Control, question);
        codec::decode(&timeout(patience, call).await.ok()?.ok()?)
    }

    /// Asks all of `peers` at once, and gives the answers of those that have one.
    pub(crate) async fn ask_each<T: DeserializeOwned>(
        &self,
        peers: impl IntoIterator<Item = Address>,
        question: Bytes,
        patience: Duration,
    ) -> Vec<(Address, T)> {
        let ask = async |peer| Some((peer, self.ask(peer, question.clone(), patience).await?));
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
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
        self.holders.read().clone()
    }

    async fn ask(&self, peer: Address, request: Bytes) -> Option<Bytes> {
        self.links
            .call(peer, Lane::Bulk, self.message_of_bytes(Topic::Storage, &request))
            .await
            .ok()
    }
}
