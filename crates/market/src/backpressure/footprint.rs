//! Disk space, counted where the bytes can go.

use std::iter::Sum;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::holders::LONGEST_SHORT_BYTES;

/// So many bytes on one coordinator and its workers. Its arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// All of them.
    pub all: u64,
    /// Those among them that may have to go on the coordinator's own disk, whatever space its workers have.
    pub own: u64,
}

impl Footprint {
    /// Bytes that no remote worker takes.
    pub fn on_own_disk(bytes: u64) -> Footprint {
        Footprint { all: bytes, own: bytes }
    }

    /// So many proofs or witnesses, of at most `bytes` together. Any may be too short to be placed.
    pub(crate) fn of_blobs(count: u64, bytes: u64) -> Footprint {
        Footprint { all: bytes, own: bytes.min(count.saturating_mul(LONGEST_SHORT_BYTES)) }
    }

    /// Whether both sums fit in those of `space`.
    pub fn fits(self, space: Footprint) -> bool {
        self.all <= space.all && self.own <= space.own
    }

    /// So many quarters of it.
    pub fn quarters(self, count: u64) -> Footprint {
        let part = |bytes: u64| (u128::from(bytes) * u128::from(count) / 4).try_into();
        let [all, own] = [self.all, self.own].map(|bytes| part(bytes).unwrap_or(u64::MAX));
        Footprint { all, own }
    }
}

impl Add for Footprint {
    type Output = Footprint;

    fn add(self, other: Footprint) -> Footprint {
        Footprint {
            all: self.all.saturating_add(other.all),
            own: self.own.saturating_add(other.own),
        }
    }
}

impl Sub for Footprint {
    type Output = Footprint;

    fn sub(self, other: Footprint) -> Footprint {
        Footprint {
            all: self.all.saturating_sub(other.all),
            own: self.own.saturating_sub(other.own),
        }
    }
}

impl Sum for Footprint {
    fn sum<Parts: Iterator<Item = Footprint>>(parts: Parts) -> Footprint {
        parts.fold(Footprint::default(), Add::add)
    }
}

/// The exact sum of footprints, from which each can be taken out again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FootprintSum {
    all: u128,
    own: u128,
}

impl FootprintSum {
    /// The sum once a part has changed from `before` to `after`.
    pub(crate) fn changed(self, before: Footprint, after: Footprint) -> FootprintSum {
        FootprintSum {
            all: self.all + u128::from(after.all) - u128::from(before.all),
            own: self.own + u128::from(after.own) - u128::from(before.own),
        }
    }

    pub(crate) fn total(self) -> Footprint {
        let [all, own] = [self.all, self.own].map(|sum| sum.try_into().unwrap_or(u64::MAX));
        Footprint { all, own }
    }
}
