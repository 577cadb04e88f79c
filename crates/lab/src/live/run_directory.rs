//! Where a run keeps its nodes' data and everyone's logs.

use std::io;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

/// A fresh directory under `TMPDIR`, deleted when this is dropped unless it is kept.
#[derive(Debug)]
pub struct RunDirectory(TempDir, Sweep);

/// Deletes the nodes' watermarks. Fields are dropped in order, so their data has gone by then.
#[derive(Debug)]
struct Sweep;

impl Drop for Sweep {
    fn drop(&mut self) {
        coppice_coordinator::sweep_watermarks();
    }
}

impl RunDirectory {
    /// Makes one, with `purpose` in its name.
    pub fn new(purpose: &str) -> io::Result<Self> {
        TempDir::with_prefix(format!("coppice-{purpose}-")).map(|directory| Self(directory, Sweep))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub(crate) fn keep(self) -> PathBuf {
        self.0.keep()
    }

    /// Passes `result` on, and if it is an error keeps the directory and says where.
    pub fn keep_on_error<T>(self, result: anyhow::Result<T>) -> anyhow::Result<(T, Self)> {
        match result {
            Ok(value) => Ok((value, self)),
            Err(error) => Err(error.context(format!("the logs are in {}", self.keep().display()))),
        }
    }
}
