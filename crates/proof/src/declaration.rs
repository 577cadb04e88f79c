//! What a proof system says of one profile, so that the market need not know any proof system.

use serde::{Deserialize, Serialize};

use crate::{Blob, Position, Work};

/// What a profile's proofs cost the network, and what its provers need. It holds for the profile's
/// depth and for every smaller one. A majority of coordinators signs it when a rollup registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// The usual size of one job's proof, which sets fees and lease times.
    pub proof_bytes: u64,
    /// The greatest size of one job's proof, which limits a delivery and reserves disk space.
    pub max_proof_bytes: u64,
    /// The CPU time of one check, in microseconds.
    pub check_micros: u64,
    /// The work in a usual batch, unless only a batch's own bytes can tell.
    pub usual_work: Option<UsualWork>,
    /// The guest program, which provers need and checkers do not.
    pub program: Option<Blob>,
}

impl Declaration {
    /// A `max_proof_bytes` that stands for the largest proof that the network allows.
    pub const NETWORK_LIMIT: u64 = u64::MAX;

    /// What is assumed of a backend that declares nothing: about what a recursive STARK costs.
    pub const ASSUMED: Self =
        Self { max_proof_bytes: Self::NETWORK_LIMIT, ..Self::fixed(256 << 10, 20_000) };

    /// That of a system whose proofs all have one size, and which needs no program.
    pub const fn fixed(proof_bytes: u64, check_micros: u64) -> Self {
        let max_proof_bytes = proof_bytes;
        Self { proof_bytes, max_proof_bytes, check_micros, usual_work: None, program: None }
    }
}

/// The work of each job of a batch that does not say otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsualWork {
    /// Of one leaf.
    pub leaf: Work,
    /// Of one merge.
    pub merge: Work,
}

impl UsualWork {
    /// The work of the job at `position`.
    pub fn of(self, position: Position) -> Work {
        if position.is_leaf() { self.leaf } else { self.merge }
    }
}
