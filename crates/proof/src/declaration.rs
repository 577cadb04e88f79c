//! What a proof system says that its proofs cost the coordinators.

use serde::{Deserialize, Serialize};

/// The size and check cost of one profile's proofs. It holds for a tree of any size.
///
/// A majority of the coordinators signs it when a rollup takes the profile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The usual size of one job's proof, which sets the handling fee.
    pub proof_bytes: u64,
    /// The greatest size of one job's proof: `proof_bytes <= max_proof_bytes`. It sets the disk
    /// space that a job reserves, its lease's time for the upload, and the limit on a delivery.
    pub max_proof_bytes: u64,
    /// The CPU time of one check, in microseconds. It sets the handling fee, and paces offers.
    pub check_micros: u64,
}
