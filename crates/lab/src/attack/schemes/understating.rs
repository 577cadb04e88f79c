//! A rollup whose jobs take three times the work that it pays for, to save on fees, jump the queue
//! and get provers slashed.
//!
//! The stand-in leaves no way to do this, since the work declared is the difficulty. This plays a
//! proof system whose measure of a batch can be fooled.

use coppice_proof::JobId;

use super::{Arena, Scheme};

const FACTOR: f64 = 3.0;

pub(super) struct Understating;

impl Scheme for Understating {
    fn enter(&self, arena: &mut Arena) {
        arena.add_rollup(arena.rollup());
    }

    fn arm(&self, arena: &mut Arena) {
        arena.change_rollup(|rollup| rollup.weight /= FACTOR);
    }

    fn understatement(&self, _: JobId) -> f64 {
        FACTOR
    }
}
