//! Decoders that can be called by themselves. Those inside a running node are in `cluster`.

pub(crate) mod anchor;
pub(crate) mod backend;
pub(crate) mod files;
pub(crate) mod log_files;
pub(crate) mod proofs;
pub(crate) mod protobuf;
pub(crate) mod replication;
