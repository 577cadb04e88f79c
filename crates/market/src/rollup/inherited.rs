//! What the market cannot know of a rollup that it has inherited from a release before 0.3.
//!
//! Those releases kept neither what an abandon had undone, nor which keys an account had revoked.

use coppice_proof::{BatchId, RollupName, State};

use super::Rollups;
use crate::{Market, Undone};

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

impl Rollups {
    fn inherit(&mut self) {
        for name in Vec::from_iter(self.by_name.keys().copied()) {
            let rollup = self.get_mut(name);
            rollup.inherited_until = Some((rollup.epoch, rollup.next_sequence));
            let has_admitted_in_epoch = match rollup.epoch.is_first() {
                true => rollup.next_sequence.0 > 0,
                false => rollup.batches.values().any(|it| it.id().epoch == rollup.epoch),
            };
            rollup.undone = has_admitted_in_epoch.then(Undone::default);
        }
    }
}

impl Market {
    /// Takes this as the state that a release before 0.3 has left, and works out what that did not keep.
    pub fn inherit(&mut self) {
        self.rollups.inherit();
        self.rederive();
    }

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
