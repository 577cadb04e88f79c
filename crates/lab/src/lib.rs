//! The laboratory: runs a scenario against the network and judges what clients saw.

pub mod adversary;
pub mod cast;
pub mod observation;
pub mod scenario;
