//! The [`Transport`] between workers: a connection for each lane to each peer, made by the caller.
//!
//! The connections carry the same [calls](super::rpc) as a link does. Those for proofs are made as
//! soon as a peer is introduced, and made again after every loss, so no proof waits for a handshake.
//! Once some rollup has a short window, the same goes for the tight lane, which also gets [ballast](tcp::warm).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::{Address, Digest, MAX_WITNESS_BYTES, MachineName};
use coppice_protocol::{codec, tcp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::rpc::{Caller, End, Server};
use super::{CONNECT_TIMEOUT, REDIAL_INTERVAL, hear, say};
use crate::{Lane, LocalWorker, Source, Transport, Worker, until_sent};

/// The most workers that one coordinator may have, beside its built-in worker.
pub const MAX_WORKERS: usize = 64;
/// How much silence ends a connection between workers.
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
/// Coordinators hear of a worker at different moments. So an unknown caller has this long to be
/// introduced, and a caller that leaves the list keeps its connection for this long.
const INTRODUCTION_DELAY: Duration = Duration::from_secs(3);
/// The memory for one member's unhashed pushes. The same again is for its unsent replies.
const BYTES_PER_MEMBER: usize = 4 * MAX_WITNESS_BYTES as usize;
/// The witnesses of one block, which the tight connections from one member to another carry between them.
const BLOCK_BYTES: usize = 96 << 20;
/// The most that one connection is warmed for.
const MOST_WARM_BYTES: usize = 8 << 20;

/// A worker, as its certificate names it. A built-in worker has only its coordinator's address.
pub type PeerName = (Address, Option<MachineName>);

/// Opens streams to other workers.
pub trait Dial: Send + Sync + 'static {
    /// A stream of bytes.
    type Stream: AsyncRead + AsyncWrite + Send + Unpin;

    /// Whether its streams gain and lose speed as TCP's do. They then get ballast, and heartbeats in pairs.
    const HAS_SLOW_START: bool = false;

    /// A stream whose other end has proved to be `peer`.
    fn dial(&self, peer: &Source) -> impl Future<Output = io::Result<Self::Stream>> + Send;
}

/// One worker's connections to the others.
pub struct Peers<D> {
    own: PeerName,
    dialler: Arc<D>,
    runtime: Handle,
    introduced: watch::Sender<BTreeSet<PeerName>>,
    connections: Mutex<Connections>,
    keeps_warm: AtomicBool,
    warming: Arc<WarmingTurn>,
    budgets: Mutex<BTreeMap<Address, Weak<Budget>>>,
}

type Connections = BTreeMap<Source, [Option<Arc<Connection>>; Lane::COUNT]>;

/// One connection is warmed at a time. BBR keeps the rate that it has measured, and beside others that is only a share of the line.
type WarmingTurn = tokio::sync::Mutex<()>;

/// Dials until it is dropped.
struct Connection {
    /// Unset during the first attempt. Afterwards a call fails at once while the connection is down.
    state: watch::Receiver<Option<Option<Arc<Caller>>>>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Serialize, Deserialize)]
enum PeerCall {
    /// The bytes are the call's attachment. The reply says whether they were taken.
    Push,
    /// The reply says whether its attachment is the bytes. The call's own attachment is dropped, and a blob
    /// whose digest is zero stands for so many zeros. Ballast makes use of both.
    Get(Blob),
}

impl<D: Dial> Peers<D> {
    /// The connections of the worker called `own` run on `runtime`.
    pub fn new(own: PeerName, dialler: D, runtime: Handle) -> Arc<Peers<D>> {
        let (introduced, connections, keeps_warm, warming, budgets) = Default::default();
        let dialler = Arc::new(dialler);
        Arc::new(Peers {
            own,
            dialler,
            runtime,
            introduced,
            connections,
            keeps_warm,
            warming,
            budgets,
        })
    }

    /// Whether `caller` is a worker of a member. A revoked worker is on nobody's list.
    pub async fn admits(&self, caller: PeerName) -> bool {
        let mut introduced = self.introduced.subscribe();
        timeout(INTRODUCTION_DELAY, introduced.wait_for(|it| it.contains(&caller))).await.is_ok()
    }

