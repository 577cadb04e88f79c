//! What a prover's machine can do beyond the jobs of release 0.1.0.

use std::fmt;
use std::ops::BitOr;

use serde::{Deserialize, Serialize};

/// A set of named features. A machine announces those that it has, and is offered a job only if it
/// has all that the job needs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Capabilities(u32);

/// The names travel in announcements, and the bits are stored, so neither ever changes.
const NAMES: &[(Capabilities, &str)] = &[
    (Capabilities::UNEVEN_TREES, "uneven_trees"),
    (Capabilities::WITNESSES, "witnesses"),
    (Capabilities::PROGRAMS, "programs"),
    (Capabilities::NOTICES, "notices"),
    (Capabilities::SPANS, "spans"),
];

impl Capabilities {
    /// The empty set, which a machine of release 0.1.0 has.
    pub const NONE: Self = Self(0);

    /// Trees whose number of leaves is not one of 1, 2, 4, ... 256.
    pub const UNEVEN_TREES: Self = Self(1);

    /// Batches with a plan, whose leaves come with budgets and witnesses.
    pub const WITNESSES: Self = Self(2);

    /// Rollups with a program, which a leaf's prover has to fetch.
    pub const PROGRAMS: Self = Self(4);

    /// Starting a merge on its notice, before its offer. No job needs this.
    pub const NOTICES: Self = Self(8);

    /// Leases of [several jobs](crate::JobSpan). No job needs this.
    pub const SPANS: Self = Self(16);

    /// Every capability that this release knows.
    pub const ALL: Self = Self((1 << NAMES.len()) - 1);

    /// The set with these `names`. A name from a later release is ignored: no job here needs it.
    pub fn from_names(names: &[impl AsRef<str>]) -> Self {
        let named = NAMES.iter().filter(|(_, known)| names.iter().any(|it| it.as_ref() == *known));
        named.fold(Self::NONE, |set, &(capability, _)| set | capability)
    }

    /// The name of each member.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        NAMES.iter().filter(move |(it, _)| self.contains(*it)).map(|&(_, name)| name)
    }

    /// Whether it has every member of `other`.
    pub const fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Its members that `other` lacks.
    #[must_use]
    pub const fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// This set if the `condition` holds, and otherwise the empty set.
    #[must_use]
    pub const fn only_if(self, condition: bool) -> Self {
        if condition { self } else { Self::NONE }
    }
}

impl BitOr for Capabilities {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl fmt::Debug for Capabilities {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.names()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_capability_has_one_name_and_an_unknown_name_is_ignored() {
        for (bit, &(capability, name)) in NAMES.iter().enumerate() {
            assert_eq!(capability, Capabilities(1 << bit));
            assert_eq!(Capabilities::from_names(&["telepathy", name]), capability);
            assert_eq!(Vec::from_iter(capability.names()), [name]);
        }
    }
}
