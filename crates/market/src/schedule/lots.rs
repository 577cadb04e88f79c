//! Chance that every replica agrees on.

use coppice_proof::ProofId;
use serde::{Deserialize, Serialize};

/// A generator that every accepted proof stirs. Its next draws depend on proofs that other provers
/// have yet to finish, so nobody can plan around them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lots(u64);

impl Lots {
    pub(crate) fn stir(&mut self, proof: ProofId) {
        let bytes = proof.0.as_bytes().first_chunk().expect("a digest has eight bytes");
        self.0 = self.draw() ^ u64::from_le_bytes(*bytes);
    }

    /// SplitMix64. It is written out because replicas must never disagree on it, and the crates
    /// that offer it reserve the right to change their output.
    pub(super) fn draw(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }
}