    /// Serves `worker` to a `caller` that was [admitted](Peers::admits), for as long as it is listed.
    pub async fn serve(
        &self,
        worker: Arc<LocalWorker>,
        caller: PeerName,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) {
        let server = PeerServer {
            worker,
            member: caller.0,
            budget: self.budget_of(caller.0),
            needs_echoes: D::HAS_SLOW_START,
        };
        let dismissal = async {
            while self.admits(caller).await {
                _ = self.introduced.subscribe().wait_for(|it| !it.contains(&caller)).await;
            }
        };
        let service = async {
            say(&mut stream, &()).await?;
            Err::<(), _>(End::new().run(stream, server).await)
        };
        tokio::select! {
            biased;
            () = dismissal => {}
            ended = service => tracing::debug!(?caller, ?ended, "a peer has gone"),
        }
    }

    fn budget_of(&self, member: Address) -> Arc<Budget> {
        let mut budgets = self.budgets.lock();
        budgets.retain(|_, budget| budget.strong_count() > 0);
        let budget = budgets.get(&member).and_then(Weak::upgrade).unwrap_or_default();
        budgets.insert(member, Arc::downgrade(&budget));
        budget
    }

    /// Each time that the connection is made, it is warmed for so many bytes.
    fn connect(&self, peer: &Source, warm_bytes: usize) -> Arc<Connection> {
        let (report, state) = watch::channel(None);
        let task =
            keep_up(self.dialler.clone(), peer.clone(), (warm_bytes, self.warming.clone()), report);
        Arc::new(Connection { state, _task: AbortOnDropHandle::new(self.runtime.spawn(task)) })
    }

    /// Makes the connections that must not wait for their first call.
    fn connect_ahead(&self, connections: &mut Connections) {
        let mut remote = BTreeMap::from([(self.own.0, usize::from(self.own.1.is_some()))]);
        for peer in connections.keys() {
            *remote.entry(peer.coordinator).or_default() += usize::from(peer.worker.is_some());
        }
        // Among how many a worker shares its member's bytes. A built-in worker gets none beside remote ones.
        let sharers = |(member, name): PeerName| match remote[&member] {
            0 => Some(1),
            count => name.and(Some(count)),
        };
        // Built-in workers reach each other over their coordinators' connections.
        for (peer, lanes) in
            connections.iter_mut().filter(|it| it.0.worker.or(self.own.1).is_some())
        {
            lanes[Lane::Proofs as usize].get_or_insert_with(|| self.connect(peer, 0));
            if self.keeps_warm.load(Relaxed)
                && let Some((own, theirs)) =
                    sharers(self.own).zip(sharers((peer.coordinator, peer.worker)))
            {
                let bytes = MOST_WARM_BYTES.min(BLOCK_BYTES / (own * theirs));
                lanes[Lane::Tight as usize].get_or_insert_with(|| self.connect(peer, bytes));
            }
        }
    }

    /// The attachment of the reply, if the reply says yes.
    async fn call(&self, peer: &Source, lane: Lane, call: PeerCall, bytes: Bytes) -> Option<Bytes> {
        let connection = match self.connections.lock().get_mut(peer) {
            Some(lanes) => {
                lanes[lane as usize].get_or_insert_with(|| self.connect(peer, 0)).clone()
            }
            None => self.connect(peer, 0),
        };
        let mut state = connection.state.clone();
        let caller = state.wait_for(Option::is_some).await.ok()?.clone().flatten()?;
        let (is_done, attachment): (bool, _) = caller.call(&call, bytes).await?;
        is_done.then_some(attachment)
    }
}

async fn keep_up<D: Dial>(
    dialler: Arc<D>,
    peer: Source,
    (warm_bytes, turn): (usize, Arc<WarmingTurn>),
    report: watch::Sender<Option<Option<Arc<Caller>>>>,
) {
    loop {
        let connection = async {
            let mut stream = timeout(CONNECT_TIMEOUT, dialler.dial(&peer)).await??;
            let welcome = timeout(PEER_TIMEOUT, hear::<()>(&mut stream)).await??;
            welcome.ok_or_else(|| io::Error::other("it runs another version of Coppice"))?;
            let end = End::new();
            report.send_replace(Some(Some(end.caller.clone())));
            let warming = warm(end.caller.clone(), warm_bytes, turn.clone());
            let _warming = D::HAS_SLOW_START.then(|| AbortOnDropHandle::new(tokio::spawn(warming)));
            Err::<(), _>(end.run(stream, NoServer { needs_echoes: D::HAS_SLOW_START }).await)
        };
        if let Err(error) = connection.await
            && !matches!(report.send_replace(Some(None)), Some(None))
        {
            tracing::info!(peer.address, %error, "no connection to a worker; dialling again");
        }
        sleep(REDIAL_INTERVAL).await;
    }
}

