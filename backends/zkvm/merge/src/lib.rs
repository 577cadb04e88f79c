//! The claim that a zkVM's proof makes, and the rules by which two claims are merged.
//!
//! **This package is frozen.** It is the whole source of `backends/openvm/merge.elf`, whose key every
//! network's genesis file pins. Even a new comment can change that file, which holds line numbers.
//! A change here makes a new proof system. A test builds the file again and compares it.

mod claim;
mod rules;
#[cfg(target_os = "zkvm")]
pub mod vm;

pub use claim::{Claim, Hash, Keys, OUTPUT_BYTES, Output, State};
pub use rules::{Mismatch, leaf_commitment, merge_claim, merge_commitment};

/// Keccak-256, with the zkVM's own instruction where there is one.
pub fn keccak256(bytes: &[u8]) -> Hash {
    #[cfg(target_os = "zkvm")]
    return openvm_keccak256::keccak256(bytes);
    #[cfg(not(target_os = "zkvm"))]
    return <sha3::Keccak256 as sha3::Digest>::digest(bytes).into();
}
