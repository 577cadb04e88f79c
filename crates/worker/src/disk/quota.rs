//! A user's or a group's quota, which the file system's free space does not show.
//!
//! Only a refused write shows it, and that costs a restart. So the disk then counts as full until a trial
//! allocation succeeds.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The longest blob that a worker is given.
const TRIAL_BYTES: u64 = 64 << 20;
/// A trial takes what is left of the quota for a moment, so there are few.
const TRIAL_INTERVAL: Duration = Duration::from_secs(30);

/// Has the time of the next trial, while the quota is used up.
#[derive(Default)]
pub(crate) struct Quota(Mutex<Option<Instant>>);

impl Quota {
    pub(crate) fn note_refusal(&self) {
        *self.0.lock() = Some(Instant::now() + TRIAL_INTERVAL);
    }

    /// This blocks.
    pub(super) fn is_used_up(&self, directory: &Path) -> bool {
        self.is_used_up_at(Instant::now(), || allocate_on_trial(&directory.join("trial")))
    }

    /// Where nothing can be allocated ahead, the next blob is the trial.
    fn is_used_up_at(&self, now: Instant, trial: impl FnOnce() -> io::Result<()>) -> bool {
        let mut next_trial = self.0.lock();
        if next_trial.is_some_and(|at| at <= now) {
            let is_refused = trial().is_err_and(|it| it.kind() == io::ErrorKind::QuotaExceeded);
            *next_trial = is_refused.then_some(now + TRIAL_INTERVAL);
        }
        next_trial.is_some()
    }
}

/// The file has no name by then, so a crash leaves no space taken.
fn allocate_on_trial(path: &Path) -> io::Result<()> {
    let file = File::create(path)?;
    fs::remove_file(path)?;
    allocate(&file, TRIAL_BYTES)
}

/// Takes space for so many `bytes`, and leaves the file's length as it is.
#[cfg(target_os = "linux")]
pub(super) fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, bytes.cast_signed())?)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn allocate(_: &File, _: u64) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Ballast;

    #[test]
    fn a_disk_counts_as_full_from_a_refusal_until_a_trial_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::of(folder.path(), false);
        ballast.quota.note_refusal();
        assert_eq!(ballast.capacity().unwrap().free, 0);

        let later = |intervals| Instant::now() + TRIAL_INTERVAL * intervals;
        assert!(ballast.quota.is_used_up_at(later(1), || Err(nix::errno::Errno::EDQUOT.into())));
        ballast.quota.is_used_up_at(later(2), || allocate_on_trial(&folder.path().join("trial")));
        assert!(ballast.capacity().unwrap().free > 0);
    }
}
