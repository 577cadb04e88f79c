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

    pub(crate) fn pinned(&self, sequence: Sequence) -> Option<&Profile> {
        self.pins.range(..=sequence).next_back().map(|(_, profile)| profile)
    }

    /// The only profile that the caller accepts for this batch, if the network's word cannot change that.
    pub(crate) fn only(&self, sequence: Sequence) -> Option<&Profile> {
        self.pinned(sequence)
            .or(self.known(sequence).filter(|own| own.settings.program().is_none()))
    }

    /// Whether the caller accepts the `agreed` profile of a batch that has no pin.
    pub(crate) fn accepts(&self, sequence: Sequence, agreed: &Profile) -> bool {
        self.known(sequence).is_none_or(|own| {
            let have_programs = own.settings.program().and(agreed.settings.program()).is_some();
            own.system == agreed.system && (own.settings == agreed.settings || have_programs)
        })
    }
}
