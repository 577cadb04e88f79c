//! Turns a rollup's state transition into a program that Coppice's zkVM backend proves.
//!
//! ```no_run
//! use coppice_guest::{State, keccak256};
//!
//! fn main() {
//!     coppice_guest::run(transition)
//! }
//!
//! fn transition(before: State, transactions: &[&[u8]], _witness: &[u8]) -> State {
//!     transactions.iter().fold(before, |state, next| keccak256(&[&state, *next].concat()))
//! }
//! ```
//!
//! [`run`] reads a leaf's inputs, commits to its transactions, calls the transition, and publishes
//! the [`Claim`] that binds the proof to its task. The other items are for the backends.

pub mod framing;
mod leaf;
#[cfg(not(target_os = "zkvm"))]
mod native;

pub use coppice_merge::{
    Claim, Hash, Keys, Mismatch, OUTPUT_BYTES, Output, State, keccak256, leaf_commitment,
    merge_claim, merge_commitment,
};
pub use leaf::leaf_claim;
#[cfg(target_os = "zkvm")]
pub use leaf::run;
#[cfg(not(target_os = "zkvm"))]
pub use native::run;

/// A rollup's rules: `(state before, transactions, witness) -> state after`.
///
/// - **The prover chooses the witness,** and the proof does not commit to it. Authenticate all that
///   you read from it against the state before, so that no two witnesses give different results.
/// - Panic to refuse the input. An execution that panics has no valid proof.
/// - It is called only with at least one transaction. A leaf without any keeps its state.
pub trait Transition: FnOnce(State, &[&[u8]], &[u8]) -> State {}

impl<Function: FnOnce(State, &[&[u8]], &[u8]) -> State> Transition for Function {}
