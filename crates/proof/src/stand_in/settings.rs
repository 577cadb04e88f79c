//! The stand-in's dials: those of the network, and those of each rollup.

use serde::{Deserialize, Serialize};

use super::puzzle::{MOST_HASHES, SEAL_BYTES};
use crate::{CheckError, Depth, Position, Profile, Settings, StandIn, SystemName, Work};

/// What the genesis file says about the stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandInConfig {
    /// The reference prover's speed, which turns a rollup's declared [`Work`] into difficulty. So
    /// no rollup can pay for less work than it causes. See [`calibrate`](crate::calibrate).
    pub hashes_per_second: u64,
    /// The largest size to which a rollup may have its proofs padded.
    pub max_padding_bytes: u32,
    /// The most hashes that a rollup may add to each check.
    pub max_check_hashes: u64,
}

impl Default for StandInConfig {
    /// A reference prover so slow that a real one does its work in no time.
    fn default() -> Self {
        Self { hashes_per_second: 100, max_padding_bytes: 1 << 20, max_check_hashes: 500_000 }
    }
}

impl StandInConfig {
    pub(super) fn hashes(&self, work: Work) -> u64 {
        work.0.saturating_mul(self.hashes_per_second) / 1000
    }

    /// A profile's settings, if this network allows them.
    pub(super) fn admit(&self, profile: &Profile) -> Result<StandInSettings, CheckError> {
        let settings = StandInSettings::of(profile)?;
        self.admit_work(settings.leaf_work)?;
        self.admit_work(settings.merge_work)?;
        at_most("a proof", settings.proof_bytes.into(), self.max_padding_bytes.into(), "bytes")?;
        at_most("a check", settings.check_hashes, self.max_check_hashes, "hashes")?;
        Ok(settings)
    }

    /// Whether this network allows a job of `work`.
    pub(super) fn admit_work(&self, work: Work) -> Result<(), CheckError> {
        if work == Work(0) {
            return Err(CheckError::rejected("a job's work must be at least 1 ms"));
        }
        at_most("a job's work", work.0, StandInSettings::MOST_WORK.0, "ms")?;
        at_most("a job's work", self.hashes(work), MOST_HASHES, "hashes")
    }
}

fn at_most(what: &str, value: u64, limit: u64, unit: &str) -> Result<(), CheckError> {
    if value <= limit {
        return Ok(());
    }
    Err(CheckError::Rejected(format!("{what} may be at most {limit} {unit}, not {value}")))
}

/// What a rollup's [`Settings`] mean to the stand-in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandInSettings {
    /// What one leaf takes to prove, unless its batch [declares](crate::Transactions::with_leaf_work) it.
    pub leaf_work: Work,
    /// What one merge takes to prove.
    pub merge_work: Work,
    /// The size to which each job's proof is padded, if it is smaller.
    pub proof_bytes: u32,
    /// Hashes that checking a job's proof spends, on top of what it needs.
    pub check_hashes: u64,
}

impl StandInSettings {
    /// The most work in one job: a day. It keeps fees and lease times far from overflowing.
    pub const MOST_WORK: Work = Work(24 * 60 * 60 * 1000);

    /// Settings that pad neither proofs nor checks.
    pub fn new(leaf_work: Work, merge_work: Work) -> Self {
        Self { leaf_work, merge_work, proof_bytes: 0, check_hashes: 0 }
    }

    /// Reads the settings back from a profile.
    pub fn of(profile: &Profile) -> Result<Self, CheckError> {
        match postcard::take_from_bytes(profile.settings.own()) {
            Ok((settings, [])) if profile.system.is_stand_in() => Ok(settings),
            _ => Err(CheckError::rejected("these are not settings for the stand-in")),
        }
    }

    /// The profile to register for trees of `depth`, with the plain stand-in.
    pub fn profile(&self, depth: Depth) -> Profile {
        self.profile_for(StandIn::plain_name(), depth)
    }

    /// The same with the recursive stand-in, whose batches can be leased in spans.
    pub fn recursive_profile(&self, depth: Depth) -> Profile {
        self.profile_for(StandIn::recursive_name(), depth)
    }

    /// The same with the stand-in that is called `system`.
    pub fn profile_for(&self, system: SystemName, depth: Depth) -> Profile {
        let encoded = postcard::to_stdvec(self).expect("four integers have an encoding");
        let settings = Settings::new(&encoded).expect("four integers fit in settings");
        Profile { system, depth, settings }
    }

    /// What the job at `position` takes to prove under these settings.
    pub fn work(&self, position: Position) -> Work {
        if position.is_leaf() { self.leaf_work } else { self.merge_work }
    }

    /// The size of each job's proof, with the plain stand-in.
    pub fn proof_length(&self) -> usize {
        SEAL_BYTES.max(self.proof_bytes as usize)
    }
}
