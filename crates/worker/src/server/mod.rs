//! A [`Process`] on a real machine: files, sockets and threads.
//!
//! The runtime that calls [`run`] is left to the link and the disk's writers. Clients and checks have
//! threads of their own, so no amount of either makes the worker look dead to its coordinator.

mod error;
mod threads;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_admission::{Limits, http};
use coppice_backend::{Programs, Purpose};
use coppice_proof::{Address, MachineName};
use coppice_protocol::GenesisFile;
use coppice_protocol::tls::{self, Certificate, Verifier};
use rustls::server::NoClientAuth;
use rustls::sign::SingleCertAndKey;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

pub use self::error::WorkerError;
pub use self::threads::{Threads, cores};
use crate::blobs::{Blobs, Writers};
use crate::disk::{SegmentFiles, claim_directory};
use crate::timeouts::SAMPLING_INTERVAL;
use crate::{Backends, Checkers, Listing, LocalWorker, Pool, Process, link};

/// One thread moves about 700 MB/s, and more than these only wake each other.
const MAX_CLIENT_THREADS: usize = 4;
const HASH_THREADS: usize = 2;
/// TLS asks for 4 kB at a time, which would be sixty system calls for one proof.
const LINK_READ_BYTES: usize = 128 << 10;

/// One worker's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The network's genesis file, which pins the proof systems.
    pub genesis: PathBuf,
    /// The certificate and key that its coordinator's owner issued. It names both of them.
    pub credential: PathBuf,
    /// Where blobs are kept.
    pub data_dir: PathBuf,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// The `host:port` that clients are told. By default it is `listen`, with the address from which
    /// the link is dialled in place of an unspecified one.
    pub advertise: Option<String>,
    /// The `host:port` of its coordinator's peer port. By default it is as the genesis file says.
    pub coordinator: Option<String>,
    /// Its share of its coordinator's uploads. By default it is the number of its cores.
    pub weight: Option<u32>,
    /// The longest that it drains when it is asked to stop.
    pub drain_timeout: Duration,
    /// The program for each backend that the genesis file lists.
    pub backends: Programs,
    /// The bounds on the port for clients.
    pub limits: Limits,
}

/// Runs a worker until it fails, or until `shutdown` has completed and it has drained.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), WorkerError> {
    let genesis = GenesisFile::load(&config.genesis)?;
    let (certificate, coordinator, name) = load_credential(&config.credential)?;
    let founder = genesis.coordinators.iter().find(|member| member.address == coordinator);
    let place = config.coordinator.clone().or_else(|| Some(founder?.peer.clone()));
    let place = place.ok_or(WorkerError::NoCoordinator(coordinator))?;
    let _lock = lock_data_dir(&config.data_dir, &format!("worker {name} of {coordinator}"))?;
    let (worker, writers) = open(&config, &genesis, name).await?;
    let hash_pool = Pool::new("hash", HASH_THREADS).map_err(WorkerError::Threads)?;
    let process = Process::new(worker.clone(), genesis.id(), hash_pool);

    let public = Threads::new("clients", cores().div_ceil(2).min(MAX_CLIENT_THREADS));
    let (public, address) = (public.map_err(WorkerError::Threads)?, config.listen);
    let listener = coppice_admission::listen(address, public.handle());
    let listener = listener.map_err(|cause| WorkerError::Listen { address, cause })?;
    let own = Arc::new(SingleCertAndKey::from(certificate.key()));
    let mut acceptor = tls::server(Arc::new(NoClientAuth), own);
    acceptor.alpn_protocols.push(b"http/1.1".into());
    let (limits, handlers) = (config.limits.fit_open_files(), process.clone().handlers());
    public.handle().spawn(http::serve(listener, Arc::new(acceptor).into(), limits, handlers));
    tracing::info!(%name, clients = %address, %coordinator, at = place, "listening");

    let verifier = Verifier::new(move |holder| holder == coordinator);
    let connector = TlsConnector::from(Arc::new(tls::client(verifier, Some(&certificate))));
    let leave = async {
        shutdown.await;
        tracing::info!(timeout = ?config.drain_timeout, "draining");
        let drained = timeout(config.drain_timeout, process.drain()).await;
        (drained == Ok(true)).then_some(()).ok_or(WorkerError::Undrained)
    };
    tokio::select! {
        left = leave => left,
        ended = writers => Ok(ended?),
        never = process.link(|| dial(&config, &worker, &place, &connector)) => match never {},
        never = measure_queue(&worker, public.handle()) => match never {},
    }
}

