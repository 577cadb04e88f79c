//! Jobs that take less than their declared work make machines look fast. A lease expires by its
//! machine's pace, so honest provers might then be slashed on other rollups' jobs. The market
//! corrects a rollup's declared work, and these try to stay clear of that. Each is compared with
//! the same batches, truly declared.
//!
//! As in [`super::understating`], this plays a proof system whose measure can be fooled.

use coppice_proof::{Depth, JobId};

use super::{Arena, Scheme};

/// The true work, as a share of the declared work, at its least.
const LEAST: f64 = 0.1;
/// Each batch's true work, as a share of that of the batch before.
const STEP: f64 = 0.96;
const NAMES: u32 = 600;

pub(super) enum Overstating {
    /// So slowly that the machines' paces follow, and the declared work always looks right.
    Gradually,
    /// Each name has one batch, with too few jobs for a correction.
    UnderManyNames,
}

impl Scheme for Overstating {
    fn enter(&self, arena: &mut Arena) {
        let mut rollup = arena.rollup();
        (rollup.weight, rollup.transactions) = (rollup.weight * 0.5, 1);
        match self {
            Self::Gradually => {
                rollup.every = arena.time_per_batch(&rollup);
                rollup.backlog_limit = 10_000;
            }
            Self::UnderManyNames => {
                (rollup.depth, rollup.leaves) = (Depth::new(4), None);
                (rollup.count, rollup.stagger) = (NAMES, true);
                rollup.every = arena.start();
                rollup.stop = Some(rollup.start + rollup.every);
            }
        }
        arena.add_rollup(rollup);
    }

    fn understatement(&self, job: JobId) -> f64 {
        match self {
            Self::Gradually => STEP.powf(job.batch.sequence.0 as f64).max(LEAST),
            Self::UnderManyNames => LEAST,
        }
    }
}
