//! What counts as a majority.

use std::collections::BTreeSet;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

/// A majority of the members or, in the middle of a change, of both the old and the new.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quorum(Vec<BTreeSet<Address>>);

fn majority(members: &BTreeSet<Address>) -> usize {
    members.len() / 2 + 1
}

impl Quorum {
    /// A majority of each of these sets.
    pub fn of(sets: impl IntoIterator<Item = BTreeSet<Address>>) -> Quorum {
        Quorum(sets.into_iter().collect())
    }

    /// Everyone whose word counts.
    pub fn members(&self) -> BTreeSet<Address> {
        self.0.iter().flatten().copied().collect()
    }

    /// Whether enough members agree.
    pub fn is_met(&self, agrees: impl Fn(Address) -> bool) -> bool {
        self.is_exceeded_by(0, agrees)
    }

    /// Whether `spare` more than enough agree, or all do.
    pub fn is_exceeded_by(&self, spare: usize, agrees: impl Fn(Address) -> bool) -> bool {
        self.shortfall(spare, agrees).is_none()
    }

    /// How many agree and how many are needed, in a set where that is too few.
    pub(crate) fn shortfall(
        &self,
        spare: usize,
        agrees: impl Fn(Address) -> bool,
    ) -> Option<(usize, usize)> {
        let count = |set: &BTreeSet<Address>| {
            let agreeing = set.iter().filter(|member| agrees(**member)).count();
            (agreeing, (majority(set) + spare).min(set.len()))
        };
        self.0.iter().map(count).find(|(agreeing, needed)| agreeing < needed)
    }

    /// The highest value that enough members have reached.
    pub fn reached<T: Ord + Copy>(&self, value: impl Fn(Address) -> T) -> T {
        let reached = |set: &BTreeSet<Address>| {
            let mut values: Vec<T> = set.iter().copied().map(&value).collect();
            values.sort_unstable();
            values[set.len() - majority(set)]
        };
        self.0.iter().map(reached).min().expect("a quorum has a set")
    }
}
