//! What it costs to lease a job in one shape rather than another.
//!
//! A tall span stores few proofs. On many slots it is quick, but leaves them idle during its merges. On few
//! it is slow. A batch gladly spends on that what it saves in round trips, but hardly any more.

use coppice_proof::Span;

use crate::Ratio;

/// What a stored proof for each job costs, beside a batch that takes twice as long.
const PROOF: Ratio = Ratio::of(2, 1);
/// What it costs more, if the batch is then slower than with single jobs.
const SLOWER_THAN_SINGLY: Ratio = Ratio::of(10, 1);
/// Proofs are so many times dearer while jobs wait for the coordinators.
const SCARCE_PROOFS: Ratio = Ratio::of(16, 1);
/// Below this overhead they are cheaper in proportion, but no more than so.
const HEAVY_OVERHEAD: Ratio = Ratio::of(1, 12);
const LIGHT_PROOFS: Ratio = Ratio::of(1, 4);
/// What the slots of single jobs cost, in a fleet that is half busy.
const SLOTS: Ratio = Ratio::of(3, 2);
/// A full fleet makes slots no dearer than this.
const DEAREST_SLOTS: Ratio = Ratio::of(6, 1);

/// What the choices for one job have in common.
#[derive(Clone, Copy)]
pub(super) struct Prices {
    /// The delay that costs 1.
    pub patience: Span,
    /// The fleet's busy capacity over its free capacity, which is how the wait in a queue grows.
    pub crowding: Ratio,
    /// What a lease costs besides proving, over a leaf's time, once that is known.
    pub overhead: Option<Ratio>,
    /// Whether the coordinators, and not the machines, limit the work.
    pub are_offers_scarce: bool,
    /// The job's level. Each has half the jobs of the one below, but delays the whole batch.
    pub level: u8,
}

/// What one choice uses.
#[derive(Clone, Copy)]
pub(super) struct Uses {
    /// By how much it puts its batch off: beyond its critical path, and beyond what single jobs would take.
    pub delay: Span,
    pub excess: Span,
    /// The time for which it holds slots, over that of the same jobs leased singly.
    pub slots: Ratio,
    /// How many jobs its one proof covers.
    pub jobs: u64,
}

impl Prices {
    pub(super) fn of(self, Uses { delay, excess, slots, jobs }: Uses) -> Ratio {
        let time = Ratio::of((delay + excess * SLOWER_THAN_SINGLY).0, self.patience.0.max(1));
        // By a square root, so that the step from 8 leaves to 16 still counts beside that from 1 to 2.
        let proofs = PROOF.scaled(100, (10_000 * jobs).isqrt());
        let proofs = match self.overhead {
            _ if self.are_offers_scarce => proofs * SCARCE_PROOFS,
            None => proofs,
            Some(overhead) => proofs * (overhead / HEAVY_OVERHEAD).clamp(LIGHT_PROOFS, Ratio::ONE),
        };
        time + (slots * (self.crowding * SLOTS).min(DEAREST_SLOTS) + proofs)
            .scaled(1, 1 << self.level)
    }
}
