//! A worker that runs apart from its coordinator: its link, its public port, and how it leaves.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use axum::Router;
use coppice_admission::Visitor;
use coppice_admission::http::{self, Handler};
use coppice_protocol::{ApiError, NetworkId};
use coppice_telemetry::{Monitored, Scrape};
use futures::Stream;
use hyper::body::Incoming;
use hyper::{Request, Response};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep};
use tonic::body::Body;
use tower::ServiceExt;

use crate::link::Uplink;
use crate::timeouts::{DRAIN_GRACE, SAMPLING_INTERVAL};
use crate::{LocalWorker, Pool, Port, Worker};

/// All of a remote worker but its sockets, files and threads, so that a simulation can run it.
///
/// While its link is down it serves reads, admits no upload and deletes nothing.
pub struct Process {
    worker: Arc<LocalWorker>,
    network: NetworkId,
    uplink: Arc<Uplink>,
    port: Port,
}

impl Process {
    /// Long uploads are hashed on `hash_pool`.
    pub fn new(worker: Arc<LocalWorker>, network: NetworkId, hash_pool: Pool) -> Arc<Process> {
        let uplink = Arc::new(Uplink::new());
        let port = Port::new(worker.blobs.clone(), worker.clone(), uplink.clone(), hash_pool);
        Arc::new(Process { worker, network, uplink, port })
    }

    /// Keeps a link to the coordinator up, over the streams that `connect` gives.
    pub async fn link<Stream, Connecting>(&self, connect: impl FnMut() -> Connecting) -> Infallible
    where
        Stream: AsyncRead + AsyncWrite + Unpin,
        Connecting: Future<Output = io::Result<Stream>>,
    {
        self.uplink.run(self.worker.clone(), self.network, connect).await
    }

    /// Serves clients without TLS on `connections` that are not sockets, as a simulation's are.
    pub async fn serve_connections(
        self: Arc<Self>,
        connections: impl Stream<Item = impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    ) -> Infallible {
        http::serve_connections(connections, self.handlers()).await
    }

    pub(crate) fn handlers(self: Arc<Self>) -> impl Fn(Arc<Visitor>) -> Connection {
        let probes = coppice_telemetry::routes(self.clone());
        move |visitor| Connection { process: self.clone(), probes: probes.clone(), visitor }
    }

    /// Takes no more uploads, and waits until the coordinator needs nothing that is here. It says
    /// whether that is so: it also gives up when the link stays down, since nobody can tell it then.
    pub async fn drain(&self) -> bool {
        self.worker.drain();
        self.port.drain();
        let (mut linked_at, mut needed_at) = (Instant::now(), Instant::now());
        while needed_at.elapsed() < DRAIN_GRACE && linked_at.elapsed() < DRAIN_GRACE {
            sleep(SAMPLING_INTERVAL).await;
            let is_linked = self.uplink.outage().is_none();
            if is_linked {
                linked_at = Instant::now();
            }
            if !is_linked || self.worker.needed_blobs() != Some(0) || self.worker.blobs.is_in_use()
            {
                needed_at = Instant::now();
            }
        }
        needed_at.elapsed() >= DRAIN_GRACE
    }
}

impl Monitored for Process {
    fn readiness(&self) -> Result<(), String> {
        match self.uplink.outage() {
            Some(reason) => Err(format!("no link to the coordinator: {reason}")),
            None if self.worker.status().weight == 0 => Err("draining".into()),
            None => Ok(()),
        }
    }

    fn measure(&self, scrape: &mut Scrape) {
        self.worker.measure(scrape);
        let (status, disk) = (self.worker.status(), self.worker.blobs.gauge.capacity());
        let is_linked = self.uplink.outage().is_none();
        scrape.flag("coppice_worker_linked", "It has a link to its coordinator", is_linked);
        let out = status.backends.iter().filter(|backend| backend.outage.is_some()).count();
        let needed = self.worker.needed_blobs().unwrap_or_default();
        for (name, help, value) in [
            ("coppice_worker_weight", "Its share of uploads; 0 if draining", status.weight.into()),
            ("coppice_worker_needed_blobs", "Those that its coordinator needs", needed as u64),
            ("coppice_backends_out", "Proof systems that it cannot check", out as u64),
            ("coppice_disk_size_bytes", "The data directory's file system", disk.size),
            ("coppice_disk_free_bytes", "What is left of it", disk.free),
        ] {
            scrape.gauge(name, help, value as f64);
        }
    }
}

/// One connection to the public port.
pub(crate) struct Connection {
    process: Arc<Process>,
    probes: Router,
    visitor: Arc<Visitor>,
}

impl Handler for Connection {
    async fn grpc(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>, ApiError> {
        Ok(self.process.port.answer(self.visitor.clone(), request).await)
    }

    async fn web(self: Arc<Self>, request: Request<Body>) -> Response<Body> {
        let Ok(response) = self.probes.clone().oneshot(request).await;
        response.map(Body::new)
    }
}
