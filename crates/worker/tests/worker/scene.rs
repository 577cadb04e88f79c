//! A worker, a scripted coordinator, and the bytes that pass between them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, LeaseTime, Receipt, Refusal};
use coppice_proof::{
    Address, BatchId, Depth, Digest, ProofSystem, Sequence, StandIn, StandInSettings, State,
    Systems, Task, Transactions, Work,
};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::{ApiError, NetworkId, Signature, SignedRequest, codec};
use coppice_testbed::{MemoryDisk, eventually};
use coppice_worker::blobs::Blobs;
use coppice_worker::{
    Admission, Backends, Checkers, Coordinator, Listing, LocalWorker, Order, Pool, Process, Worker,
    link,
};
use futures::channel::mpsc;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{DuplexStream, duplex};
use tokio::sync::watch;
use tonic::transport::{Channel, Endpoint};

pub(crate) const NETWORK: NetworkId = NetworkId(Digest::ZERO);
pub(crate) const CHECK: Duration = Duration::from_millis(40);
/// The only signer that the scripted coordinator has a use for.
pub(crate) const STAKED: Address = Address([1; 20]);

pub(crate) async fn local(disk: &MemoryDisk) -> Arc<LocalWorker> {
    let (blobs, writers) = Blobs::open(disk.open().segments).await.unwrap();
    tokio::spawn(writers);
    let systems = Systems::default().with(StandIn::default());
    let checkers = Checkers::new(systems, Pool::simulated(CHECK), &Backends::default());
    LocalWorker::new(Listing::built_in(), blobs, checkers)
}

/// A task that differs with `number`, and its proof of so many bytes.
pub(crate) fn proof(number: u64, proof_bytes: u32) -> (Task, Bytes) {
    let settings = StandInSettings { proof_bytes, ..StandInSettings::new(Work(1), Work(1)) };
    let (system, profile) = (StandIn::default(), settings.profile(Depth::new(0).unwrap()));
    let transactions = Transactions::new(["alice pays bob"]).unwrap();
    let manifest = system.describe(&profile, State(Digest::ZERO), &transactions).unwrap();
    let statement =
        manifest.leaf_statement(BatchId::new("tern".parse().unwrap(), Sequence(number)), 0);
    let task = Task { profile, statement, children: None, prover: STAKED };
    let bytes = system.solve(&task, &|| false).unwrap();
    (task, bytes)
}

pub(crate) fn order(bytes: &[u8], task: Option<Task>) -> Order {
    Order {
        blob: Blob::of(bytes),
        task,
        keep_until: LeaseTime(0),
        keeps_forgery: true,
        is_read_first: false,
    }
}

pub(crate) fn pattern(length: usize) -> Bytes {
    (0..251).collect::<Vec<u8>>().repeat(length / 251 + 1)[..length].to_vec().into()
}

/// A request that only the scripted coordinator can read.
pub(crate) fn request(signer: Address, blob: Blob) -> SignedRequest {
    let (payload, signature) = (codec::encode(&blob), Signature([0; 65]));
    SignedRequest { network: NETWORK, payload, signer, signature }
}

/// Admits whatever [`STAKED`] names, and has its worker store that once the gate is open.
pub(crate) struct Script {
    pub(crate) worker: Arc<dyn Worker>,
    gate: watch::Receiver<bool>,
}

#[async_trait]
impl Coordinator for Script {
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError> {
        let blob = codec::decode(&request.payload);
        let (account, farm) = self.recognize(request).await.ok_or(Refusal::EmptyBatch)?;
        Ok(Admission::Open { account, farm, blob })
    }

    async fn uploaded(&self, request: SignedRequest) -> Result<Receipt, ApiError> {
        self.gate.clone().wait_for(|is_open| *is_open).await.unwrap();
        let order = Order { blob: codec::decode(&request.payload).unwrap(), ..order(&[], None) };
        self.worker.store(order, None).await.map_err(ApiError::unavailable)?;
        Ok(Receipt::Applied)
    }

    async fn recognize(&self, request: SignedRequest) -> Option<(Address, FarmSize)> {
        (request.signer == STAKED).then_some((STAKED, FarmSize::default()))
    }
}

pub(crate) struct Scene {
    pub(crate) local: Arc<LocalWorker>,
    pub(crate) process: Arc<Process>,
    pub(crate) gate: watch::Sender<bool>,
    /// While it is set, nothing crosses the link.
    pub(crate) cut: watch::Sender<bool>,
    pub(crate) attached: Arc<Mutex<std::sync::Weak<Script>>>,
    arrivals: mpsc::UnboundedSender<DuplexStream>,
}

impl Scene {
    /// The worker takes itself to be of `network`.
    pub(crate) async fn of(network: NetworkId) -> Scene {
        let local = local(&MemoryDisk::default()).await;
        let process = Process::new(local.clone(), network, Pool::inline());
        let (arrivals, connections) = mpsc::unbounded();
        tokio::spawn(process.clone().serve_connections(connections));
        let (gate, cut) = (watch::Sender::new(true), watch::Sender::new(false));
        let scene = Scene { local, process, gate, cut, attached: Arc::default(), arrivals };
        let (gate, cut) = (scene.gate.subscribe(), scene.cut.subscribe());
        let (process, attached) = (scene.process.clone(), scene.attached.clone());
        let connect = move || {
            let ((near, a), (b, far)) = (duplex(64 << 10), duplex(64 << 10));
            tokio::spawn(carry(a, b, cut.clone()));
            let (gate, attached) = (gate.clone(), attached.clone());
            tokio::spawn(link::accept(far, NETWORK, "oak".parse().unwrap(), move |worker| {
                let script = Arc::new(Script { worker, gate });
                *attached.lock() = Arc::downgrade(&script);
                Ok(script)
            }));
            async { Ok(near) }
        };
        tokio::spawn(async move { process.link(connect).await });
        scene
    }

    pub(crate) async fn new() -> Scene {
        let scene = Scene::of(NETWORK).await;
        scene.remote().await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        scene
    }

    /// The worker as its coordinator sees it, once it is linked.
    pub(crate) async fn remote(&self) -> Arc<dyn Worker> {
        eventually("a link", async || Some(self.attached.lock().upgrade()?.worker.clone())).await
    }

    /// A new connection to the public port.
    pub(crate) async fn client(&self) -> WorkerClient<Channel> {
        let arrivals = self.arrivals.clone();
        let connector = tower::service_fn(move |_| {
            let (near, far) = duplex(256 << 10);
            arrivals.unbounded_send(far).unwrap();
            async { io::Result::Ok(TokioIo::new(near)) }
        });
        let channel = Endpoint::from_static("http://oak").connect_with_connector(connector).await;
        WorkerClient::new(channel.unwrap())
    }
}

/// Once `cut`, it keeps both ends open and carries nothing, as a partition does.
async fn carry(mut a: DuplexStream, mut b: DuplexStream, mut cut: watch::Receiver<bool>) {
    tokio::select! {
        biased;
        _ = cut.wait_for(|is_cut| *is_cut) => {}
        _ = tokio::io::copy_bidirectional(&mut a, &mut b) => return,
    }
    std::future::pending().await
}
