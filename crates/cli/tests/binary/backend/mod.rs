//! Backends as real child processes: the example, sound or with one of its flaws.

mod cluster;
mod conformance;
mod programs;
mod supervision;
