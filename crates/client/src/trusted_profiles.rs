//! Under which profile a caller accepts the proof of each batch.
//!
//! A proof says only as much as its proof system and settings do. So a running caller is
//! never moved to others on the network's word. The one exception is a new program in place of the old.

use std::collections::BTreeMap;

use coppice_market::TermsVersion;
use coppice_proof::{Profile, Sequence};

#[derive(Clone, Debug)]
pub(crate) struct TrustedProfiles {
    /// What the caller registered, or found as it opened the rollup, by the first batch to which each applies.
    known: BTreeMap<Sequence, Profile>,
    /// The caller's later profiles, by the first batch to which each applies.
    pins: BTreeMap<Sequence, Profile>,
}

impl TrustedProfiles {
    pub(crate) fn new(registered: &Profile, versions: &[TermsVersion]) -> Self {
        let first = versions.is_empty().then(|| (Sequence(0), registered.clone()));
        let versions = versions.iter().map(|it| (it.from, it.terms.profile(registered.depth)));
        Self { known: versions.chain(first).collect(), pins: BTreeMap::new() }
    }

    /// Nothing for a batch whose terms the rollup had forgotten when the caller opened it.
    fn known(&self, sequence: Sequence) -> Option<&Profile> {
        self.known.range(..=sequence).next_back().map(|(_, profile)| profile)
    }

    pub(crate) fn pin(&mut self, from: Sequence, profile: Profile) {
        self.pins.insert(from, profile);
    }

    /// Does as [`Self::pin`], in place of every later pin.
    pub(crate) fn pin_last(&mut self, from: Sequence, profile: Profile) {
        self.pins.split_off(&from);
        self.pin(from, profile);
    }

    fn pinned(&self, sequence: Sequence) -> Option<&Profile> {
        self.pins.range(..=sequence).next_back().map(|(_, profile)| profile)
    }

    /// The pinned or known profile that starts last, at or before this batch.
    pub(crate) fn expected(&self, sequence: Sequence) -> Option<&Profile> {
        let latest = [&self.known, &self.pins].map(|it| it.range(..=sequence).next_back());
        latest.into_iter().flatten().max_by_key(|(from, _)| **from).map(|(_, profile)| profile)
    }

    /// The only profile that the caller accepts for this batch, if the network's word cannot change that.
    pub(crate) fn only(&self, sequence: Sequence) -> Option<&Profile> {
        self.pinned(sequence)
            .or(self.known(sequence).filter(|own| own.settings.program().is_none()))
    }

    /// Whether a batch's `agreed` profile is no change from what the caller accepts. A pinned program
    /// under another key is no change: its proofs are bad.
    pub(crate) fn accepts(&self, sequence: Sequence, agreed: &Profile) -> bool {
        let pinned = self.pinned(sequence);
        pinned.or(self.known(sequence)).is_none_or(|own| {
            let programs = own.settings.program().zip(agreed.settings.program());
            let may_run = programs.is_some_and(|(own, agreed)| pinned.is_none() || own == agreed);
            own.system == agreed.system && (own.settings == agreed.settings || may_run)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_system_that_the_caller_found_comes_before_an_earlier_pin() {
        let [old, new] = ["old", "new"].map(|name| Profile {
            system: name.parse().unwrap(),
            depth: "0".parse().unwrap(),
            settings: Default::default(),
        });
        let known = [(Sequence(5), new.clone())].into();
        let trusted = TrustedProfiles { known, pins: [(Sequence(0), old.clone())].into() };
        assert_eq!([4, 5].map(|it| trusted.expected(Sequence(it))), [Some(&old), Some(&new)]);
    }
}
