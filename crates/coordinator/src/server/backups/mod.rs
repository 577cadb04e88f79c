//! A coordinator's backup: one signed file, taken from outside a node that may be running.
//!
//! It is a copy of the node's files as a crash could have left them, and a restore makes of it an old disk like
//! any other. So the boot gate, the expiry of disks and rollbacks need to know nothing of it.

mod error;
mod file;
mod pinned;
mod restore;
mod take;

pub use self::error::BackupError;
pub use self::file::{BackupFile, Manifest};
pub use self::restore::Restore;
pub use self::take::back_up;