/// Pulls come back over the same connection, and are fewer than pushes.
async fn warm(caller: Arc<Caller>, most: usize, turn: Arc<WarmingTurn>) {
    let round = async |bytes: usize| {
        let call = PeerCall::Get(Blob { digest: Digest::ZERO, size: bytes as u64 / 4 });
        caller.call::<bool>(&call, vec![0; bytes].into()).await.map(drop)
    };
    let _turn = turn.lock().await;
    tcp::warm(most, round).await;
}

#[async_trait]
impl<D: Dial> Transport for Peers<D> {
    async fn push(&self, to: &Source, bytes: Bytes, lane: Lane) -> bool {
        self.call(to, lane, PeerCall::Push, bytes).await.is_some()
    }

    async fn get(&self, from: &Source, blob: Blob, lane: Lane) -> Option<Bytes> {
        self.call(from, lane, PeerCall::Get(blob), Bytes::new()).await
    }

    fn unreachable(&self) -> usize {
        let connections = self.connections.lock();
        let warm = connections.values().filter_map(|lanes| lanes[Lane::Proofs as usize].as_ref());
        warm.filter(|connection| matches!(*connection.state.borrow(), Some(None))).count()
    }

    fn set_peers(&self, peers: &[Source]) {
        let mut connections = self.connections.lock();
        let (mut earlier, mut counts) = (std::mem::take(&mut *connections), BTreeMap::new());
        for peer in peers {
            let count = counts.entry(peer.coordinator).and_modify(|it| *it += 1).or_insert(0);
            if *count > MAX_WORKERS || (peer.coordinator, peer.worker) == self.own {
                continue;
            }
            connections.insert(peer.clone(), earlier.remove(peer).unwrap_or_default());
        }
        self.connect_ahead(&mut connections);
        let names = connections.keys().map(|peer| (peer.coordinator, peer.worker));
        self.introduced.send_replace(names.collect());
    }

    fn keep_warm(&self) {
        self.keeps_warm.store(true, Relaxed);
        self.connect_ahead(&mut self.connections.lock());
    }
}

/// What all the workers of one member share.
struct Budget {
    pushes: Semaphore,
    replies: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Budget {
        let [pushes, replies] = [BYTES_PER_MEMBER; 2].map(Semaphore::new);
        Budget { pushes, replies: replies.into() }
    }
}

struct PeerServer {
    worker: Arc<LocalWorker>,
    member: Address,
    budget: Arc<Budget>,
    needs_echoes: bool,
}

impl PeerServer {
    async fn take_push(&self, bytes: Bytes) -> Option<Bytes> {
        let _share = self.budget.pushes.try_acquire_many(bytes.len() as u32).ok()?;
        self.worker.take_push(self.member, bytes).await;
        Some(Bytes::new())
    }

    async fn get(&self, blob: Blob) -> Option<Bytes> {
        let size = u32::try_from(blob.size).ok().filter(|size| *size <= MAX_WITNESS_BYTES)?;
        let share = self.budget.replies.clone().acquire_many_owned(size).await.ok()?;
        let bytes = match blob.digest {
            Digest::ZERO => vec![0; size as usize].into(),
            _ => self.worker.read(blob, 0..size as usize).await.held()?,
        };
        Some(until_sent(bytes, share))
    }
}

impl Server for PeerServer {
    const TIMEOUT: Duration = PEER_TIMEOUT;

    type Call = PeerCall;

    async fn answer(&self, call: PeerCall, attachment: Bytes) -> (Bytes, Bytes) {
        let reply = match call {
            PeerCall::Push => self.take_push(attachment).await,
            PeerCall::Get(blob) => {
                drop(attachment);
                self.get(blob).await
            }
        };
        (codec::encode(&reply.is_some()), reply.unwrap_or_default())
    }

    fn needs_echoes(&self) -> bool {
        self.needs_echoes
    }
}

/// The end that dials takes no calls.
struct NoServer {
    needs_echoes: bool,
}

#[derive(Deserialize)]
enum NoCall {}

impl Server for NoServer {
    const TIMEOUT: Duration = PEER_TIMEOUT;

    type Call = NoCall;

    async fn answer(&self, call: NoCall, _: Bytes) -> (Bytes, Bytes) {
        match call {}
    }

    fn needs_echoes(&self) -> bool {
        self.needs_echoes
    }
}
