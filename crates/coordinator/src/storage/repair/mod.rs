//! Keeps this node's copy whole, so that losing one disk after another loses nothing.
//!
//! Repair remembers nothing across a restart. It keeps comparing what should be here with what is,
//! and fetches the difference, so a missed message, a wiped disk and a flipped bit are all one case.
//! Readers never wait for it: they fetch what they need themselves.

mod fetch;
mod reconcile;
mod scrub;
mod survey;

use std::{collections::BTreeSet, future::pending, sync::Arc};

use coppice_market::{Blob, Timestamp};
use futures::future::BoxFuture;
use tokio::task::JoinSet;

pub(super) use self::fetch::DOWNLOAD_BUDGET;
use super::{Storage, archive::Keepsake, disk::DiskFailure};

/// What the market needs, read from one and the same state.
#[derive(Clone, Debug)]
pub struct Needs {
    /// The market's time. No verdict that expired before it can still enter the log.
    pub now: Timestamp,
    /// The data and accepted proofs of every batch that is not closed.
    pub blobs: Vec<Blob>,
}

/// What this node lacks, as of a few seconds ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Health {
    /// It has not yet been through everything since it started, or since it skipped part of the log.
    pub is_reconciling: bool,
    /// Part of its history failed a checksum, and has not been replaced yet.
    pub is_damaged: bool,
    /// Blobs that open work needs.
    pub missing_blobs: usize,
    /// Log entries whose history it has yet to copy.
    pub missing_chapters: u64,
    /// Final proofs and forgeries from recent entries. Older ones count as reconciling.
    pub missing_keepsakes: usize,
    /// The room that blobs take on its disk.
    pub blob_bytes: u64,
}

impl Health {
    /// Whether this node has its own copy of everything.
    pub fn is_whole(&self) -> bool {
        !self.is_reconciling && !self.is_damaged && self.missing_blobs + self.missing_keepsakes == 0
    }
}

/// How far this node has come since it last lost track of why it holds its blobs.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    /// History may have gaps, and the archive a backlog.
    #[default]
    Reconciling,
    /// Neither is so.
    Reconciled,
    /// The blobs that it held back then may be pruned.
    Released,
}

#[derive(Default)]
pub(super) struct Progress {
    stage: Stage,
    /// Counts the times it lost track, so that a pass begun before one cannot finish after it.
    skips: u64,
    /// What the latest survey did not find, if there has been one.
    absences: Option<(BTreeSet<Blob>, BTreeSet<Keepsake>)>,
    missing_blobs: Vec<Blob>,
    missing_keepsakes: usize,
    missing_chapters: u64,
}

impl Storage {
    /// Answers "is this node whole?".
    pub fn health(&self) -> Health {
        let repair = self.repair.lock();
        Health {
            is_reconciling: repair.stage == Stage::Reconciling || repair.absences.is_none(),
            is_damaged: self.history.is_damaged(),
            missing_blobs: repair.missing_blobs.len(),
            missing_chapters: repair.missing_chapters,
            missing_keepsakes: repair.missing_keepsakes,
            blob_bytes: self.blobs.stored_bytes(),
        }
    }

    pub(super) fn lose_track(&self) {
        let mut repair = self.repair.lock();
        *repair = Progress { skips: repair.skips + 1, ..Progress::default() };
        self.blobs.inherit_all();
    }
}

/// Storage's background work. Nothing is written, and no history is read, until it runs.
pub struct Upkeep {
    pub(super) storage: Arc<Storage>,
    pub(super) writers: Vec<BoxFuture<'static, Result<(), DiskFailure>>>,
}

impl Upkeep {
    /// Runs until the disk fails, and the node must stop. Dropping it stops storage at once.
    ///
    /// `needs` must give nothing until the node has caught up with the log, since an old state
    /// does not know what is needed now.
    pub async fn run(
        self,
        needs: impl Fn() -> Option<Needs> + Send + Sync + 'static,
    ) -> DiskFailure {
        let Self { storage, writers } = self;
        let mut tasks: JoinSet<_> = writers.into_iter().collect();
        tasks.spawn(async move {
            let chores = async {
                let _stopped = futures::try_join!(
                    storage.archive(),
                    storage.reconcile(),
                    storage.mend_missing(),
                    storage.scrub_blobs(&needs),
                    storage.scrub_history(),
                );
                // A chore ends only if a writer has, and that writer knows why.
                pending::<Result<(), _>>().await
            };
            futures::try_join!(storage.survey(&needs), chores).map(|((), ())| ())
        });
        let first = tasks.join_next().await.expect("there are tasks");
        first.expect("storage does not panic").expect_err("upkeep ends only by failing")
    }
}
