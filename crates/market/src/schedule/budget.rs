//! How much racing a rollup can afford.
//!
//! The loser of a race works for nothing, so racing is held to about a twentieth of the work that
//! wins. Waste beyond that builds up as debt, and debt eases the rollup's target until the two
//! balance. This is what lets one set of constants suit calm and wild fleets alike.

use coppice_proof::Work;
use serde::{Deserialize, Serialize};

use crate::time::scale;

/// Everything here is counted in billionths of one batch's work.
const BATCH: u64 = 1_000_000_000;
/// What winning a whole batch allows to be wasted.
const ALLOWANCE: u64 = BATCH / 1_000 * 49;
/// How much unused allowance is kept for a bad spell.
const SAVINGS: u64 = BATCH;
const MAX_DEBT: u64 = BATCH;
/// How far the largest debt eases the target, in thousandths of the critical path.
const MAX_EASE: u64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Budget {
    /// Zero when the savings are full. Whatever exceeds them is debt.
    spent: u64,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { spent: SAVINGS }
    }
}

impl Budget {
    pub(super) fn won(&mut self, work: Work, batch: Work) {
        self.spent = self.spent.saturating_sub(scale(ALLOWANCE, work.0, batch.0));
    }

    pub(super) fn wasted(&mut self, work: Work, batch: Work) {
        let waste = scale(BATCH, work.0, batch.0);
        self.spent = self.spent.saturating_add(waste).min(SAVINGS + MAX_DEBT);
    }

    /// How far the target is eased, in thousandths of the critical path.
    pub(super) fn ease(self) -> u64 {
        scale(self.spent.saturating_sub(SAVINGS), MAX_EASE, MAX_DEBT)
    }
}
