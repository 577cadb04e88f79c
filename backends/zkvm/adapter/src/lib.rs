//! Makes a Coppice backend of a zkVM. A vendor implements [`Zkvm`], and its `main` is [`main`].
//!
//! | module | |
//! |---|---|
//! | `chunk`, `batch` | the format of a batch, and its manifest, which needs no execution |
//! | `settings` | what a rollup registers: its program's digest, size and key |
//! | `binding` | the claim that a task requires, and the bytes of a proof |
//! | `system` | the [`ProofSystem`](coppice_proof::ProofSystem) |
//! | `worker` | the child processes that execute and prove, and their limits |
//! | `commands`, `toolchain` | the operator's commands, and the compiler for guests |
//!
//! `backends/zkvm/README.md` has the soundness argument.

mod batch;
mod binding;
mod chunk;
mod commands;
mod settings;
mod system;
mod toolchain;
mod vendor;
mod worker;

pub use binding::{envelope, leaf_inputs, merge_inputs};
pub use chunk::Chunk;
pub use commands::main;
pub use settings::ProgramSettings;
pub use system::ZkvmSystem;
pub use vendor::{ChildProof, Costs, Execution, GuestTarget, Prover, Verifier, Zkvm};
pub use worker::Limits;
