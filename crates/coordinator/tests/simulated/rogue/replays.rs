//! Proposes again every request that it has seen, and segments that reached it in the log: whole,
//! and record by record in its own stream.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_protocol::log::{Record, Segment};
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Rogue, Seat, trial};
use crate::network::{Tamper, records_of, segments_in};

/// How many different segments it keeps, so that its own replays do not feed it.
const HOARD: usize = 40;

struct Replays {
    seat: Arc<Seat>,
    hoard: Mutex<Vec<Segment>>,
}

impl Tamper for Replays {
    /// It picks out the segments that hold a vote, and a few with its peers' readings.
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        let mut hoard = self.hoard.lock();
        for segment in segments_in(&message, self.seat.network()) {
            let is_wanted = records_of(&segment).any(|record| match record {
                Record::Vote(_) => true,
                Record::Reading(_) => hoard.len() < HOARD / 8,
                _ => false,
            });
            let is_new = hoard.iter().all(|seen| seen.encoded != segment.encoded);
            if is_wanted && is_new && hoard.len() < HOARD {
                hoard.push(segment);
            }
        }
        drop(hoard);
        Some(message)
    }
}

#[async_trait]
impl Rogue for Replays {
    fn new(seat: Arc<Seat>) -> Self {
        Self { seat, hoard: Mutex::default() }
    }

    async fn meddle(&self) {
        let hoard = self.hoard.lock().clone();
        let replays = hoard.iter().map(|segment| self.seat.node.propose(segment.encoded.clone()));
        join_all(replays).await.into_iter().for_each(Result::unwrap);
        let requests = self.seat.overheard().into_iter().map(Record::Request);
        let records = hoard.iter().flat_map(records_of).chain(requests);
        join_all(records.map(|record| self.seat.propose(record))).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }

    /// So that votes pass through it, whether it leads or follows.
    fn takes_proofs(&self) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn changes_nothing() {
    trial::<Replays>().await;
}
