//! A cast on real processes: what `drill`, `dev` and `bench` are all made of.
//!
//! A [`Stage`] puts a scenario in the terms of a real network. A [`cluster`] runs its coordinators,
//! a [`fleet`] its provers, and an [`operator`] each rollup, with a breakable network between them
//! if it needs one. Each client writes what it sees to a [`Recorder`], on one shared [`Clock`].

mod backends;
pub mod chain;
mod clock;
pub mod cluster;
pub mod fleet;
pub(crate) mod network;
pub mod operator;
pub mod process;
mod recorder;
mod run_directory;
mod stage;

pub use backends::Backends;
pub use clock::Clock;
pub use network::Mesh;
pub use recorder::Recorder;
pub use run_directory::RunDirectory;
pub(crate) use stage::prover_key;
pub use stage::{Pace, Stage};