fn load_credential(path: &Path) -> Result<(Certificate, Address, MachineName), WorkerError> {
    let unusable = |reason: String| WorkerError::Credential { path: path.into(), reason };
    let text = fs::read_to_string(path).map_err(|error| unusable(error.to_string()))?;
    let read = Certificate::from_secret_pem(&text).and_then(|certificate| {
        let (coordinator, name) = tls::worker(certificate.key().cert.first()?)?;
        Some((certificate, coordinator, name))
    });
    read.ok_or_else(|| unusable("it is not a worker's certificate and key".into()))
}

/// A worker deletes every blob that it is not told to keep, so it must never open another's.
fn lock_data_dir(data_dir: &Path, ours: &str) -> Result<File, WorkerError> {
    let owner = claim_directory(data_dir, ours).map_err(WorkerError::DataDirectory)?;
    if owner != ours {
        return Err(WorkerError::ForeignData(owner.lines().next().unwrap_or_default().into()));
    }
    let lock = File::open(data_dir).map_err(WorkerError::DataDirectory)?;
    lock.try_lock().map_err(|_| WorkerError::ForeignData("a worker that is running".into()))?;
    Ok(lock)
}

async fn open(
    config: &Config,
    genesis: &GenesisFile,
    name: MachineName,
) -> Result<(Arc<LocalWorker>, Writers), WorkerError> {
    let systems = genesis.start_systems(&config.backends, Purpose::Check)?;
    let backends = Backends::new(systems.clone(), &config.backends, cores());
    let pool = Pool::yielding("check", cores()).map_err(WorkerError::Threads)?;
    let checkers = Checkers::new(systems, pool, &backends.map_err(WorkerError::Threads)?);
    let (blobs, writers) = Blobs::open(Arc::new(SegmentFiles::open(&config.data_dir)?)).await?;
    let listing = Listing { name, address: None, weight: config.weight.unwrap_or(cores() as u32) };
    Ok((LocalWorker::new(listing, blobs, checkers), writers))
}

async fn dial(
    config: &Config,
    worker: &LocalWorker,
    place: &str,
    connector: &TlsConnector,
) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<>> {
    let socket = TcpStream::connect(place).await?;
    socket.set_nodelay(true)?;
    let mut public = config.listen;
    if public.ip().is_unspecified() {
        public.set_ip(socket.local_addr()?.ip());
    }
    worker.set_address(config.advertise.clone().unwrap_or_else(|| public.to_string()));
    let name = link::SERVER_NAME.try_into().expect("a well-formed name");
    connector.connect(name, BufReader::with_capacity(LINK_READ_BYTES, socket)).await
}

/// Keeps [`coppice_protocol::WorkerStatus::queue_delay`] up to date.
async fn measure_queue(worker: &LocalWorker, threads: &Handle) -> Infallible {
    loop {
        let (queued, mut turn) = (Instant::now(), pin!(threads.spawn(async {})));
        // A turn that does not come at all must show as well.
        while timeout(SAMPLING_INTERVAL, &mut turn).await.is_err() {
            worker.set_queue_delay(queued.elapsed());
        }
        worker.set_queue_delay(queued.elapsed());
        sleep(SAMPLING_INTERVAL).await;
    }
}
