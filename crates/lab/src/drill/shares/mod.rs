//! A drill on several machines, against a cluster that someone else runs and breaks.
//!
//! A [`Plan`] fixes the scenario and the genesis, and deals the provers and rollups into shares.
//! Each [`Share`] plays its hand and writes a history file. Share 0 also plays the probe and
//! the auditor. [`Histories`] merges the files as streams, adds the faults that the user
//! declares, and gives them to the same judge as any other run.
//!
//! Shares need no connection to each other, because they meet in the ledger.

mod declared;
mod file;
mod histories;
mod meeting;
mod plan;
mod scribe;
mod share;

pub use histories::Histories;
pub use plan::Plan;
pub use share::Share;
