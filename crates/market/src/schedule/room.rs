//! Room for short jobs.
//!
//! Taking turns is fair only in the long run, because a job keeps its slot until it is done. A burst
//! of slow leaves could take the whole fleet, and a rollup with quick ones would miss its window
//! before any slot came free. So while shorter leaves are about, those of one length hold at most
//! three quarters of the slots, which is as much as the network promises to carry.

use std::collections::BTreeMap;

use coppice_proof::Work;
use serde::{Deserialize, Serialize};

/// One slot in this many is kept from long leaves.
const SLOTS_PER_SPARE: u64 = 4;
/// A length is forgotten once every slot could have had this many leaves since it was last seen.
const MEMORY: u64 = 32;

/// A leaf's work, to within a doubling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Length(u32);

impl Length {
    pub(crate) fn of(work: Work) -> Length {
        Length(work.0.max(1).ilog2())
    }
}

/// The slots that one proof system's leaves hold. An overdue lease does not count, or stalls could
/// keep their own rescuers out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Room {
    shares: BTreeMap<Length, Share>,
    /// How many leaves have ever taken a slot.
    leaves: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Share {
    slots: u64,
    latest_leaf: u64,
}

impl Room {
    pub(crate) fn take(&mut self, length: Length) {
        self.leaves += 1;
        let share = self.shares.entry(length).or_default();
        *share = Share { slots: share.slots + 1, latest_leaf: self.leaves };
    }

    pub(crate) fn free(&mut self, length: Length) {
        self.shares.get_mut(&length).expect("the slot was taken").slots -= 1;
    }

    /// Whether one more leaf of `length` may start, in a fleet of `slots`.
    pub(super) fn admits(&self, length: Length, slots: u64) -> bool {
        let held = self.shares.get(&length).map_or(0, |share| share.slots);
        let is_recent = |share: &Share| self.leaves - share.latest_leaf <= MEMORY * slots;
        held < slots - slots / SLOTS_PER_SPARE
            || !self.shares.range(..length).any(|(_, shorter)| is_recent(shorter))
    }

    /// The length of the leaf in each slot that is counted.
    pub(super) fn occupants(&self) -> impl Iterator<Item = Length> {
        self.shares.iter().flat_map(|(&length, share)| (0..share.slots).map(move |_| length))
    }
}
