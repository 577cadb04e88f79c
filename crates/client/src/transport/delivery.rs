//! Sending a proof, and a copy only when that would not take the line from it.
//!
//! A thin line and a coordinator that reads slowly look alike, until bytes are sent to another. So a
//! copy is preceded by a *sample*: a small part of the proof, which is refused. Its time says how long
//! the line needs for all the proofs on their way, and the copy waits so long. That errs on the long side,
//! since a sample has at most the whole line.
//!
//! A sample holds back only the copies for the coordinator that was sent it, so a slow one cannot keep
//! a proof from a sound one. And each coordinator is waited for only once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use coppice_market::Receipt;
use coppice_protocol::{ApiError, ErrorCode, MAX_STREAM_CALL_PROOF_BYTES, ProofUpload, Wire};
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Haste, Index, Progress, Stub, Transport, decode, waits};
use crate::Error;

/// To send fewer bytes again costs less than the round trip for asking first.
const MOST_RESENT_BYTES: usize = 64 << 10;
/// A sample is one part in so many of the bytes on their way. Two for each of two coordinators add an eighth.
const SAMPLE_PARTS: usize = 32;
/// A sample that takes no longer than this shows only distance, and no thin line.
const ROUND_TRIP: Duration = Duration::from_millis(250);
/// Time for a short call to be written out. HTTP/2 would mix the frames of two calls that begin together.
const HEAD_START: Duration = Duration::from_millis(10);

/// What a client's deliveries share.
#[derive(Default)]
pub(super) struct Uplink {
    /// The length of all the proofs that are on their way.
    load_bytes: AtomicUsize,
    /// Each is locked during a sample, so that deliveries which run together take only one.
    paces: Mutex<BTreeMap<Index, Arc<tokio::sync::Mutex<Option<Pace>>>>>,
}

/// How quickly bytes have reached one coordinator.
#[derive(Clone, Copy)]
struct Pace {
    found_at: Instant,
    seconds_per_byte: f64,
}

/// One proof, which is part of the load until this is dropped.
struct Delivery<'a> {
    uplink: &'a Uplink,
    upload: ProofUpload,
    began_at: Instant,
    /// Each attempt that is sending the whole proof holds a receiver.
    senders: watch::Sender<()>,
    /// Those who have been sent the whole proof, and when the latest was first sent it.
    departures: Mutex<(BTreeSet<Index>, Instant)>,
}

impl Transport {
    /// Sends `upload` until it is answered.
    pub(crate) async fn deliver(self: &Arc<Self>, upload: ProofUpload) -> Result<Receipt, Error> {
        let (size, delivery) = (upload.proof.len(), Delivery::new(&self.uplink, upload));
        let attempt = |index, stub, progress| delivery.attempt(index, stub, progress);
        self.hedge_with(Haste::Urgent, size, attempt).await.map(|(_, receipt)| receipt)
    }
}

impl<'a> Delivery<'a> {
    fn new(uplink: &'a Uplink, upload: ProofUpload) -> Self {
        uplink.load_bytes.fetch_add(upload.proof.len(), Ordering::Relaxed);
        let (began_at, senders) = (Instant::now(), watch::Sender::new(()));
        let departures = Mutex::new((BTreeSet::new(), began_at));
        Self { uplink, upload, began_at, senders, departures }
    }

    fn load_bytes(&self) -> usize {
        self.uplink.load_bytes.load(Ordering::Relaxed)
    }

    async fn attempt(
        &self,
        index: Index,
        stub: Stub,
        progress: Progress,
    ) -> Result<Receipt, ApiError> {
        let size = self.upload.proof.len();
        let is_dear = size > MAX_STREAM_CALL_PROOF_BYTES && self.load_bytes() > MOST_RESENT_BYTES;
        if is_dear
            && !self.senders.is_closed()
            && let Some(receipt) = Box::pin(self.give_way(index, &stub, progress)).await?
        {
            return Ok(receipt);
        }
        let _sending = self.depart(index);
        self.send(&stub, size).await
    }

    fn depart(&self, index: Index) -> watch::Receiver<()> {
        let (reached, latest) = &mut *self.departures.lock();
        if reached.insert(index) {
            *latest = Instant::now();
        }
        self.senders.subscribe()
    }

