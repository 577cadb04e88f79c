//! A [`Process`] on a real machine: files, sockets and threads.
//!
//! The runtime that calls [`run`] is left to the link and the disk's writers. Clients, transfers and
//! checks have threads of their own, so no load makes the worker look dead to its coordinator.

mod config;
mod dial;
mod error;
mod search;

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use coppice_admission::http::{self, Secured};
use coppice_admission::{Threads, Visitor, cores, listen, move_socket, trim_when_quiet};
use coppice_backend::checking_threads;
use coppice_proof::{Address, MachineName};
use coppice_protocol::GenesisFile;
use coppice_protocol::tls::{self, Certificate, Verifier};
use futures::TryFutureExt;
use nix::errno::Errno;
use rustls::sign::SingleCertAndKey;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::config::Config;
use self::dial::REDIRECT_NAME;
pub use self::dial::{Dialler, LINK_NAME, PEER_NAME, peer_name, seat};
pub use self::error::WorkerError;
use crate::disk::{
    Ballast, DiskFailure, RunError, SegmentFiles, claim_directory, outlast_full_disks,
};
use crate::link::{Home, PeerName, Peers};
use crate::{Backends, Checkers, LocalWorker, Parts, Port, Process, Source, ThreadPool};

/// The version of what is in a worker's data directory.
const LAYOUT: u32 = 1;
/// For clients, for transfers and for hashing. More threads than these only wake each other.
const MAX_THREADS: usize = 4;

/// Runs a worker until it fails, or until `shutdown` has completed and the worker has drained.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), WorkerError> {
    let ballast = Arc::new(Ballast::of(&config.data_dir, config.ballast));
    let run = |_, stop| {
        run_once(&config, ballast.clone(), stop).inspect_err(|error| {
            if error.says(Errno::EDQUOT) {
                ballast.quota.note_refusal();
            }
        })
    };
    outlast_full_disks(&ballast, shutdown, run).await
}

async fn run_once(
    config: &Config,
    ballast: Arc<Ballast>,
    stop: CancellationToken,
) -> Result<(), WorkerError> {
    let genesis = GenesisFile::load(&config.genesis)?;
    let (certificate, coordinator, name) = load_credential(&config.credential)?;
    let owner = format!("worker {name} of {coordinator} of network {}", genesis.id());
    let _lock = lock_data_dir(&config.data_dir, &owner)?;
    let count = cores().div_ceil(2).min(MAX_THREADS);
    let [public, heavy] = ["clients", "transfers"].map(|name| Threads::new(name, count));
    let (public, heavy) =
        (public.map_err(WorkerError::Threads)?, heavy.map_err(WorkerError::Threads)?);
    let listener = listen(config.listen, public.handle())
        .map_err(|cause| WorkerError::Listen { address: config.listen, cause })?;

    let dialler = Dialler { certificate: certificate.clone(), routes: config.routes.clone() };
    let peers = Peers::new((coordinator, Some(name)), dialler.clone(), heavy.handle().clone());
    let (worker, upkeep) = LocalWorker::open(Parts {
        name,
        address: Some(config.advertise.clone()),
        disk: Arc::new(open_blobs(&config.data_dir, ballast)?),
        checkers: Arc::new(start_checkers(config, &genesis)?),
        hash_pool: ThreadPool::pool("hash", count).map_err(WorkerError::Threads)?,
        transport: peers.clone(),
    })
    .await?;
    let process = Process::new(worker.clone(), genesis);

    let transfers = heavy.handle().clone();
    let home = Arc::new(Home::new(config.coordinator.clone(), config.data_dir.join("summons")));
    let redirected = home.clone();
    let for_peers = move |visitor, stream: Secured| async move {
        let session = stream.get_ref().1;
        let caller = peer_name(session.peer_certificates())?;
        match session.server_name() {
            Some(REDIRECT_NAME) if caller == (coordinator, None) => {
                redirected.hear(stream).await.ok()
            }
            _ => serve_peer(peers, worker, transfers, visitor, caller, stream).await,
        }
    };
    let (tls, limits) = (acceptor(&certificate), config.limits.fit_host());
    public.handle().spawn(http::serve(
        Port::new(process.clone()),
        listener,
        tls,
        limits,
        for_peers,
    ));
    tracing::info!(%name, listen = %config.listen, %coordinator, "listening");

    let dial_home = async || {
        let place = Source { coordinator, worker: None, address: home.next() };
        dialler.connect(&place, LINK_NAME).await
    };
    let runtimes = [Handle::current(), public.handle().clone(), heavy.handle().clone()];
    let leave = async {
        stop.cancelled().await;
        tracing::info!(timeout = ?config.drain_timeout, "draining");
        let drained = timeout(config.drain_timeout, process.drain()).await;
        (drained == Ok(true)).then_some(()).ok_or(WorkerError::Undrained)
    };
    tokio::select! {
        left = leave => left,
        failure = upkeep => Err(failure.into()),
        never = process.link(dial_home) => match never {},
        never = search::look_for_a_move(&process, coordinator, &home) => match never {},
        never = trim_when_quiet(&runtimes) => match never {},
    }
}

