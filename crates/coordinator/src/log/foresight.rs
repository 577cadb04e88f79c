//! Gives notice of a tight batch's leaves as soon as its entry is written here.
//!
//! The market is a pure function of the log. So a copy that applies the entries which await their commit
//! makes the very offers that the replica will, unless a new leader drops one of them. The copy is then
//! thrown away. Nothing leaves it but notices, which bind nobody.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use coppice_consensus::{LogIndex, Lookout};
use coppice_protocol::Opener;
use coppice_protocol::log::{Finding, Record, Request};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::machine::ThreadPool;
use crate::replica::{Replica, starts_tight_leaves};

/// The most entries that may await their commit, and their bytes. To apply more would outlast the commit.
const MOST_ENTRIES: usize = 128;
const MOST_BYTES: usize = 2 << 20;

pub(crate) struct Foresight {
    replica: Arc<Replica>,
    opener: Arc<Opener>,
    /// The entries that are written and not applied, while some window is short.
    pending: Mutex<BTreeMap<u64, Pending>>,
    written: Notify,
}

struct Pending {
    records: Vec<Bytes>,
    /// Whether it has been searched for a tight batch or its witnesses.
    is_searched: bool,
}

impl Foresight {
    pub(super) fn new(replica: Arc<Replica>, opener: Arc<Opener>) -> Foresight {
        Foresight { replica, opener, pending: Mutex::default(), written: Notify::new() }
    }

    /// Looks ahead on the `pool`, for one batch at a time.
    pub(crate) async fn run(self: Arc<Self>, pool: ThreadPool) {
        loop {
            self.written.notified().await;
            if let Some(index) = self.last_entry_that_starts_tight_leaves().await {
                let foresight = self.clone();
                pool.run(move || foresight.look_ahead_to(index)).await;
            }
        }
    }

    async fn last_entry_that_starts_tight_leaves(&self) -> Option<u64> {
        let mut unsearched = Vec::new();
        for (&index, entry) in self.pending.lock().iter_mut().filter(|it| !it.1.is_searched) {
            entry.is_searched = true;
            unsearched.extend(entry.records.iter().map(|record| (index, record.clone())));
        }
        for (index, record) in unsearched.into_iter().rev() {
            // Proofs are many, and need no signature recovered here. Witnesses share a record only if all are tight, or none is.
            let mut findings = Record::findings(&record);
            findings.retain(|(_, finding)| !matches!(finding, Finding::Proof(_)));
            findings.dedup_by(|(_, next), (_, last)| next == last);
            for (sealed, finding) in findings {
                if let Ok(request) = Request::open(&sealed, &self.opener)
                    && self
                        .replica
                        .look(|market| starts_tight_leaves(&request, &finding, market))
                        .await
                {
                    return Some(index);
                }
            }
        }
        None
    }

    fn look_ahead_to(&self, index: u64) -> Option<()> {
        // The entries are taken first: any that is gone by then has been applied.
        let pending = self.pending.lock();
        let entries =
            Vec::from_iter(pending.range(..=index).map(|(&at, it)| (at, it.records.clone())));
        drop(pending);
        let bytes: usize = entries.iter().flat_map(|(_, records)| records).map(Bytes::len).sum();
        (bytes <= MOST_BYTES).then_some(())?;
        let mut forecast = self.replica.forecast();
        let applied = forecast.began_after;
        for (at, records) in entries.into_iter().filter(|(at, _)| *at > applied) {
            // Coordinators that are close together commit sooner than this can end.
            (self.replica.applied() < index).then_some(())?;
            let commands = records.iter().filter_map(|it| Record::recover(it, &self.opener));
            forecast.apply(at, commands.flatten());
        }
        Some(())
    }
}

impl Lookout for Foresight {
    fn sight(&self, LogIndex(index): LogIndex, records: &[Bytes]) {
        let (replica, mut pending) = (&self.replica, self.pending.lock());
        // A new leader's entry replaces all from its place on.
        pending.split_off(&index);
        *pending = pending.split_off(&(replica.applied() + 1));
        if index <= replica.applied() + MOST_ENTRIES as u64
            && replica.has_short_window.load(Ordering::Relaxed)
            && replica.is_in_service()
        {
            pending.insert(index, Pending { records: records.to_vec(), is_searched: false });
            self.written.notify_one();
        }
    }
}
