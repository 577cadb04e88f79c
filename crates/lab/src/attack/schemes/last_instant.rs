//! Valid proofs at the last instant: all the delay that can be had without a slash.

use super::{Arena, Scheme};

pub(super) struct LastInstant;

impl Scheme for LastInstant {
    fn arm(&self, arena: &mut Arena) {
        arena.change_provers(|group| group.sandbag = 1.0);
    }
}
