//! Proof systems as separate programs.
//!
//! A *backend* reads calls on its standard input and writes replies on its standard output, as
//! `proto/coppice/backend/v1/backend.proto` lays down. It can be written in any language. In Rust,
//! [`serve`] makes one of any [`ProofSystem`](coppice_proof::ProofSystem).

mod serve;
pub mod wire;

pub use serve::serve;

/// What a backend is started for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To describe batches and check proofs, which takes only verifying keys.
    Check,
    /// To prove as well.
    Prove,
}
