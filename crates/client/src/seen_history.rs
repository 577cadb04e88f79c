//! The history that a majority has shown to this client, and that it demands of every coordinator.
//!
//! Each vote of a poll comes with its coordinator's head, so to follow history costs no call. A later
//! set of [`Heads`] takes the place of those that its voters have looked up. See [`history_header`].

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coppice_protocol::NetworkId;
use coppice_protocol::history_header::{self, Head, Heads, MOST_DEMANDED, Report};
use tokio::sync::Semaphore;

use crate::notes;
use crate::notes::Advance;

tokio::task_local! {
    /// What came with the latest answer to a call in [`with_report`].
    static REPORT: Cell<Option<Report>>;
}

/// The outcome of `calls` to one coordinator, and what its last answer said of its history.
pub(crate) async fn with_report<T>(calls: impl Future<Output = T>) -> (T, Option<Report>) {
    REPORT.scope(Cell::new(None), async { (calls.await, REPORT.with(Cell::get)) }).await
}

/// Takes in the header of an answer.
pub(crate) fn hear_report(report: Option<Report>) {
    _ = REPORT.try_with(|it| it.set(report));
}

/// Takes in a later head of that answer's stream.
pub(crate) fn hear_head(head: Head) {
    _ = REPORT.try_with(|it| it.set(it.get().map(|report| Report { head, ..report })));
}

/// While so many notes are being written, no other is begun. So a stalled disk holds up few calls.
const MOST_WRITES: usize = 4;

pub(crate) struct SeenHistory {
    /// A sound network has a head of each.
    sets: BTreeSet<Heads>,
    /// The network's notes, once they have been read.
    folder: Option<PathBuf>,
    writes: Arc<Semaphore>,
}

impl Default for SeenHistory {
    fn default() -> Self {
        let writes = Arc::new(Semaphore::new(MOST_WRITES));
        Self { sets: BTreeSet::new(), folder: None, writes }
    }
}

impl SeenHistory {
    /// Takes in what other processes have noted. Notes beyond the latest few are left for a later process.
    pub(crate) fn recall(&mut self, folder: &Path, network: NetworkId) {
        self.folder = Some(folder.join(network.to_string()));
        self.sets.extend(notes::read_heads(folder, network));
        self.trim();
    }

    fn trim(&mut self) {
        while self.sets.len() > MOST_DEMANDED {
            self.sets.pop_first();
        }
    }

    /// The header of a request, if anything has been seen.
    pub(crate) fn demand(&self) -> Option<String> {
        (!self.sets.is_empty()).then(|| history_header::demanding(&self.sets))
    }

    /// Takes in the `reports` of a majority that agrees, and says what to change in the notes.
    /// Only a later set replaces another, so two processes never remove each other's last note.
    pub(crate) fn advance(&mut self, reports: Vec<Report>) -> Option<Advance> {
        let latest = Heads::new(reports.iter().map(|report| report.head).collect())?;
        if self.sets.last() >= Some(&latest) {
            return None;
        }
        let unchecked = reports.iter().filter_map(|report| report.unchecked).max();
        let covered = self.sets.extract_if(.., |it| Some(it.start()) > unchecked).collect();
        self.sets.insert(latest.clone());
        self.trim();
        let (folder, permit) =
            (self.folder.clone()?, self.writes.clone().try_acquire_owned().ok()?);
        Some(Advance { folder, latest, covered, permit })
    }
}
