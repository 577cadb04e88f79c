//! A coordinator's backup: one signed file, taken from outside a node that may be running.
//!
//! It is a copy of the node's files as a crash could have left them, and a restore makes of it an old disk like
//! any other. So the boot gate, the expiry of disks and rollbacks need to know nothing of it.

mod error;
mod file;
mod inspection;
mod owner;
mod pinned;
mod restore;
mod take;

pub use self::error::BackupError;
pub use self::file::{BackupFile, Manifest, check_is_no_stream};
pub use self::inspection::{INSPECT_COMMAND, Inspection, Sheet};
pub use self::restore::Restore;
pub use self::take::back_up;

/// Long work has a thread of its own, so that a command that is interrupted deletes its copies at once.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> std::io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
