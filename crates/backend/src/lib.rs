//! Proof systems as separate programs.
//!
//! A *backend* reads calls on its standard input and writes replies on its standard output, as
//! `proto/coppice/backend/v1/backend.proto` lays down. It can be written in any language. In Rust,
//! [`serve()`] makes one of any [`ProofSystem`](coppice_proof::ProofSystem).
//!
//! [`Backend`] goes the other way, and makes a proof system of a [`Program`]:
//!
//! | | |
//! |---|---|
//! | [`Process`] | one run of the program: its calls, their deadlines, and its death |
//! | `remote` | each method of a proof system as one of those calls |
//! | `supervisor` | keeps a process running, and knows whether it is fit for work |
//! | `self_test` | how a process shows that it is |
//! | `pool` | a checker's processes, each of which works for one sender at a time |
//!
//! Only a reply of `rejected` is ever a verdict. Whatever else goes wrong, from a missing file to
//! a reply that makes no sense, comes out as
//! [`CheckError::Unavailable`](coppice_proof::CheckError::Unavailable).

mod backend;
mod pin;
mod pool;
mod process;
mod program;
mod proof_system;
mod remote;
mod self_test;
mod serve;
mod supervisor;
pub mod wire;

pub use backend::Backend;
pub use pin::{Greeting, Pin};
pub use pool::checking_threads;
pub use process::{Deadlines, OUTPUT_TARGET, Process, kill_all};
pub use program::{InvalidProgram, Program, Programs};
pub use serve::serve;

/// What a backend is started for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To describe batches and check proofs, which takes only verifying keys.
    Check,
    /// To prove as well.
    Prove,
}
