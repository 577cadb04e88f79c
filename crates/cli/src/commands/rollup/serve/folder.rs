//! The service's own folder, which one process holds at a time.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

use serde_json::json;

use crate::failure::{Exit, Failure, Outcome};
use crate::files;

pub(super) struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Nobody else may be able to write in it, since its files say whom a caller believes.
    pub(super) fn take(path: PathBuf) -> Outcome<Self> {
        let unusable = |error| files::unwritable(&path, &error);
        DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(unusable)?;
        let lock = File::open(&path).map_err(unusable)?;
        let found = lock.metadata().map_err(unusable)?;
        if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o022 != 0 {
            let advice = format!("others can write in {}; choose another --dir", path.display());
            return Err(Failure::bad_input("wrong_place", advice));
        }
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => unusable(error),
            TryLockError::WouldBlock => {
                let advice = format!("another service is using {}; stop it first", path.display());
                Failure::new(Exit::Failed, "in_use", advice)
            }
        })?;
        let folder = Self { path, _lock: lock };
        folder.withdraw();
        Ok(folder)
    }

    pub(super) fn batches(&self) -> PathBuf {
        self.path.join("batches")
    }

    /// Tells callers where the service is, and returns the file that does so.
    pub(super) fn publish(&self, url: &str, token: &str) -> Outcome<PathBuf> {
        let text = format!("{}\n", json!({ "url": url, "token": token }));
        files::create_secret(&self.endpoint(), &text)?;
        Ok(self.endpoint())
    }

    fn withdraw(&self) {
        _ = fs::remove_file(self.endpoint());
    }

    fn endpoint(&self) -> PathBuf {
        self.path.join("endpoint.json")
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.withdraw();
    }
}