fn load_credential(path: &Path) -> Result<(Certificate, Address, MachineName), WorkerError> {
    let unusable = |reason: String| WorkerError::Credential { path: path.into(), reason };
    let text = fs::read_to_string(path)
        .map_err(|cause| WorkerError::Unreadable { path: path.into(), cause })?;
    let read = Certificate::from_secret_pem(&text).and_then(|certificate| {
        let (coordinator, name) = tls::worker(certificate.key().cert.first()?)?;
        Some((certificate, coordinator, name))
    });
    read.ok_or_else(|| unusable("it is not a worker's certificate and key".into()))
}

/// A worker deletes every blob that it is not told to keep, so it must never open another's.
fn lock_data_dir(data_dir: &Path, owner: &str) -> Result<File, WorkerError> {
    let ours = format!("{owner}\nlayout {LAYOUT}");
    let note = claim_directory(data_dir, &ours).map_err(WorkerError::DataDirectory)?;
    let found = Vec::from_iter(note.lines().take(2));
    if found.join("\n") != ours {
        return Err(WorkerError::ForeignData(found.join(", with ")));
    }
    let lock = File::open(data_dir.join("owner")).map_err(WorkerError::DataDirectory)?;
    lock.try_lock().map_err(|_| WorkerError::ForeignData("a worker that is running".into()))?;
    Ok(lock)
}

fn open_blobs(data_dir: &Path, ballast: Arc<Ballast>) -> Result<SegmentFiles, DiskFailure> {
    let segments = SegmentFiles::open(data_dir.join("blobs"), ballast)
        .map_err(DiskFailure::during("open the blob store"))?;
    coppice_disk::sync_directory(data_dir)
        .map_err(DiskFailure::during("sync the data directory"))?;
    Ok(segments)
}

fn start_checkers(config: &Config, genesis: &GenesisFile) -> Result<Checkers, WorkerError> {
    let backends =
        Backends::new(&config.backends, checking_threads()).map_err(WorkerError::Threads)?;
    let pool = ThreadPool::yielding_pool("check", cores()).map_err(WorkerError::Threads)?;
    Ok(Checkers::new(backends.systems(genesis), pool, &backends))
}

/// Provers show no certificate, and other workers show theirs.
fn acceptor(own: &Certificate) -> TlsAcceptor {
    let own = Arc::new(SingleCertAndKey::from(own.key()));
    let mut config = tls::server(Verifier::for_anybody(), own);
    config.alpn_protocols.push(b"http/1.1".into());
    Arc::new(config).into()
}

/// A member's worker pays nothing for its bytes, and is served on the threads for `transfers`.
async fn serve_peer(
    peers: Arc<Peers<Dialler>>,
    worker: Arc<LocalWorker>,
    transfers: Handle,
    visitor: Arc<Visitor>,
    caller: PeerName,
    mut stream: Secured,
) -> Option<()> {
    peers.admits(caller).await.then_some(())?;
    let _seat = seat(&visitor, caller);
    move_socket(stream.get_mut().0.socket.exempt(), &transfers).ok()?;
    let service = transfers.spawn(async move { peers.serve(worker, caller, stream).await });
    AbortOnDropHandle::new(service).await.ok()
}