    /// Waits until the other attempts have had their time, or have failed. Gives the receipt if one
    /// of them has arrived.
    async fn give_way(
        &self,
        index: Index,
        stub: &Stub,
        progress: Progress,
    ) -> Result<Option<Receipt>, ApiError> {
        if let Some(receipt) = self.ask(stub).await? {
            return Ok(Some(receipt));
        }
        let wait_for_the_line = async {
            let (pace, mut load_bytes) = (self.pace(index, stub).await, 0);
            loop {
                // Proofs that have set out since share the line too.
                load_bytes = self.load_bytes().max(load_bytes);
                let time = Duration::from_secs_f64(pace.seconds_per_byte * load_bytes as f64);
                let wait = time.min(waits::longest_upload(load_bytes));
                // The samples may have had the whole line, so their time does not count.
                let due = self.departures.lock().1.max(pace.found_at) + wait;
                if due <= Instant::now() {
                    return Ok(None);
                }
                tracing::debug!(index, load_bytes, ?wait, "a copy of a proof gives way");
                // After the wait, an attempt has to share the line.
                progress.allow_overtime(2 * wait);
                sleep_until(due).await;
                if let Some(receipt) = self.ask(stub).await? {
                    return Ok(Some(receipt));
                }
            }
        };
        tokio::select! {
            biased;
            () = self.senders.closed() => Ok(None),
            answer = wait_for_the_line => answer,
        }
    }

    /// The pace to the coordinator at `index`, as found since this delivery began.
    async fn pace(&self, index: Index, stub: &Stub) -> Pace {
        let known = self.uplink.paces.lock().entry(index).or_default().clone();
        let mut known = known.lock().await;
        if let Some(pace) = known.filter(|it| it.found_at > self.began_at) {
            return pace;
        }
        let bytes = (self.load_bytes() / SAMPLE_PARTS).min(self.upload.proof.len() - 1);
        let took = self.time_on_the_line(stub, bytes).await.unwrap_or_default();
        let seconds_per_byte = took.as_secs_f64() / bytes as f64;
        *known.insert(Pace { found_at: Instant::now(), seconds_per_byte })
    }

    /// How long a thin line needs for so many `bytes`. The quicker of two samples counts, so that
    /// neither one stall nor TCP's slow start passes for a thin line.
    async fn time_on_the_line(&self, stub: &Stub, bytes: usize) -> Option<Duration> {
        Some(self.sample(stub, bytes).await?.min(self.sample(stub, bytes).await?))
    }

    /// How long so many `bytes` come after a single one that left just before them, as in a packet
    /// pair (Keshav, 1991). Both have the same distance to go, and wait in the same queue.
    async fn sample(&self, stub: &Stub, bytes: usize) -> Option<Duration> {
        let behind = async {
            sleep(HEAD_START).await;
            self.time(stub, bytes).await
        };
        let (single, all) = join(self.time(stub, 1), behind).await;
        all.filter(|took| *took > ROUND_TRIP)?.checked_sub(single?)
    }

    /// How long it takes until the proof's first `bytes` are refused as too few, if they are.
    async fn time(&self, stub: &Stub, bytes: usize) -> Option<Duration> {
        let sent_at = Instant::now();
        let refusal = self.send(stub, bytes).await.err()?;
        refusal.is(ErrorCode::DigestMismatch).then(|| sent_at.elapsed())
    }

    /// The receipt, if the proof has arrived by another way.
    async fn ask(&self, stub: &Stub) -> Result<Option<Receipt>, ApiError> {
        match self.send(stub, 0).await {
            Err(error) if error.is(ErrorCode::DigestMismatch) => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// Sends the request with the proof's first `bytes`.
    async fn send(&self, stub: &Stub, bytes: usize) -> Result<Receipt, ApiError> {
        let upload = ProofUpload { proof: self.upload.proof.slice(..bytes), ..self.upload.clone() };
        decode(stub.clone().deliver(tonic::Request::new(upload.to_wire())).await?.into_inner())
    }
}

impl Drop for Delivery<'_> {
    fn drop(&mut self) {
        self.uplink.load_bytes.fetch_sub(self.upload.proof.len(), Ordering::Relaxed);
    }
}
