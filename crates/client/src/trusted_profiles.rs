//! Under which profile a caller accepts the proof of each batch.
//!
//! A proof says only as much as its proof system and settings do. So whoever registered a rollup is
//! never moved to others on the network's word. The one exception is a new program in place of the old.

use std::collections::BTreeMap;

use coppice_proof::{Profile, Sequence};

#[derive(Clone, Debug)]
pub(crate) struct TrustedProfiles {
    /// The caller's own registered profile. Nothing if the caller takes a majority's word for the terms.
    own: Option<Profile>,
    /// The caller's later profiles, by the first batch to which each applies.
    pins: BTreeMap<Sequence, Profile>,
}

impl TrustedProfiles {
    pub(crate) fn new(own: Option<Profile>) -> Self {
        Self { own, pins: BTreeMap::new() }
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
        self.pinned(sequence).or(self.own.as_ref().filter(|own| own.settings.program().is_none()))
    }

    /// Whether the caller accepts the `agreed` profile of a batch that has no pin.
    pub(crate) fn accepts(&self, agreed: &Profile) -> bool {
        self.own.as_ref().is_none_or(|own| {
            let have_programs = own.settings.program().and(agreed.settings.program()).is_some();
            own.system == agreed.system && (own.settings == agreed.settings || have_programs)
        })
    }
}
