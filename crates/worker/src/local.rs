//! The worker in this process: a blob store, checkers, and memory for the blobs on their way.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::{Address, MachineName, SpanTask};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::blobs::{Blobs, Content, Lookup, Needs, WHOLE, clamp};
use crate::disk::{DiskFailure, Segments};
use crate::staging::{self, Staged, Staging};
use crate::transfers::Transfers;
use crate::{
    Abstention, Checked, Checkers, Gauge, Hops, Lane, Origin, Source, Sweep, ThreadPool, Threshold,
    Transport, Worker, WorkerStatus,
};

/// How often the memory of unclaimed blobs is given back.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(2);
/// For this long, a sweep reads back the needed blobs that an earlier run left.
const RECOVERY_TIME: Duration = Duration::from_secs(1);
const VERIFIED_AT_ONCE: usize = 8;
/// The scrub reads 4 MB a second at most.
const SCRUB_BYTES_PER_MILLISECOND: u64 = 4_000;
const SCRUB_PAUSE: Duration = Duration::from_secs(30);
/// The pause between two tries at a segment that could not be read.
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// A drain ends after so many sweeps in a row have [left nothing](LocalWorker::leaves_nothing) here.
/// The first of them may have set out before the coordinator heard of the drain.
const EMPTY_SWEEPS: u32 = 2;

/// What a worker is made of.
pub struct Parts {
    /// See [`WorkerStatus::name`].
    pub name: MachineName,
    /// See [`WorkerStatus::address`].
    pub address: Option<String>,
    /// Holds the blobs.
    pub disk: Arc<dyn Segments>,
    /// They check the proofs.
    pub checkers: Arc<Checkers>,
    /// Hashes the blobs that arrive. A proof must not wait for that behind a backlog of checks.
    pub hash_pool: ThreadPool,
    /// Reaches other workers.
    pub transport: Arc<dyn Transport>,
}

/// Stores and checks blobs on this machine.
pub struct LocalWorker {
    /// The blobs on its disk.
    pub blobs: Arc<Blobs>,
    /// The free space of that disk.
    pub gauge: Arc<Gauge>,
    /// Its checkers.
    pub checkers: Arc<Checkers>,
    /// The times that this process has taken.
    pub hops: Hops,
    name: MachineName,
    address: Option<String>,
    staging: Mutex<Staging>,
    transfers: Transfers,
    sweeps: mpsc::Sender<(Sweep, oneshot::Sender<Vec<bool>>)>,
    /// The blobs that the latest sweep named and found.
    needed: Mutex<Vec<Blob>>,
    is_draining: AtomicBool,
    empty_sweeps: watch::Sender<u32>,
}

impl LocalWorker {
    /// Picks up whatever is on the disk. Nothing is written or swept unless the future runs, and the
    /// future ends only when the disk fails.
    pub async fn open(
        parts: Parts,
    ) -> Result<(Arc<LocalWorker>, BoxFuture<'static, DiskFailure>), DiskFailure> {
        let Parts { name, address, disk, checkers, hash_pool, transport } = parts;
        let gauge = Arc::new(Gauge::new(disk.clone()).await?);
        let (blobs, writers) = Blobs::open(disk).await?;
        let (sweeps, orders) = mpsc::channel(1);
        let worker = Arc::new(LocalWorker {
            blobs: Arc::new(blobs),
            gauge,
            checkers,
            hops: Hops::default(),
            name,
            address,
            staging: Mutex::default(),
            transfers: Transfers::new(transport, hash_pool),
            sweeps,
            needed: Mutex::default(),
            is_draining: AtomicBool::new(false),
            empty_sweeps: watch::Sender::default(),
        });
        let own = worker.clone();
        let upkeep = async move {
            let mut tasks = JoinSet::from_iter(writers.map(|writer| writer.run()));
            tasks.spawn(async move {
                let chores = async { futures::join!(own.gauge.run(), own.scrub(), own.expire()) };
                futures::try_join!(own.serve_sweeps(orders), own.retry_unread(), chores.map(Ok))
                    .map(drop)
            });
            let first = tasks.join_next().await.expect("there are tasks");
            first.expect("a worker does not panic").expect_err("upkeep ends only by failing")
        };
        Ok((worker, upkeep.boxed()))
    }

    /// Hashes `bytes`, ahead of any check that waits.
    pub(crate) async fn hash(&self, bytes: Bytes) -> Content {
        self.transfers.hash(bytes).await
    }

    /// See [`Transport::unreachable`].
    pub(crate) fn unreachable_peers(&self) -> usize {
        self.transfers.transport.unreachable()
    }

    /// Keeps an upload in memory, where this worker's calls and other workers' pulls find it.
    pub fn stage(&self, content: Content) -> Staged {
        self.staging.lock().stage(content)
    }

