//! Keeps this node's copy whole, so that losing one disk after another loses nothing.
//!
//! Repair remembers nothing across a restart. It keeps comparing what should be here with what is,
//! and fetches the difference, so a missed message, a wiped disk and a flipped bit are all one case.
//! Readers never wait for it: they fetch what they need themselves.

mod absences;
mod complete;
mod fetch;
mod health;
mod placed;
mod reconcile;
mod scrub;
mod surplus;
mod survey;

use std::{collections::BTreeSet, future::pending, sync::Arc};

use coppice_market::{Blob, LeaseTime};
use coppice_proof::Digest;
use futures::future::BoxFuture;
use tokio::task::JoinSet;

use self::absences::{Absences, Cause};
pub(super) use self::fetch::{DOWNLOAD_BUDGET, MENDING_BUDGET};
pub use self::health::Health;
pub(super) use self::placed::RESTORING_BUDGET;
use super::{Storage, artifact::Artifact, history::Cold};
use crate::machine::disk::DiskFailure;

/// What the market needs of this node, read from one and the same state.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    /// The lease clock. No verdict that expired before it can still enter the log.
    pub now: LeaseTime,
    /// The blobs of open work that every coordinator keeps on its own disk.
    pub blobs: Vec<Blob>,
    /// The blobs of open work that a majority keeps on any workers, if this node is in that majority.
    /// The long, undecided proofs of an earlier run are among them, so that repair looks for those too.
    pub placed: Vec<Blob>,
    /// What this node's verdicts vouch for, if they have neither expired nor done their work.
    pub vouched: Vec<Digest>,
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
    /// The blobs that the latest survey looked for, if it found the node in service.
    sought: Option<Vec<Blob>>,
    absent_blobs: Absences<Blob>,
    absent_artifacts: Absences<Artifact>,
    /// The absent blobs that may go to any worker, and the blobs that must leave a draining worker.
    to_place: BTreeSet<Blob>,
    surveyed_at: LeaseTime,
    missing_chapters: u64,
    /// The latest read of the history's scrub failed.
    is_unreadable: bool,
    /// See [`Storage::hung_blobs`].
    hung: BTreeSet<Blob>,
}

impl Storage {
    /// What this node lacks.
    pub fn health(&self) -> Health {
        let written_off = self.losses.lock().blobs();
        let missing_blobs = self.missing_blobs().difference(&written_off).count();
        let repair = self.repair.lock();
        Health {
            is_reconciling: repair.stage == Stage::Reconciling
                || repair.sought.is_none()
                || self.cold.as_ref().is_some_and(Cold::awaits_inventory),
            is_damaged: self.history.is_damaged()
                || self.cold.as_ref().is_some_and(Cold::is_damaged),
            is_unreadable: repair.is_unreadable,
            missing_blobs,
            missing_chapters: repair.missing_chapters,
            missing_artifacts: repair.absent_artifacts.missing().count(),
        }
    }

    /// The blobs that open work needs and this node lacks, whether or not they are written off.
    pub(super) fn missing_blobs(&self) -> BTreeSet<Blob> {
        let mut missing = self.workers.lost();
        missing.extend(self.repair.lock().absent_blobs.missing());
        missing
    }

    /// Whether the latest survey found the node in service.
    pub(super) fn has_caught_up(&self) -> bool {
        self.repair.lock().sought.is_some()
    }

    pub(super) fn note_unobtained(&self, artifacts: impl IntoIterator<Item = Artifact>) {
        self.repair.lock().absent_artifacts.blame(artifacts, Cause::Trouble);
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
                    storage.archive(),
                    storage.release_pins(),
                    storage.search_for_lost(),
                    storage.write_off_blobs(),
                    storage.reconcile(),
                    storage.mend_missing(),
                    storage.scrub_history(),
                    storage.backfill_mirrors(),
                    storage.keep_cold_history(),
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
