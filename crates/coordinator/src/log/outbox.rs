//! The sending end of this node's stream: a sliding window of signed segments.
//!
//! Records queue in order. Consensus's [`bundler`] decides when those that wait become a segment,
//! and keeps several in flight on a slow network. Each segment is proposed again and again until
//! this node's own replica has taken it, which is also where the outcomes come from.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::{self as consensus, Haste, MAX_COMMAND_BYTES, Unavailable, bundler};
use coppice_protocol::log::{Head, Segment};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::sleep;

use super::Identity;
use crate::replica::Outcome;
use crate::timeouts::PROPOSAL_RETRY;

/// With this, the largest segment that the bundler makes is the largest entry that the log takes.
const MAX_RECORD_BYTES: usize = MAX_COMMAND_BYTES - Segment::MAX_OVERHEAD_BYTES - RECORD_OVERHEAD;
/// What a record weighs beyond its bytes, so that tiny ones are bounded too.
const RECORD_OVERHEAD: usize = 64;
/// The weight of all records that are queued or in flight. Any more are refused as `busy`.
const MAX_WAITING_WEIGHT: usize = 32 << 20;

pub(crate) struct Outbox {
    identity: Arc<Identity>,
    queue: bundler::Sender<Waiting>,
    /// The queue's other end, until [`Outbox::run`] takes it.
    receiver: Mutex<Option<bundler::Receiver<Waiting>>>,
    room: Arc<Semaphore>,
    /// Signed and not yet taken, oldest first. Lock it before changing `taken`.
    in_flight: Mutex<VecDeque<InFlight>>,
    /// The head of this coordinator's stream in its own replica.
    taken: watch::Sender<Head>,
}

struct Waiting {
    record: Bytes,
    respond: oneshot::Sender<Option<Outcome>>,
    room: OwnedSemaphorePermit,
}

struct InFlight {
    segment: Bytes,
    /// For how long it has been unlogged, by the watchdog's count.
    age: Duration,
    /// The stream's head after it.
    head: Head,
    records: Vec<Waiting>,
    /// Tells the segment's sender that it was taken. Dropped if it never can be.
    done: oneshot::Sender<()>,
}

impl Outbox {
    pub(crate) fn new(identity: Arc<Identity>) -> Outbox {
        let (queue, receiver) = bundler::queue(MAX_WAITING_WEIGHT / RECORD_OVERHEAD);
        Outbox {
            identity,
            queue,
            receiver: Mutex::new(Some(receiver)),
            room: Arc::new(Semaphore::new(MAX_WAITING_WEIGHT)),
            in_flight: Mutex::default(),
            taken: watch::Sender::default(),
        }
    }

    /// Queues an encoded record at once. The future gives its outcome, unless it is garbage.
    pub(super) fn append(
        self: Arc<Self>,
        record: Bytes,
        haste: Haste,
    ) -> impl Future<Output = Result<Option<Outcome>, Unavailable>> {
        let mut queued = self.enqueue(record.clone(), haste);
        async move {
            loop {
                match queued?.await {
                    Ok(outcome) => return Ok(outcome),
                    // A snapshot carried the replica past it. Every command is safe to repeat.
                    Err(_) => queued = self.enqueue(record.clone(), haste),
                }
            }
        }
    }

    fn enqueue(
        &self,
        record: Bytes,
        haste: Haste,
    ) -> Result<oneshot::Receiver<Option<Outcome>>, Unavailable> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Unavailable::TooLarge);
        }
        let room =
            self.room.clone().try_acquire_many_owned((record.len() + RECORD_OVERHEAD) as u32);
        let (room, (respond, response)) =
            (room.or(Err(Unavailable::Overloaded))?, oneshot::channel());
        self.queue.try_send(Waiting { record, respond, room }, haste)?;
        Ok(response)
    }

    /// Sends segments for ever.
    pub(super) async fn run(&self, consensus: &consensus::Replica<()>) {
        let receiver = self.receiver.lock().take().expect("an outbox is run only once");
        consensus.ready().boxed().await;
        // An earlier boot's last segments may yet enter the log. None can once one of this boot has,
        // so the first is empty, and no record has to be signed twice.
        while !self.send(consensus, Vec::new()).await {}
        let send = |records| self.send(consensus, records).map(drop);
        bundler::run(receiver, |waiting| waiting.room.num_permits(), send).await;
    }

    /// Signs the next segment at once. The future proposes it, and says whether it was taken.
    fn send<'a>(
        &'a self,
        consensus: &'a consensus::Replica<()>,
        records: Vec<Waiting>,
    ) -> BoxFuture<'a, bool> {
        let encoded: Vec<_> = records.iter().map(|waiting| waiting.record.clone()).collect();
        let (done, is_done) = oneshot::channel();
        let mut in_flight = self.in_flight.lock();
        let follows = in_flight.back().map_or_else(|| *self.taken.borrow(), |last| last.head);
        let (segment, head) = self.identity.sign_segment(follows, &encoded);
        in_flight.push_back(InFlight {
            segment: segment.clone(),
            age: Duration::ZERO,
            head,
            records,
            done,
        });
        let mut taken = self.taken.subscribe();
        let keep_proposing = async move {
            loop {
                if consensus.propose_at_once(vec![segment.clone()]).boxed().await.is_ok() {
                    // It is in the log, and waits there for the segments before it.
                    _ = taken.wait_for(|head| head.serial >= follows.serial).await;
                }
                sleep(PROPOSAL_RETRY).await;
            }
        };
        async move {
            tokio::select! {
                biased;
                done = is_done => done.is_ok(),
                never = keep_proposing => never,
            }
        }
        .boxed()
    }

    /// Adds `elapsed` to the age of each segment in flight, and gives the greatest age.
    pub(super) fn age_by(&self, elapsed: Duration) -> Duration {
        let mut in_flight = self.in_flight.lock();
        in_flight.iter_mut().for_each(|segment| segment.age += elapsed);
        in_flight.front().map_or(Duration::ZERO, |oldest| oldest.age)
    }

    /// The segments in flight, oldest first.
    pub(super) fn unlogged(&self) -> Vec<Bytes> {
        self.in_flight.lock().iter().map(|it| it.segment.clone()).collect()
    }

    /// Notes that the replica has taken this coordinator's stream up to `head`: by one segment, with
    /// these outcomes for its records, or by a snapshot.
    pub(super) fn advance(&self, head: Head, outcomes: Option<Vec<Option<Outcome>>>) {
        let mut in_flight = self.in_flight.lock();
        if self.taken.send_replace(head) == head {
            return;
        }
        let Some(place) = in_flight.iter().position(|segment| segment.head == head) else {
            // Another boot's segment came first, and none of these can follow it.
            return in_flight.clear();
        };
        let segment = in_flight.drain(..=place).next_back().expect("it was found");
        drop(in_flight);
        _ = segment.done.send(());
        for (waiting, outcome) in segment.records.into_iter().zip(outcomes.unwrap_or_default()) {
            _ = waiting.respond.send(outcome);
        }
    }
}