    /// Takes the bytes that a worker of the coordinator `sender` has pushed. They stay in memory until
    /// this worker's own coordinator asks for them.
    pub async fn take_push(&self, sender: Address, bytes: Bytes) {
        self.park(Some(sender), self.transfers.hash(bytes).await);
    }

    /// A blob's bytes, for a reader. Bytes that had to be pulled are not kept.
    pub async fn obtain(&self, blob: Blob, origin: Origin) -> Result<Bytes, Abstention> {
        let bytes = match self.read(blob, WHOLE).await.held() {
            Some(bytes) => bytes,
            None => self.content(blob, origin).await?.into_bytes(),
        };
        self.release(blob);
        Ok(bytes)
    }

    /// Gives back the memory of a blob that was fetched for a reader, who now has it.
    pub fn release(&self, blob: Blob) {
        self.staging.lock().release(&blob.digest);
    }

    /// A blob, from memory, from the disk or from its `origin`.
    pub async fn content(&self, blob: Blob, origin: Origin) -> Result<Content, Abstention> {
        let found = match origin {
            Origin::Given(content) => Some(content),
            Origin::Pushed => {
                let Staged(slot) = self.staging.lock().slot(blob.digest);
                match self.own_content(blob).await {
                    None => timeout(staging::LIFETIME, slot.content.wait()).await.ok().cloned(),
                    found => found,
                }
            }
            Origin::Pulled(sources, lane) => {
                let Staged(slot) = self.staging.lock().slot(blob.digest);
                let pull = async {
                    let _turn = slot.pulling.lock().await;
                    let pulled = self.transfers.pull(blob, &sources, lane).await;
                    pulled.inspect(|content| _ = slot.content.set(content.clone()))
                };
                match self.own_content(blob).await {
                    None if !sources.is_empty() => tokio::select! {
                        biased;
                        content = slot.content.wait() => Some(content.clone()),
                        pulled = pull => pulled,
                    },
                    found => found,
                }
            }
        };
        found.filter(|content| content.blob() == blob).ok_or(Abstention::NoBytes)
    }

    async fn own_content(&self, Blob { digest, .. }: Blob) -> Option<Content> {
        let staged = self.staging.lock().get(&digest);
        match staged {
            None => {
                Some(Content::with_digest(digest, self.blobs.read(digest, WHOLE).await.held()?))
            }
            staged => staged,
        }
    }

    fn park(&self, sender: Option<Address>, content: Content) {
        if !self.blobs.doubtful(&[content.blob()]).is_empty() {
            self.staging.lock().park(sender, content);
        }
    }

    /// Asks for no more blobs, and waits until the coordinator needs none of those that are here.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        self.empty_sweeps.send_replace(0);
        _ = self.empty_sweeps.subscribe().wait_for(|sweeps| *sweeps >= EMPTY_SWEEPS).await;
    }

    /// How many blobs the latest sweep named and found here.
    pub fn needed_blobs(&self) -> usize {
        self.needed.lock().len()
    }

    /// A sweep is seen through even if its caller gives up, or it would leave files for good.
    async fn serve_sweeps(
        &self,
        mut orders: mpsc::Receiver<(Sweep, oneshot::Sender<Vec<bool>>)>,
    ) -> Result<(), DiskFailure> {
        while let Some((sweep, reply)) = orders.recv().await {
            let Sweep { needs, retained, inherits, releases, duty, amended } = sweep;
            self.checkers.follow(amended);
            duty.into_iter().for_each(|duty| self.gauge.note_duty(duty));
            retained.iter().for_each(|(blobs, until)| self.blobs.keep(blobs, *until));
            inherits.into_iter().for_each(|retention| self.blobs.inherit_all(needs.now, retention));
            if releases {
                self.blobs.release_inherited();
            }
            let unread = stream::iter(self.blobs.doubtful(&needs.blobs));
            let reads = unread.map(|blob| self.blobs.verify(blob.digest));
            _ = timeout(RECOVERY_TIME, reads.buffered(VERIFIED_AT_ONCE).count()).await;
            let held = self.prune(&needs).await?;
            let is_empty = releases && self.leaves_nothing(&needs);
            self.empty_sweeps
                .send_modify(|it| *it = if is_empty { it.saturating_add(1) } else { 0 });
            _ = reply.send(held);
        }
        Ok(())
    }

    /// Whether all that `needs` names is known not to be here. That speaks for the whole disk only
    /// in a sweep that [releases](Sweep::releases), since no other names all that is needed.
    fn leaves_nothing(&self, needs: &Needs) -> bool {
        let named = needs.blobs.iter().map(|blob| &blob.digest).chain(&needs.vouched);
        self.blobs.look_up(named).iter().all(|found| *found == Lookup::Absent)
    }

    /// Deletes what is neither needed nor promised for longer, judging that before its first pause.
    /// Says for each of [`Needs::blobs`] whether it is synced here.
    pub async fn prune(&self, needs: &Needs) -> Result<Vec<bool>, DiskFailure> {
        self.blobs.sweep(needs, &self.gauge).await?;
        let found = self.blobs.look_up(needs.blobs.iter().map(|blob| &blob.digest));
        let here = needs.blobs.iter().zip(&found).filter(|(_, it)| **it != Lookup::Absent);
        *self.needed.lock() = here.map(|(blob, _)| *blob).collect();
        Ok(found.iter().map(Lookup::is_held).collect())
    }

    /// Reads blobs back slowly, so that rot is found while other copies are still sound. Most blobs
    /// are written, used and done with inside one pause, and are never worth reading.
    async fn scrub(&self) {
        let needed = || BTreeSet::from_iter(self.needed.lock().iter().copied());
        loop {
            let earlier = needed();
            sleep(SCRUB_PAUSE).await;
            for blob in &earlier & &needed() {
                // A corrupt blob is forgotten by this, and the next sweep reports it missing.
                _ = self.blobs.verify(blob.digest).await;
                sleep(Duration::from_millis(1 + blob.size / SCRUB_BYTES_PER_MILLISECOND)).await;
            }
        }
    }

    async fn retry_unread(&self) -> Result<(), DiskFailure> {
        loop {
            sleep(RETRY_PAUSE).await;
            self.blobs.retry_unread().await?;
        }
    }

    async fn expire(&self) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            self.staging.lock().expire();
        }
    }
}

