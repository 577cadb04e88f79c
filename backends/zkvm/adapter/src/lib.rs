//! Makes a Coppice backend of a zkVM. A vendor implements [`Zkvm`], and its `main` is [`main`].
//!
//! | module | |
//! |---|---|
//! | `batch` | a batch's manifest, which needs no execution |
//! | `binding` | the claim that a task requires, and the bytes of a proof |
//! | `system` | the [`ProofSystem`](coppice_proof::ProofSystem) |
//! | `sample` | the small batch with which a prover is timed and a backend is tested |
//! | `runner` | the child processes that execute and prove, and their limits |
//! | `commands`, `toolchain` | the operator's commands, and the compiler for guests |
//!
//! `backends/zkvm/README.md` has the soundness argument.

mod batch;
mod binding;
mod commands;
mod runner;
mod sample;
mod system;
mod toolchain;
mod vendor;

pub use batch::Coverage;
pub use binding::{Envelope, leaf_inputs, merge_inputs};
pub use commands::main;
pub use runner::Limits;
pub use system::{ZkvmSystem, identity};
pub use toolchain::build_guest;
pub use vendor::{ChildProof, Costs, Execution, Gpu, ListGpus, Prover, Verifier, Zkvm};
