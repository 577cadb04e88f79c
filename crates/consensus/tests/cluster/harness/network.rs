//! Links with delay, jitter and cuts. A cut link is silent; a stopped node refuses at once.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{Eras, Lane, MAX_MESSAGE_BYTES, Member, NodeId, Replica, Transport};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_util::sync::CancellationToken;

/// Says what a node gets instead of a request from another, given the two. If nothing, it is lost.
pub(crate) type Censor = Box<dyn FnMut(NodeId, NodeId, Bytes) -> Option<Bytes> + Send>;

pub(crate) struct Network {
    pub(crate) listening: BTreeMap<NodeId, (Weak<Replica<usize>>, CancellationToken)>,
    pub(crate) cut: BTreeSet<(NodeId, NodeId)>,
    /// Calls from the one to the other are lost in this lane. The other's calls are still answered.
    pub(crate) firewalled: BTreeSet<(NodeId, NodeId, Lane)>,
    /// From the one to the other, every message is lost that does not fit into one packet of so many bytes.
    pub(crate) longest_packet: BTreeMap<(NodeId, NodeId), usize>,
    /// How long each call in the log's lane waits behind others.
    pub(crate) log_queue: Duration,
    /// What each node can take in through the log's lane in a second. Calls share that equally.
    pub(crate) bytes_per_second: Option<u32>,
    /// The same for the lane of snapshots.
    pub(crate) snapshot_bytes_per_second: Option<u32>,
    /// The one node to which those apply, if not to all.
    pub(crate) narrow_node: Option<NodeId>,
    /// If set, a call that is lost fails after so long, as it does on a real connection.
    pub(crate) longest_silence: Option<Duration>,
    inlets: BTreeMap<NodeId, Arc<tokio::sync::Mutex<()>>>,
    pub(crate) censor: Option<Censor>,
    pub(crate) round_trip: Duration,
    /// What every node knows of the members, apart from its disk.
    pub(crate) eras: Eras,
    /// Those whom a node knows as voters only if a log says so.
    pub(crate) strangers: BTreeSet<NodeId>,
    pub(crate) chance: ChaCha8Rng,
}

impl Network {
    pub(crate) fn new(seed: u64, round_trip: Duration) -> Self {
        let chance = ChaCha8Rng::seed_from_u64(seed);
        Self {
            listening: BTreeMap::new(),
            cut: BTreeSet::new(),
            firewalled: BTreeSet::new(),
            longest_packet: BTreeMap::new(),
            log_queue: Duration::ZERO,
            bytes_per_second: None,
            snapshot_bytes_per_second: None,
            narrow_node: None,
            longest_silence: None,
            inlets: BTreeMap::new(),
            censor: None,
            round_trip,
            eras: Eras::default(),
            strangers: BTreeSet::new(),
            chance,
        }
    }
}

/// A stand-in, which a test makes only in the name of a node that it plays.
pub(crate) fn signature(signer: NodeId, statement: &[u8]) -> Vec<u8> {
    [&signer.0.to_be_bytes(), statement].concat()
}

#[derive(Clone)]
pub(crate) struct Socket {
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) owner: NodeId,
    pub(crate) stopped: CancellationToken,
}

impl Socket {
    async fn travel(&self, from: NodeId, to: NodeId, message: &Bytes) -> Option<()> {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        let delay = {
            let mut network = self.network.lock();
            network.round_trip.mul_f64(network.chance.random_range(0.4..0.6))
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let network = self.network.lock();
        let fits = network.longest_packet.get(&(from, to)).is_none_or(|it| message.len() <= *it);
        (fits && !network.cut.contains(&(from, to))).then_some(())
    }

    /// Takes turns with the other calls to that node, a packet at a time.
    async fn squeeze(&self, to: NodeId, lane: Lane, request: &Bytes) {
        let rate = match lane {
            Lane::Control => None,
            Lane::Log => self.network.lock().bytes_per_second,
            Lane::Snapshot => self.network.lock().snapshot_bytes_per_second,
        };
        let Some(rate) = rate else { return };
        if self.network.lock().narrow_node.is_some_and(|it| it != to) {
            return;
        }
        let inlet = self.network.lock().inlets.entry(to).or_default().clone();
        for packet in request.chunks(4 << 10) {
            let _turn = inlet.lock().await;
            tokio::time::sleep(Duration::from_secs(1) * packet.len() as u32 / rate).await;
        }
    }

    /// Not if its process has died, or its machine has been set aside.
    fn is_plugged_in(&self) -> bool {
        let network = self.network.lock();
        !self.stopped.is_cancelled()
            && network.listening.get(&self.owner).is_some_and(|(_, token)| *token == self.stopped)
    }

    /// Returns nothing if a message is lost.
    async fn exchange(self, to: NodeId, request: Bytes) -> Option<io::Result<Bytes>> {
        self.travel(self.owner, to, &request).await?;
        let request = match &mut self.network.lock().censor {
            Some(censor) => censor(self.owner, to, request)?,
            None => request,
        };
        let listener = self.network.lock().listening.get(&to).cloned();
        let Some((Some(replica), stopped)) =
            listener.map(|(replica, stopped)| (replica.upgrade(), stopped))
        else {
            return Some(Err(io::ErrorKind::ConnectionRefused.into()));
        };
        let response = stopped.run_until_cancelled(replica.handle(self.owner, request)).await?;
        drop(replica);
        self.travel(to, self.owner, &response).await?;
        Some(Ok(response))
    }
}

#[async_trait]
impl Transport for Socket {
    async fn call(&self, to: &Member, lane: Lane, request: Bytes) -> io::Result<Bytes> {
        let queue = self.network.lock().log_queue;
        if lane == Lane::Log && !queue.is_zero() {
            tokio::time::sleep(queue).await;
        }
        self.squeeze(to.id, lane, &request).await;
        let is_firewalled = self.network.lock().firewalled.contains(&(self.owner, to.id, lane));
        // A request already on its way arrives even if its sender has given up or died.
        if self.is_plugged_in()
            && !is_firewalled
            && let Ok(Some(response)) = tokio::spawn(self.clone().exchange(to.id, request)).await
        {
            return response;
        }
        let Some(silence) = self.network.lock().longest_silence else {
            return std::future::pending().await;
        };
        tokio::time::sleep(silence).await;
        Err(io::ErrorKind::TimedOut.into())
    }

    fn notices_silence(&self) -> bool {
        self.network.lock().longest_silence.is_some()
    }

    fn is_voter(&self, peer: NodeId) -> bool {
        !self.network.lock().strangers.contains(&peer)
    }

    fn sign(&self, statement: &[u8]) -> Bytes {
        signature(self.owner, statement).into()
    }

    fn has_signed(&self, signer: NodeId, statement: &[u8], given: &[u8]) -> bool {
        given == signature(signer, statement)
    }

    fn eras(&self) -> Eras {
        self.network.lock().eras.clone()
    }
}
