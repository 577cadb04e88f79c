//! An altered coordinator, which holds a stolen key and leads a log of its own making.
//!
//! It is the only voter of that log, so it commits whatever it likes, at a high term. It sends the
//! log to its victims, and tells them that the members never changed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{
    self as consensus, BoxError, Committed, Config, LogIndex, Members, NodeId, Replica,
    SimulatedDisk, StateMachine, Transport,
};
use coppice_coordinator::machine::{Lane, Network, Unreachable};
use coppice_market::{Member, Membership};
use coppice_proof::Address;
use coppice_protocol::{NetworkId, codec};
use futures::future::{BoxFuture, pending};

/// The thief wins an election at each start, so this is also its term.
pub const THIEF_TERM: u64 = 50;

/// The version of the peers' protocol, and two of its topics.
const CONSENSUS: [u8; 2] = [1, 0];
const STANDING: [u8; 2] = [1, 5];

/// A removed key at work. It runs until it is dropped.
pub struct Thief {
    replica: Replica<()>,
    membership: Membership,
}

impl Thief {
    /// Starts to send a forged log to `victims`, over `links` that hold the key of `stolen`. Asked
    /// who the members are, it answers with `membership`.
    pub async fn start(
        network: NetworkId,
        stolen: Address,
        victims: &[Address],
        membership: Membership,
        links: Arc<dyn Network>,
    ) -> Thief {
        let (own, disk) = (members(&[stolen]), SimulatedDisk::new(Duration::ZERO));
        disk.open().found(&own).await.expect("the disk is empty");
        let transport = Arc::new(Envelope { network, links });
        let start = async |seed| {
            let config = Config::new(id(stolen), own.clone(), seed);
            let config = Config { election_timeout: Duration::from_millis(20), ..config };
            let started = Replica::start(config, disk.open(), transport.clone(), Stateless).await;
            let replica = started.expect("the disk works");
            replica.ready().await;
            replica
        };
        for seed in 1..THIEF_TERM {
            start(seed).await.shutdown().await;
        }
        let replica = start(0).await;
        replica.change_members(own, members(victims)).await.expect("it leads");
        Thief { replica, membership }
    }

    /// Answers in place of [`coppice_coordinator::Node::answer_peer`].
    pub async fn answer_peer(&self, sender: Address, message: Bytes) -> Result<Bytes, Unreachable> {
        match message[size_of::<NetworkId>()..].split_first_chunk() {
            Some((&CONSENSUS, body)) => {
                Ok(self.replica.handle(id(sender), message.slice_ref(body)).await)
            }
            Some((&STANDING, _)) => Ok(codec::encode(&(&self.membership, &self.membership))),
            _ => Err(Unreachable("it is busy".into())),
        }
    }
}

fn id(address: Address) -> NodeId {
    NodeId(Member::number(address))
}

fn members(addresses: &[Address]) -> Members {
    addresses.iter().map(|address| (id(*address), format!("{address}@somewhere:1"))).collect()
}

/// Wraps consensus messages as a coordinator does.
struct Envelope {
    network: NetworkId,
    links: Arc<dyn Network>,
}

#[async_trait]
impl Transport for Envelope {
    async fn call(
        &self,
        to: &consensus::Member,
        _: consensus::Lane,
        request: Bytes,
    ) -> io::Result<Bytes> {
        let peer = to.contact.split('@').next().and_then(|address| address.parse().ok());
        let message = [&self.network.0.as_bytes()[..], &CONSENSUS, &request].concat().into();
        let call = self.links.call(peer.expect("the thief wrote the contact"), Lane::Log, message);
        call.await.map_err(io::Error::other)
    }
}

struct Stateless;

#[async_trait]
impl StateMachine for Stateless {
    type Response = ();

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<()>, BoxError> {
        Ok(entries.into_iter().flat_map(|entry| entry.commands).map(drop).collect())
    }

    /// Without a snapshot the log stays whole, and can be sent to an empty disk.
    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        Box::pin(pending())
    }

    async fn install(&mut self, _: LogIndex, _: Bytes) -> Result<(), BoxError> {
        Ok(())
    }
}
