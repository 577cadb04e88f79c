//! What the market cannot know of a rollup that it has inherited from a release before 0.3.
//!
//! Those releases kept neither what an abandon had undone, nor which keys an account had revoked.

use coppice_proof::{BatchId, RollupName, State};

use crate::Market;

/// A rollup of which only history can say whether an abandon has undone a rewind since its last admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartInDoubt {
    /// Its next batch.
    pub batch: BatchId,
    /// Where that starts, unless it rewinds.
    pub state: State,
    /// The cursor of its next event.
    pub next_cursor: u64,
}

impl Market {
    /// Whether a batch of this name may have been accepted before release 0.3.
    pub fn is_inherited(&self, batch: BatchId) -> bool {
        let until = self.rollups.find(batch.rollup).ok().and_then(|it| it.inherited_until);
        Some((batch.epoch, batch.sequence)) < until
    }

    /// Whether the rollup was registered before release 0.3.
    pub fn is_inherited_rollup(&self, name: RollupName) -> bool {
        self.rollups.find(name).is_ok_and(|it| it.inherited_until.is_some())
    }

    /// What to ask history before `batch` is vetted, if that names neither a start nor a rewind.
    pub fn start_in_doubt(&self, batch: BatchId) -> Option<StartInDoubt> {
        let rollup = self.rollups.find(batch.rollup).ok()?;
        let doubt = StartInDoubt { batch, state: rollup.state, next_cursor: rollup.next_cursor };
        (rollup.undone.is_none() && !batch.epoch.is_first() && batch == rollup.next_batch())
            .then_some(doubt)
    }
}
