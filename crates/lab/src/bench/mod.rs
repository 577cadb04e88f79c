//! Three benchmarks on real coordinators.
//!
//! [`throughput`] finds the most jobs a second that they sustain. [`history`] shows what a long past
//! costs in memory, in restarts and on disk. [`snapshots`] shows what saving a large market costs
//! those who are waiting for an acknowledgement.

pub mod history;
pub mod snapshots;
pub mod throughput;
