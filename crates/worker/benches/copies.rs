//! What it costs to copy a proof from one worker's memory to another's, over TLS on loopback.
//!
//! The CPU time is that of both ends and the kernel, and includes the receiver's hash.

#![allow(clippy::unwrap_used, reason = "a benchmark")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppice_admission::ReadAhead;
use coppice_proof::Systems;
use coppice_protocol::Key;
use coppice_protocol::tls::{self, Certificate, Verifier};
use coppice_worker::disk::{Ballast, SegmentFiles};
use coppice_worker::link::Peers;
use coppice_worker::server::Dialler;
use coppice_worker::{Backends, Checkers, Lane, LocalWorker, Parts, Source, ThreadPool, Transport};
use futures::{StreamExt, stream};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rustls::sign::SingleCertAndKey;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio_rustls::TlsAcceptor;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BYTES_PER_RUN: usize = 2_000_000_000;
const BYTES_AT_ONCE: usize = 4 << 20;

#[tokio::main(worker_threads = 2)]
async fn main() {
    let (key, folder) = (Key::random(), tempfile::tempdir().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let [(from, _, sender), (to, certificate, receiver)] = ["oak", "elm"].map(|name| {
        let (coordinator, name) = (key.address(), name.parse().unwrap());
        let certificate = Certificate::for_worker(&key, name);
        let dialler = Dialler { certificate: certificate.clone(), routes: [].into() };
        let peers = Peers::new((coordinator, Some(name)), dialler, Handle::current());
        (Source { coordinator, worker: Some(name), address: address.clone() }, certificate, peers)
    });
    let ballast = Arc::new(Ballast::of(folder.path(), false));
    let parts = Parts {
        name: to.worker.unwrap(),
        address: None,
        disk: Arc::new(SegmentFiles::open(folder.path().join("blobs"), ballast).unwrap()),
        checkers: Checkers::new(Systems::default(), ThreadPool::inline(), &Backends::default())
            .into(),
        hash_pool: ThreadPool::pool("hash", 1).unwrap(),
        transport: receiver.clone(),
    };
    let (worker, _upkeep) = LocalWorker::open(parts).await.unwrap();
    let caller = (from.coordinator, from.worker);
    receiver.set_peers(&[Source { address: String::new(), ..from }]);
    sender.set_peers(std::slice::from_ref(&to));
    tokio::spawn(async move {
        let own = Arc::new(SingleCertAndKey::from(certificate.key()));
        let tls = TlsAcceptor::from(Arc::new(tls::server(Verifier::for_anybody(), own)));
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        receiver.serve(worker, caller, tls.accept(ReadAhead::new(socket)).await.unwrap()).await;
    });

    for size in [[250_000; 3], [1_300_000; 3]].concat() {
        let (bytes, copies) = (Bytes::from(vec![7; size]), BYTES_PER_RUN / size);
        let (started, spent) = (Instant::now(), cpu_time());
        let push = async |_| assert!(sender.push(&to, bytes.clone(), Lane::Proofs).await);
        stream::iter(0..copies).for_each_concurrent(BYTES_AT_ONCE / size, push).await;
        let rate = BYTES_PER_RUN as f64 / started.elapsed().as_secs_f64() / 1e6;
        let each = (cpu_time() - spent) / copies as u32;
        println!("{size} bytes: {rate:.0} MB/s on one connection, {each:.2?} of CPU a copy");
    }
}

fn cpu_time() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}
