//! The CPU time that one copy of a proof costs a worker, apart from its check.
//!
//! `cargo bench -p coppice-worker -- [BYTES] [COPIES_PER_SECOND] [CONNECTIONS] [SECONDS]`
//!
//! The worker is a child process, with TLS, fsync and pruning. Its coordinator admits everything.
//! Every third copy is read back two seconds later, as a merge's prover would.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, LeaseTime, Receipt};
use coppice_proof::{Address, MachineName};
use coppice_protocol::proto::worker_client::WorkerClient;
use coppice_protocol::tls::{self, Certificate, Verifier};
use coppice_protocol::{
    ApiError, BlobQuery, GenesisFile, Key, MAX_CHUNK_BYTES, Member, NetworkId, PutPiece, Signature,
    SignedRequest, Wire, codec, proto,
};
use coppice_worker::{Admission, Config, Coordinator, Needs, Order, Worker, link};
use futures::{StreamExt, TryStreamExt, stream};
use hyper_util::rt::TokioIo;
use rustls::sign::SingleCertAndKey;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, interval, sleep};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tonic::transport::{Channel, Endpoint};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Long enough for pruning to have started.
const WARM_UP: Duration = Duration::from_secs(8);
const READ_AFTER: Duration = Duration::from_secs(2);

struct Lenient(Arc<dyn Worker>);

#[async_trait]
impl Coordinator for Lenient {
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError> {
        let blob = codec::decode(&request.payload);
        Ok(Admission::Open { account: request.signer, farm: FarmSize::default(), blob })
    }

    async fn uploaded(&self, request: SignedRequest) -> Result<Receipt, ApiError> {
        let blob = codec::decode(&request.payload).expect("it was admitted");
        let order = Order {
            blob,
            task: None,
            keep_until: LeaseTime(0),
            keeps_forgery: true,
            is_read_first: false,
        };
        self.0.store(order, None).await.map(|_| Receipt::Applied).map_err(ApiError::unavailable)
    }

    async fn recognize(&self, _: SignedRequest) -> Option<(Address, FarmSize)> {
        None
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1).filter(|it| it != "--bench"));
    if let [role, folder] = &arguments[..]
        && role == "worker"
    {
        return serve(folder.as_ref()).await;
    }
    let number =
        |index: usize, usual| arguments.get(index).map_or(Ok(usual), |it| it.parse::<u32>());
    let (size, rate, connections) = (number(0, 250_000)?, number(1, 600)?, number(2, 200)?);
    let (measured, folder) = (Duration::from_secs(number(3, 10)?.into()), tempfile::tempdir()?);
    let (key, name, peers) =
        (Key::random(), "oak".parse()?, TcpListener::bind("127.0.0.1:0").await?);
    let peer = peers.local_addr()?.to_string();
    let member = Member { address: key.address(), rpc_url: "https://127.0.0.1:1".into(), peer };
    let genesis = GenesisFile::new("bench", vec![member]);
    fs::write(folder.path().join("genesis.toml"), genesis.to_toml())?;
    fs::write(folder.path().join("oak.pem"), Certificate::for_worker(&key, name).to_secret_pem())?;
    let mut child = Command::new(env::current_exe()?).arg("worker").arg(folder.path()).spawn()?;
    let run = async {
        let address = coordinate(peers, &key, genesis.id(), name).await?;
        let clients =
            Vec::from_iter((0..connections).map(|_| client(address, key.address(), name)));
        let (mut ticks, mut copies) = (interval(Duration::from_secs(1) / rate), Vec::new());
        let (warm, count) =
            (WARM_UP.as_secs() * u64::from(rate), measured.as_secs() * u64::from(rate));
        let mut before = 0.0;
        for number in 0..warm + count {
            ticks.tick().await;
            if number == warm {
                before = cpu_seconds(child.id())?;
            }
            let (place, network) = (number as usize % clients.len(), genesis.id());
            copies.push(tokio::spawn(copy(clients[place].clone(), place, network, number, size)));
        }
        let cpu = (cpu_seconds(child.id())? - before) * 1e6 / count as f64;
        let times = stream::iter(copies.split_off(warm as usize)).then(async |it| it.await?);
        let mut times: Vec<Duration> = times.try_collect().await?;
        times.sort();
        let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!(
            "{cpu:.0} us of CPU a copy; saved in {median:.1?} at the median, {p99:.1?} at p99"
        );
        Ok(())
    };
    let outcome = run.await;
    child.kill().and_then(|()| child.wait())?;
    outcome
}

