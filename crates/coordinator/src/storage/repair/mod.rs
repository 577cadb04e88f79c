//! Keeps this node's copy whole, so that losing one disk after another loses nothing.
//!
//! Repair remembers nothing across a restart. It keeps comparing what should be here with what is,
//! and fetches the difference, so a missed message, a wiped disk and a flipped bit are all one case.
//! Readers never wait for it: they fetch what they need themselves.

mod complete;
mod fetch;
mod health;
mod reconcile;
mod scrub;
mod surplus;
mod survey;

use std::{collections::BTreeSet, future::pending, sync::Arc};

use coppice_market::{Blob, LeaseTime};
use coppice_worker::blobs::Needs;
use futures::{FutureExt, future::BoxFuture};
use tokio::task::JoinSet;

pub(super) use self::fetch::{DOWNLOAD_BUDGET, MENDING_BUDGET};
pub use self::health::Health;
use super::{Storage, keepsake::Keepsake};
use crate::machine::disk::DiskFailure;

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
    /// The latest read of the history's scrub failed.
    is_unreadable: bool,
}

impl Storage {
    /// What this node lacks.
    pub fn health(&self) -> Health {
        let repair = self.repair.lock();
        Health {
            is_reconciling: repair.stage == Stage::Reconciling || repair.absences.is_none(),
            is_damaged: self.history.is_damaged(),
            is_unreadable: repair.is_unreadable,
            missing_blobs: repair.missing_blobs.len(),
            missing_chapters: repair.missing_chapters,
            missing_keepsakes: repair.missing_keepsakes,
        }
    }

    pub(super) fn lose_track(&self, now: LeaseTime) {
        let mut repair = self.repair.lock();
        *repair = Progress { skips: repair.skips + 1, ..Progress::default() };
        self.blobs.inherit_all(now, self.settings.retention);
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
    /// does not know what is needed now. By then the log must also know of this boot, so that no
    /// verdict from an earlier one can still count.
    pub async fn run(
        self,
        needs: impl Fn() -> Option<Needs> + Send + Sync + 'static,
    ) -> DiskFailure {
        let Self { storage, writers } = self;
        let mut tasks: JoinSet<_> = writers.into_iter().collect();
        tasks.spawn(async move {
            let chores = async {
                let _stopped = futures::try_join!(
                    storage.gauge.run().map(Ok),
                    storage.archive(),
                    storage.reconcile(),
                    storage.mend_missing(),
                    storage.scrub_blobs(&needs),
                    storage.scrub_history(),
                    storage.backfill_mirrors(),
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
