//! The laboratory: runs a scenario against the network and judges what clients saw.

pub mod adversary;
pub mod attack;
pub mod backends;
pub mod bench;
pub mod cast;
mod checker;
pub mod clock;
pub mod cluster;
pub mod conformance;
mod cut;
pub mod dev;
pub mod drill;
pub mod fleet;
pub mod longevity;
mod network;
pub mod observation;
pub mod operator;
pub mod page;
pub mod process;
pub mod recorder;
pub mod report;
mod run_directory;
pub mod scenario;
pub mod sim;
pub mod sizing;
pub mod stage;
mod story;
