//! Reads its clock as the end of time and then as the beginning, with a workload to match.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use coppice_market::{LeaseTime, MonotonicTime, Reading, Refusal, Timestamp, Workload};
use coppice_protocol::log::{NodeSigned, Record};

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

struct WildClock {
    seat: Arc<Seat>,
    is_ahead: AtomicBool,
}

impl Tamper for WildClock {}

#[async_trait]
impl Rogue for WildClock {
    fn new(seat: Arc<Seat>) -> Self {
        Self { seat, is_ahead: AtomicBool::new(true) }
    }

    async fn meddle(&self) {
        let Seat { node, key, boot, .. } = &*self.seat;
        let (time, workload) = match self.is_ahead.fetch_not(Ordering::Relaxed) {
            true => (Timestamp(u64::MAX), Workload::idle(LeaseTime(u64::MAX))),
            false => (Timestamp(0), Workload::default()),
        };
        let mut reading = Reading {
            coordinator: key.address(),
            boot: *boot,
            serial: 0,
            time,
            market_time: Timestamp(u64::MAX),
            monotonic: MonotonicTime(time.0),
            workload,
        };
        loop {
            let record = Record::Reading(NodeSigned::new(key, self.seat.network(), reading));
            match node.commit(&record).await.unwrap().remove(0) {
                Err(Refusal::StaleReading { expected }) => reading.serial = expected,
                outcome => return assert!(outcome.is_ok(), "{outcome:?}"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn moves_neither_clock() {
    trial::<WildClock>().await;
}