#[async_trait]
impl Worker for LocalWorker {
    async fn fetch(&self, blob: Blob, origin: Origin) -> Result<(), Abstention> {
        self.content(blob, origin).await.map(|content| self.park(None, content))
    }

    async fn store(&self, blob: Blob, origin: Origin, until: LeaseTime) -> Result<(), Abstention> {
        let is_tight = matches!(origin, Origin::Pulled(_, Lane::Tight));
        let content = self.content(blob, origin).await?.urgent_if(is_tight);
        let new_bytes = self.blobs.doubtful(&[blob]).iter().map(|blob| blob.size).sum();
        let _claim = self.gauge.claim(new_bytes, Threshold::Blobs).ok_or(Abstention::NoSpace)?;
        self.blobs.put(content, until).await.or(Err(Abstention::Unreachable))?;
        // No sweep so far could name it.
        self.empty_sweeps.send_replace(0);
        self.staging.lock().release(&blob.digest);
        Ok(())
    }

    async fn check(&self, blob: Blob, origin: Origin, task: Box<SpanTask>) -> Checked {
        let is_tight = !matches!(origin, Origin::Pulled(_, Lane::Bulk));
        self.checkers.check(task, self.content(blob, origin).await?.into_bytes(), is_tight).await
    }

    async fn push(&self, blob: Blob, to: Source, lane: Lane) -> Result<Span, Abstention> {
        let bytes = self.read(blob, WHOLE).await.held().ok_or(Abstention::NoBytes)?;
        self.transfers.push(bytes, to, lane).await.map(Span::from).ok_or(Abstention::Unreachable)
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        let staged = self.staging.lock().get(&blob.digest);
        match staged.map(Content::into_bytes) {
            Some(bytes) => Lookup::Held(bytes.slice(clamp(&range, bytes.len()))),
            None => self.blobs.read(blob.digest, range).await,
        }
    }

    async fn sweep(&self, sweep: Sweep) -> Result<Vec<bool>, Abstention> {
        let (reply, held) = oneshot::channel();
        self.sweeps.send((sweep, reply)).await.or(Err(Abstention::Unreachable))?;
        held.await.or(Err(Abstention::Unreachable))
    }

    async fn introduce(&self, peers: Vec<Source>) {
        self.transfers.transport.set_peers(&peers);
    }

    async fn keep_warm(&self) {
        self.transfers.transport.keep_warm();
    }

    fn status(&self) -> WorkerStatus {
        WorkerStatus {
            name: self.name,
            address: self.address.clone(),
            is_draining: self.is_draining.load(Relaxed),
            free_bytes: self.gauge.free_above(Threshold::Blobs),
            spare_bytes: self.gauge.to_reserve(),
            disk_delay: self.blobs.disk_delay().into(),
            disk_load: self.blobs.load(),
            pull_delay: self.transfers.pull_delay().into(),
            checks: self.checkers.loads(),
            backends: self.checkers.statuses(),
        }
    }
}
