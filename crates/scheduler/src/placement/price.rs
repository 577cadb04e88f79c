//! What it costs to lease a job in one shape rather than another.
//!
//! A tall span stores few proofs. On many slots it is quick, but leaves them idle during its merges. On few it is slow.

use coppice_proof::Span;

use crate::Ratio;

/// What a stored proof for each job costs, beside a batch that takes twice as long.
const PROOF: Ratio = Ratio::of(2, 1);
/// A full fleet makes slots no dearer than this.
const DEAREST_SLOTS: Ratio = Ratio::of(8, 1);

/// What the choices for one job have in common.
#[derive(Clone, Copy)]
pub(super) struct Prices {
    /// The delay that costs 1.
    pub patience: Span,
    /// The fleet's busy capacity over its free capacity, which is how the wait in a queue grows.
    pub crowding: Ratio,
}

/// What one choice uses.
#[derive(Clone, Copy)]
pub(super) struct Uses {
    /// By how much it puts its batch off.
    pub delay: Span,
    /// The time for which it holds slots, over that of the same jobs leased singly.
    pub slots: Ratio,
    /// How many jobs its one proof covers.
    pub jobs: u64,
}

impl Prices {
    pub(super) fn of(self, Uses { delay, slots, jobs }: Uses) -> Ratio {
        Ratio::of(delay.0, self.patience.0.max(1))
            + slots * self.crowding.min(DEAREST_SLOTS)
            + PROOF.scaled(1, jobs)
    }
}
