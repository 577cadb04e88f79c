//! Backends as real child processes: the example, sound or with one of its flaws.

mod cluster;
mod conformance;
mod false_batches;
mod gpus;
pub(crate) mod programs;
mod restarts;
mod supervision;
mod terms;
