//! How a node passes from one release to the next, at one entry of the log.

pub(crate) mod handover_file;
mod releases;

pub use self::handover_file::trial_handover;
pub use self::releases::{Releases, inherited_key};
