//! The worker in this process: a blob store and checkers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, Span};
use coppice_proof::{Digest, MachineName};
use coppice_protocol::WorkerStatus;
use coppice_telemetry::Scrape;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::blobs::{Blobs, WHOLE};
use crate::timeouts::{RETENTION_AFTER_RESTART, SCRUB_AGE};
use crate::{Checkers, Content, Failure, Finding, Needs, Order, Watermark, Worker};

/// The proofs that may wait for their checks in memory. The rest are read back from the disk.
const QUEUED_BYTES: usize = 128 << 20;
/// How much one sweep reads of what the last run left on the disk: about a second's worth.
const RECOVERY_BYTES_PER_SWEEP: u64 = 512 << 20;
const VERIFIED_AT_ONCE: usize = 8;
const SCRUB_BYTES_PER_SECOND: u64 = 4 << 20;

/// How a worker appears in its coordinator's directory.
#[derive(Clone, Debug)]
pub struct Listing {
    /// See [`WorkerStatus::name`].
    pub name: MachineName,
    /// See [`WorkerStatus::address`].
    pub address: Option<String>,
    /// See [`WorkerStatus::weight`].
    pub weight: u32,
}

impl Listing {
    /// That of the worker inside a coordinator.
    pub fn built_in() -> Listing {
        Listing { name: "built-in".parse().expect("it is a valid name"), address: None, weight: 1 }
    }
}

/// Stores and checks blobs on this machine.
pub struct LocalWorker {
    /// Its store. Uploads are staged there.
    pub blobs: Arc<Blobs>,
    /// Its checkers.
    pub checkers: Checkers,
    queued_bytes: Semaphore,
    sweeping: Arc<tokio::sync::Mutex<()>>,
    state: Mutex<State>,
}

struct State {
    listing: Listing,
    queue_delay: Duration,
    /// When the scrub may read again. Unset until the first sweep.
    next_scrub: Option<Instant>,
    needed_blobs: Option<usize>,
}

impl LocalWorker {
    /// It works for as long as the writers of `blobs` run.
    pub fn new(listing: Listing, blobs: Arc<Blobs>, checkers: Checkers) -> Arc<LocalWorker> {
        let state =
            State { listing, queue_delay: Duration::ZERO, next_scrub: None, needed_blobs: None };
        let (state, queued_bytes) = (Mutex::new(state), Semaphore::new(QUEUED_BYTES));
        Arc::new(LocalWorker { blobs, checkers, queued_bytes, sweeping: Arc::default(), state })
    }

    /// Sets its weight to zero. Only a later sweep can say that it holds nothing that is needed.
    pub(crate) fn drain(&self) {
        let state = &mut *self.state.lock();
        (state.listing.weight, state.needed_blobs) = (0, None);
    }

    pub(crate) fn set_address(&self, address: String) {
        self.state.lock().listing.address = Some(address);
    }

    /// See [`WorkerStatus::queue_delay`].
    pub fn set_queue_delay(&self, delay: Duration) {
        self.state.lock().queue_delay = delay;
    }

    /// How many of the blobs that the latest sweep named are here, if there has been a sweep.
    pub(crate) fn needed_blobs(&self) -> Option<usize> {
        self.state.lock().needed_blobs
    }

    /// Adds its figures to a scrape of metrics.
    pub fn measure(&self, scrape: &mut Scrape) {
        let status = self.status();
        let seconds = |span: Span| Duration::from(span).as_secs_f64();
        scrape.gauge("coppice_blobs", "Blobs on its disk", status.blobs as f64);
        scrape.gauge("coppice_blob_bytes", "The bytes that they take", status.blob_bytes as f64);
        let (help, backlog) = ("Checks that wait for a thread", status.check_backlog as f64);
        scrape.gauge("coppice_check_backlog", help, backlog);
        let help = "How long its oldest check has waited";
        scrape.gauge("coppice_check_backlog_seconds", help, seconds(status.check_delay));
        scrape.counter("coppice_checks", "Proofs that it has checked", status.checks as f64);
    }

    async fn save(&self, content: Content, order: &Order) -> Result<(), Failure> {
        let awaited = order.is_read_first.then(|| content.bytes().clone());
        let saved = self.blobs.put_if_space(content, order.keep_until).await;
        saved.or(Err(Failure::Unreachable))?.then_some(()).ok_or(Failure::NoSpace)?;
        awaited.into_iter().for_each(|bytes| self.blobs.expect_read(order.blob.digest, bytes));
        Ok(())
    }

