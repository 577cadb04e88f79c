//! Sends copies to peers, and bounds what a slow or dead peer can cost.
//!
//! A long copy is a call of its own. Short ones share a call with whatever came since the last.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::{SignedRequest, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::Upload;
use crate::machine::{Lane, Tasks};
use crate::peers::{Peers, Topic};
use crate::replica::{Answer, Replica};
use crate::timeouts::{COPY_GROUP_INTERVAL, COPY_TIMEOUT, SLOW_COPY, SUSPICION};

/// The most short copies in one call.
pub(super) const MAX_GROUP: usize = 256;
/// The most short copies that wait for one peer.
const QUEUE: usize = 8_192;
/// The most bytes that may be on their way to one peer in one lane, or wait there for an answer.
const WINDOW_BYTES: usize = 128 << 20;
/// What the smallest call counts as, which bounds the number of calls as well.
const LEAST_BYTES: usize = WINDOW_BYTES / 512;

/// Asks a coordinator to be a holder.
#[derive(Serialize, Deserialize)]
pub(super) struct Copy<Data = Bytes> {
    pub(super) request: SignedRequest,
    /// Without them, a coordinator that lacks the bytes fetches them.
    pub(super) bytes: Option<Data>,
}

/// One call. Its answer is an [`Answer`] for each copy.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Copies<Data = Bytes> {
    /// How much of the log the sender had applied when it found these requests wanted.
    pub(super) applied: u64,
    pub(super) copies: Vec<Copy<Data>>,
    /// Short proofs that need no vote here. Every coordinator keeps them, to send with offers.
    pub(super) shared: Vec<Data>,
}

enum Queued {
    Copy(Copy, Option<oneshot::Sender<Answer>>),
    Shared(Bytes),
}

/// An outbox, and the queue of its short copies.
type Open = (Arc<Outbox>, mpsc::Sender<Queued>);

/// An outbox for each peer, made when it is first needed.
pub(crate) struct Outboxes {
    peers: Arc<Peers>,
    replica: Arc<Replica>,
    tasks: Tasks,
    outboxes: Mutex<BTreeMap<Address, Open>>,
}

struct Outbox {
    peers: Arc<Peers>,
    replica: Arc<Replica>,
    peer: Address,
    proofs: Arc<Semaphore>,
    batches: Arc<Semaphore>,
    suspect_until: Mutex<Option<Instant>>,
}

impl Outboxes {
    pub(crate) fn new(peers: Arc<Peers>, replica: Arc<Replica>, tasks: Tasks) -> Outboxes {
        Outboxes { peers, replica, tasks, outboxes: Mutex::default() }
    }

    /// Sends a copy. The answer's sender is dropped if the peer gives none.
    pub(super) fn ask(
        &self,
        peer: Address,
        upload: &Upload,
        copy: Copy,
    ) -> oneshot::Receiver<Answer> {
        let (answer, answered) = oneshot::channel();
        self.send(peer, upload, copy, Some(answer));
        answered
    }

    /// Sends a copy if there is room for it now.
    pub(super) fn tell(&self, peer: Address, upload: &Upload, copy: Copy) {
        self.send(peer, upload, copy, None);
    }

    /// Sends a short proof that needs no vote. One that is lost is fetched when it is needed.
    pub(super) fn share(&self, peer: Address, proof: Bytes) {
        let _ = self.outbox(peer).1.try_send(Queued::Shared(proof));
    }

    /// Whether the peer has just failed to take a proof, or was slow to.
    pub(super) fn is_suspect(&self, peer: Address) -> bool {
        self.outbox(peer).0.suspect_until.lock().is_some_and(|until| Instant::now() < until)
    }