async fn serve(folder: &Path) -> Result<()> {
    let config = Config {
        genesis: folder.join("genesis.toml"),
        credential: folder.join("oak.pem"),
        data_dir: folder.join("data"),
        listen: std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?,
        advertise: None,
        coordinator: None,
        weight: None,
        drain_timeout: Duration::ZERO,
        backends: Default::default(),
        limits: Default::default(),
    };
    Ok(coppice_worker::run(config, std::future::pending()).await?)
}

/// Takes the worker's link, has it prune all that it may, and says where its public port is.
async fn coordinate(
    peers: TcpListener,
    key: &Key,
    network: NetworkId,
    name: MachineName,
) -> Result<SocketAddr> {
    let own = Arc::new(SingleCertAndKey::from(Certificate::new(key).key()));
    let tls =
        TlsAcceptor::from(Arc::new(tls::server(Verifier::worker_of(key.address(), name), own)));
    let socket = peers.accept().await?.0;
    socket.set_nodelay(true)?;
    let (attached, worker) = tokio::sync::oneshot::channel();
    tokio::spawn(link::accept(tls.accept(socket).await?, network, name, |worker| {
        let _ = attached.send(worker.clone());
        Ok(Arc::new(Lenient(worker)))
    }));
    let (worker, started) = (worker.await?, Instant::now());
    let address = worker.status().address.context("it has no address")?.parse()?;
    tokio::spawn(async move {
        let now = || LeaseTime(started.elapsed().as_millis() as u64);
        while worker.sweep(Needs { now: now(), blobs: Vec::new() }).await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    });
    Ok(address)
}

fn client(address: SocketAddr, coordinator: Address, name: MachineName) -> WorkerClient<Channel> {
    let tls =
        TlsConnector::from(Arc::new(tls::client(Verifier::worker_of(coordinator, name), None)));
    let connector = tower::service_fn(move |_| {
        let tls = tls.clone();
        async move {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let name = tls::SERVER_NAME.try_into().expect("a well-formed name");
            tls.connect(name, tokio::io::BufReader::with_capacity(64 << 10, socket))
                .await
                .map(TokioIo::new)
        }
    });
    let endpoint = Endpoint::from_static("http://oak").max_frame_size(256 << 10);
    WorkerClient::new(
        endpoint.initial_stream_window_size(4 << 20).connect_with_connector_lazy(connector),
    )
}

/// Uploads a blob that differs with `number`, and says how long it took to be saved.
async fn copy(
    mut client: WorkerClient<Channel>,
    account: usize,
    network: NetworkId,
    number: u64,
    size: u32,
) -> Result<Duration> {
    let bytes = Bytes::from(number.to_le_bytes().repeat(size as usize / 8));
    let (blob, mut signer) = (Blob::of(&bytes), Address::ZERO);
    signer.0[..8].copy_from_slice(&(account as u64).to_le_bytes());
    let request = SignedRequest {
        network,
        payload: codec::encode(&blob),
        signer,
        signature: Signature([0; 65]),
    };
    let chunks = bytes.chunks(MAX_CHUNK_BYTES).map(|it| PutPiece::Chunk(bytes.slice_ref(it)));
    let pieces = Vec::from_iter([PutPiece::Request(request)].into_iter().chain(chunks));
    let started = Instant::now();
    client
        .put(stream::iter(pieces).map(Wire::to_wire))
        .await?
        .into_inner()
        .try_collect::<Vec<_>>()
        .await?;
    let took = started.elapsed();
    drop(bytes);
    if number.is_multiple_of(3) {
        sleep(READ_AFTER).await;
        let query: proto::BlobQuery =
            BlobQuery { blob, offset: 0, length: None, hello: None }.to_wire();
        client.get(query).await?.into_inner().try_collect::<Vec<_>>().await?;
    }
    Ok(took)
}

fn cpu_seconds(process: u32) -> Result<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = fs::read_to_string(format!("/proc/{process}/stat"))?;
    let fields = stat.rsplit_once(") ").context("no name")?.1.split(' ');
    let ticks: Result<f64, _> = fields.skip(11).take(2).map(str::parse::<f64>).sum();
    Ok(ticks? / TICKS_PER_SECOND)
}