    /// Reads back the needed blobs that the last run left, and then slowly those that have lain
    /// here for long. One that is corrupt is forgotten, and so is reported missing.
    async fn scrub(&self, needed: &[Digest]) {
        let is_due = self.state.lock().next_scrub.is_none_or(|at| at <= Instant::now());
        let (mut recovered, mut scrubbed, mut chosen) = (0, 0, Vec::new());
        for (verified_at, length, digest) in self.blobs.stale(needed, SCRUB_AGE) {
            match verified_at {
                None if recovered < RECOVERY_BYTES_PER_SWEEP => recovered += u64::from(length),
                Some(_) if is_due && scrubbed < SCRUB_BYTES_PER_SECOND => {
                    scrubbed += u64::from(length);
                }
                _ => break,
            }
            chosen.push(digest);
        }
        if is_due {
            let pause = Duration::from_millis(scrubbed * 1_000 / SCRUB_BYTES_PER_SECOND);
            self.state.lock().next_scrub = Some(Instant::now() + pause);
        }
        let reads = stream::iter(chosen).map(|digest| self.blobs.verify(digest));
        reads.buffered(VERIFIED_AT_ONCE).count().await;
    }
}

#[async_trait]
impl Worker for LocalWorker {
    async fn store(&self, mut order: Order, content: Option<Content>) -> Result<Finding, Failure> {
        let (task, blob, keeps_forgery) = (order.task.take(), order.blob, order.keeps_forgery);
        // The wait for a check may outlast `keep_until`.
        let _pin = self.blobs.pin(blob.digest);
        let content = match content {
            Some(content) => Some(content).filter(|content| content.blob() == blob),
            None => self.blobs.content(blob).await,
        };
        let content = content.ok_or(Failure::NoBytes)?;
        let Some(task) = task else {
            return self.save(content, &order).await.map(|()| Finding::Stored);
        };
        let kept = |finding| match finding {
            Finding::Forged if !keeps_forgery => Err(Failure::Discarded),
            finding => Ok(finding),
        };
        let Ok(_memory) = self.queued_bytes.try_acquire_many(blob.size as u32) else {
            self.save(content, &order).await?;
            let load = async { self.blobs.read(blob.digest, WHOLE).await.ok_or(Failure::NoBytes) };
            return kept(self.checkers.check(task, load).await?);
        };
        let check = self.checkers.check(task, std::future::ready(Ok(content.bytes().clone())));
        if keeps_forgery {
            // A checker that is out must not cost the bytes: they can be checked later.
            let save = self.save(content, &order);
            let ((), finding) = futures::try_join!(save, async { Ok(check.await) })?;
            return finding;
        }
        // Space is short, so a forgery is not even written.
        let finding = match check.await {
            Ok(finding) => Ok(kept(finding)?),
            failure => failure,
        };
        self.save(content, &order).await.and(finding)
    }

    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        let is_last = range.end as u64 >= blob.size;
        let bytes = self.blobs.read(blob.digest, range).await;
        if is_last {
            self.blobs.note_read(blob.digest);
        }
        bytes
    }

    async fn sweep(&self, needs: Needs) -> Result<Vec<bool>, Failure> {
        if self.state.lock().next_scrub.is_none() {
            self.blobs.inherit_all(needs.now, RETENTION_AFTER_RESTART);
            self.blobs.release_inherited();
        }
        // The coordinator may give up, and a sweep that stopped halfway would leave files for good.
        let (turn, blobs) = (self.sweeping.clone().lock_owned().await, self.blobs.clone());
        let sweep = tokio::spawn(async move {
            if let Err(failure) = blobs.sweep(needs.now, &needs.blobs, &[]).await {
                tracing::warn!(?failure, "could not give back the space of pruned blobs");
            }
            (needs, turn)
        });
        let (needs, _turn) = sweep.await.or(Err(Failure::Unreachable))?;
        self.scrub(&needs.blobs).await;
        let held = self.blobs.holds(&needs.blobs);
        self.state.lock().needed_blobs = Some(held.iter().filter(|is_held| **is_held).count());
        Ok(held)
    }

    fn status(&self) -> WorkerStatus {
        let (Listing { name, address, weight }, queue_delay) = {
            let state = self.state.lock();
            (state.listing.clone(), state.queue_delay.into())
        };
        let (blobs, blob_bytes) = self.blobs.usage();
        let (check_backlog, check_delay, checks) = self.checkers.load();
        WorkerStatus {
            name,
            address,
            weight,
            free_bytes: self.blobs.gauge.free_above(Watermark::Blobs),
            blobs,
            blob_bytes,
            check_backlog,
            check_delay: check_delay.into(),
            queue_delay,
            checks,
            backends: self.checkers.statuses(),
        }
    }
}
