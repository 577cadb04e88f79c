//! A worker that runs apart from its coordinator: its link, its public port, and how it leaves.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use coppice_protocol::GenesisFile;
use coppice_telemetry::{Counter, Monitored, Scrape};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use crate::link::Uplink;
use crate::{LocalWorker, Worker};

/// A drain gives up when the link has been down for this long, since only the coordinator can end it.
const DRAIN_LINK_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// All of a remote worker but its sockets, files and threads, so that a simulation can run it.
///
/// While the link is down, the worker serves its peers, takes no upload and deletes nothing.
pub struct Process {
    pub(crate) worker: Arc<LocalWorker>,
    pub(crate) genesis: GenesisFile,
    pub(crate) uplink: Uplink,
    /// Counts the uploads that the market has yet to decide. A drain closes it.
    pub(crate) uploads: TaskTracker,
    pub(crate) deliveries: Counter,
    pub(crate) blob_uploads: Counter,
    pub(crate) input_reads: Counter,
}

impl Process {
    /// Does nothing until it has a [link](Process::link).
    pub fn new(worker: Arc<LocalWorker>, genesis: GenesisFile) -> Arc<Process> {
        let (uplink, uploads, deliveries, blob_uploads, input_reads) = Default::default();
        Arc::new(Process {
            worker,
            genesis,
            uplink,
            uploads,
            deliveries,
            blob_uploads,
            input_reads,
        })
    }

    /// Keeps a link to the coordinator up, over the streams that `connect` gives.
    pub async fn link<Stream, Connecting>(&self, connect: impl FnMut() -> Connecting) -> Infallible
    where
        Stream: AsyncRead + AsyncWrite + Unpin,
        Connecting: Future<Output = io::Result<Stream>>,
    {
        self.link_through(self.worker.clone(), connect).await
    }

    /// The same, but the coordinator's calls go to `relay`, which passes them on to the worker.
    pub async fn link_through<Stream, Connecting>(
        &self,
        relay: Arc<dyn Worker>,
        connect: impl FnMut() -> Connecting,
    ) -> Infallible
    where
        Stream: AsyncRead + AsyncWrite + Unpin,
        Connecting: Future<Output = io::Result<Stream>>,
    {
        self.uplink.run(relay, self.genesis.id(), connect).await
    }

    /// The largest delivery under the rules in force, as far as this worker has been told.
    pub(crate) fn max_request_bytes(&self) -> usize {
        let amended = self.worker.checkers.amended().max_proof_bytes;
        coppice_protocol::max_request_bytes(amended.max(self.genesis.rules.max_proof_bytes))
    }

    /// Takes no more uploads, and waits until the coordinator needs nothing that is here. Says no if
    /// the link stays down.
    pub async fn drain(&self) -> bool {
        self.uploads.close();
        let drained = async {
            tokio::join!(self.worker.drain(), self.uploads.wait());
            // The last uploads may have been stored since the sweeps that ended the first wait.
            self.worker.drain().await;
        };
        let abandoned = async {
            let mut linked_at = Instant::now();
            while linked_at.elapsed() < DRAIN_LINK_TIMEOUT {
                sleep(POLL_INTERVAL).await;
                if self.uplink.outage().is_none() {
                    linked_at = Instant::now();
                }
            }
        };
        tokio::select! {
            biased;
            () = drained => true,
            () = abandoned => false,
        }
    }
}

impl Monitored for Process {
    fn readiness(&self) -> Result<(), String> {
        match self.uplink.outage() {
            Some(reason) => Err(format!("no link to the coordinator: {reason}")),
            None if self.uploads.is_closed() => Err("draining".into()),
            None => Ok(()),
        }
    }

    fn measure(&self, scrape: &mut Scrape) {
        let Process { worker, uplink, genesis, .. } = self;
        let (status, disk) = (worker.status(), worker.gauge.capacity());
        worker.checkers.built_in.measure(&genesis.rules, scrape);
        worker.hops.measure(scrape);
        let is_linked = uplink.outage().is_none();
        scrape.flag("coppice_worker_linked", "It has a link to its coordinator", is_linked);
        scrape.flag("coppice_worker_draining", "It is about to stop", status.is_draining);
        let (deliveries, reads) = (self.deliveries.get() as f64, self.input_reads.get() as f64);
        scrape.counter("coppice_worker_deliveries", "Those that came to its own port", deliveries);
        scrape.counter("coppice_worker_input_reads", "Those that its own port answered", reads);
        let bytes = coppice_admission::port_bytes() as f64;
        scrape.counter(
            "coppice_port_bytes",
            "Both ways, on the connections that it accepted",
            bytes,
        );
        let uploads = self.blob_uploads.get() as f64;
        scrape.counter("coppice_worker_uploads", "Witnesses that came to its own port", uploads);
        let delay = Duration::from(status.disk_delay).as_secs_f64();
        scrape.gauge("coppice_worker_disk_delay_seconds", "The age of its oldest I/O", delay);
        let out = status.backends.iter().filter(|backend| backend.outage.is_some()).count() as u64;
        let (needed, cut_off) = (worker.needed_blobs() as u64, worker.unreachable_peers() as u64);
        for (name, help, value) in [
            ("coppice_worker_needed_blobs", "Those that its coordinator needs", needed),
            ("coppice_worker_unreachable_peers", "Workers that it cannot connect to", cut_off),
            ("coppice_backends_out", "Proof systems on which it abstains", out),
            ("coppice_worker_disk_size_bytes", "The data directory's file system", disk.size),
            ("coppice_worker_disk_free_bytes", "What is left of it", disk.free),
        ] {
            scrape.gauge(name, help, value as f64);
        }
    }
}
