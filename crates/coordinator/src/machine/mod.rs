//! The seams through which a node reaches the machine that it runs on.

pub mod workers;
