//! The laboratory: runs a scenario against the network and judges what clients saw.

pub mod adversary;
pub mod cast;
mod checker;
mod cut;
pub mod observation;
pub mod report;
pub mod scenario;
pub mod sim;
mod story;
