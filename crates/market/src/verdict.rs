//! What coordinators say of the bytes that travel beside the log: a batch's data, or a proof.
//!
//! A [`Preview`] says what the bytes must be vetted against. Vetting gives a finding, and each
//! coordinator that reaches it signs a [`Verdict`]. A majority of those make the request [`Vetted`].

use coppice_proof::{
    Address, Declaration, Digest, Manifest, Profile, ProofId, RollupName, State, Tree,
};
use serde::{Deserialize, Serialize};

use crate::{LeafPlans, LeaseTime, Receipt, Signed};

/// What a coordinator learns before it spends disk or CPU on a request's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Preview<T> {
    /// The request would be accepted as things stand. Vet its bytes against this.
    Vet(T),
    /// The request has been applied already, with this result.
    Answered(Receipt),
}

/// What a batch's bytes are vetted against, to give a [`BatchFinding`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchTask {
    /// Whose batch it is. The finding does not depend on that.
    pub rollup: RollupName,
    /// The rollup's profile, with the batch's depth.
    pub profile: Profile,
    /// The batch's tree.
    pub tree: Tree,
    /// The state after the rollup's previous batch.
    pub start: State,
}

impl BatchTask {
    /// Whether `finding` describes a batch under these terms, with a leaf for each position.
    pub(crate) fn matches(&self, finding: &BatchFinding) -> bool {
        finding.profile == self.profile
            && [0, finding.manifest.leaves.len()].contains(&finding.plans.0.len())
            && finding.manifest.start == self.start
            && finding.manifest.fits(self.tree)
    }
}

/// A request, with what coordinators found in its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vetted<T, Finding> {
    /// The request.
    pub signed: Signed<T>,
    /// What was found.
    pub finding: Finding,
    /// The verdicts whose signatures cover exactly this request and this finding.
    pub verdicts: Vec<Verdict>,
}

/// A batch is well formed, and this is what there is to prove.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchFinding {
    /// The profile under which it was described.
    pub profile: Profile,
    /// Its leaves and their work.
    pub manifest: Manifest,
    /// Its leaves' budgets and witnesses.
    pub plans: LeafPlans,
}

/// The result of checking a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofFinding {
    /// The digest of the [`coppice_proof::Task`] against which it was checked.
    pub task: Digest,
    /// The proof's id if it is valid, and nothing if it is bad.
    pub valid: Option<ProofId>,
}

/// One coordinator's word that it reached a finding and has the bytes on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Who signed.
    pub coordinator: Address,
    /// The verdict dies with this boot, since the disk may not have come back.
    pub boot: BootId,
    /// After this, the coordinator may have deleted the bytes.
    pub expires_at: LeaseTime,
    /// The coordinator's lease clock when it first had the bytes.
    pub received_at: LeaseTime,
}

impl Verdict {
    /// In place of `received_at`: the valid proof came too late, and was not stored. Such a verdict
    /// helps to refuse a proof, and never to accept one.
    pub const TOO_LATE: LeaseTime = LeaseTime(u64::MAX);
}

/// One coordinator's word on what its backend declares for the profile in an order. That is a pure
/// function of the profile, so the vote needs no boot and no expiry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclarationVote {
    /// Who signed.
    pub coordinator: Address,
    /// The digest of the order. A vote from before a backend's upgrade serves no later order.
    pub order: Digest,
    /// The profile that the order sets.
    pub profile: Profile,
    /// Nothing if the backend declares nothing.
    pub declaration: Option<Declaration>,
}

/// Drawn at random each time a coordinator starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u64);