    fn send(
        &self,
        peer: Address,
        upload: &Upload,
        copy: Copy,
        mut answer: Option<oneshot::Sender<Answer>>,
    ) {
        let (outbox, queue) = self.outbox(peer);
        let lane = match upload.is_batch() {
            true => Lane::Bulk,
            false if upload.blob.is_short() => {
                return drop(queue.try_send(Queued::Copy(copy, answer)));
            }
            false => Lane::Proofs,
        };
        let size = copy.bytes.as_ref().map_or(0, Bytes::len);
        self.tasks.spawn(async move {
            // A copy that still waits for room when nobody waits for its answer is dropped.
            let unwanted =
                futures::future::OptionFuture::from(answer.as_mut().map(|it| it.closed()));
            let room = tokio::select! {
                biased;
                room = outbox.room(lane, size) => room,
                _ = unwanted => return,
            };
            outbox.call(lane, vec![Queued::Copy(copy, answer)], room).await;
        });
    }

    fn outbox(&self, peer: Address) -> Open {
        let open = || {
            let window = || Arc::new(Semaphore::new(WINDOW_BYTES));
            let outbox = Arc::new(Outbox {
                peers: self.peers.clone(),
                replica: self.replica.clone(),
                peer,
                proofs: window(),
                batches: window(),
                suspect_until: Mutex::default(),
            });
            let (queue, queued) = mpsc::channel(QUEUE);
            self.tasks.spawn(outbox.clone().send_groups(queued, self.tasks.clone()));
            (outbox, queue)
        };
        self.outboxes.lock().entry(peer).or_insert_with(open).clone()
    }
}

impl Outbox {
    async fn send_groups(self: Arc<Self>, mut queued: mpsc::Receiver<Queued>, tasks: Tasks) {
        let mut group = Vec::new();
        while queued.recv_many(&mut group, MAX_GROUP).await > 0 {
            let room = self.room(Lane::Proofs, group.iter().map(Queued::size).sum()).await;
            let (outbox, group) = (self.clone(), std::mem::take(&mut group));
            let next = Instant::now() + COPY_GROUP_INTERVAL;
            tasks.spawn(async move { outbox.call(Lane::Proofs, group, room).await });
            sleep_until(next).await;
        }
    }

    async fn room(&self, lane: Lane, size: usize) -> OwnedSemaphorePermit {
        let window = if lane == Lane::Bulk { &self.batches } else { &self.proofs };
        let size = size.clamp(LEAST_BYTES, WINDOW_BYTES) as u32;
        window.clone().acquire_many_owned(size).await.expect("it is never closed")
    }

    async fn call(&self, lane: Lane, group: Vec<Queued>, _room: OwnedSemaphorePermit) {
        let mut call = Copies { applied: self.replica.applied(), ..Copies::default() };
        let mut listeners = Vec::new();
        for queued in group {
            match queued {
                Queued::Copy(copy, listener) => {
                    call.copies.push(copy);
                    listeners.push(listener);
                }
                Queued::Shared(proof) => call.shared.push(proof),
            }
        }
        let message = self.peers.message(Topic::Copies, &call);
        drop(call);
        let answer = timeout(COPY_TIMEOUT, self.peers.call(self.peer, lane, message));
        let mut answer = std::pin::pin!(answer);
        let answer = match timeout(SLOW_COPY, &mut answer).await {
            Ok(Ok(Ok(answer))) => Some(answer),
            prompt => {
                if lane == Lane::Proofs {
                    *self.suspect_until.lock() = Some(Instant::now() + SUSPICION);
                }
                if prompt.is_ok() { None } else { answer.await.ok().and_then(Result::ok) }
            }
        };
        let answers = answer.and_then(|answer| codec::decode::<Vec<Answer>>(&answer));
        for (listener, answer) in listeners.into_iter().zip(answers.unwrap_or_default()) {
            let _ = listener.map(|listener| listener.send(answer));
        }
    }
}

impl Queued {
    fn size(&self) -> usize {
        match self {
            Queued::Copy(copy, _) => copy.bytes.as_ref().map_or(0, Bytes::len),
            Queued::Shared(proof) => proof.len(),
        }
    }
}
