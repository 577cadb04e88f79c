//! Clients that keep writing and reading, and check every answer against those given before.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Replica;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::journal::{Journal, command};

/// What clients have been told.
#[derive(Default)]
pub(crate) struct Record {
    issued: u64,
    /// Each acknowledged number, by its place in the journal.
    pub(crate) acknowledged: BTreeMap<usize, u64>,
    pub(crate) times: Vec<Instant>,
    /// The longest journal that any client has learnt of.
    length: usize,
    pub(crate) violations: Vec<String>,
}

impl Record {
    /// The longest time since `start` with no acknowledgement.
    pub(crate) fn longest_gap(&self, start: Instant) -> Duration {
        let since = self.times.iter().copied().filter(|time| *time >= start);
        let times: Vec<_> = [start].into_iter().chain(since).chain([Instant::now()]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().expect("there are two times")
    }
}

pub(crate) async fn write(replica: &Replica<usize>, record: &Mutex<Record>) -> bool {
    let (number, length_before) = {
        let mut record = record.lock();
        record.issued += 1;
        (record.issued, record.length)
    };
    let Ok(place) = replica.propose(command(number)).await else { return false };
    let mut record = record.lock();
    if record.acknowledged.insert(place, number).is_some() || place < length_before {
        record.violations.push(format!("{number} was given place {place}, which was taken"));
    }
    record.length = record.length.max(place + 1);
    record.times.push(Instant::now());
    true
}

async fn read(replica: &Replica<usize>, journal: &Journal, record: &Mutex<Record>) {
    let length_before = record.lock().length;
    if replica.read_barrier().await.is_ok() {
        let (length, mut record) = (journal.numbers.lock().len(), record.lock());
        if length < length_before {
            record.violations.push(format!("a read saw {length} numbers of {length_before}"));
        }
        record.length = record.length.max(length);
    }
}

/// Starts a write and a read at every tick, without waiting for those before.
pub(crate) async fn run(
    replica: Arc<Replica<usize>>,
    journal: Journal,
    record: Arc<Mutex<Record>>,
    tick: Duration,
) {
    let mut clients = tokio::task::JoinSet::new();
    loop {
        let (replica, journal, record) = (replica.clone(), journal.clone(), record.clone());
        clients.spawn(async move {
            tokio::join!(write(&replica, &record), read(&replica, &journal, &record))
        });
        sleep(tick).await;
        while clients.try_join_next().is_some() {}
    }
}
