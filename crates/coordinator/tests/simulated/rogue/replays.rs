//! Proposes again every request that it has seen, and every record that reached it in the log.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_protocol::log::Record;
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

/// How many different records it keeps, so that its own replays do not feed it.
const HOARD: usize = 40;

struct Replays {
    seat: Arc<Seat>,
    hoard: Mutex<Vec<(Vec<u8>, Record)>>,
}

impl Tamper for Replays {
    /// It picks out whatever reads as a vetted request, and a few of its peers' readings.
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        let mut hoard = self.hoard.lock();
        let starts = (1..message.len().min(256)).filter(|start| message[start - 1] == 1);
        for record in starts.filter_map(|start| postcard::from_bytes(&message[start..]).ok()) {
            let is_wanted = match &record {
                Record::Vetted { findings, .. } => !findings.is_empty(),
                Record::Reading(sealed) => {
                    hoard.len() < HOARD / 8 && sealed.clone().open(self.seat.network()).is_some()
                }
                _ => false,
            };
            let encoded = postcard::to_stdvec(&record).unwrap();
            if is_wanted && hoard.len() < HOARD && hoard.iter().all(|(seen, _)| *seen != encoded) {
                hoard.push((encoded, record));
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
        let hoard: Vec<_> = self.hoard.lock().iter().map(|(_, record)| record.clone()).collect();
        let requests = self.seat.overheard();
        let records = hoard.into_iter().chain(requests.into_iter().map(Record::Request));
        join_all(records.map(|record| self.seat.propose(record))).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }

    /// So that vetted records pass through it, whether it leads or follows.
    fn takes_proofs(&self) -> bool {
        false
    }
}

#[tokio::test(start_paused = true)]
async fn changes_nothing() {
    trial::<Replays>().await;
}
