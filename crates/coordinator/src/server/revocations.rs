//! The names of the workers whose credentials have been revoked, one on each line of a file.
//!
//! The file lies beside the trust anchor, because it too must outlive the data directory.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use coppice_disk::sync_directory;
use coppice_proof::MachineName;

use super::anchor_file;
use crate::{Config, NodeError};

/// One coordinator's list of revoked workers. Its methods block.
#[derive(Clone, Debug)]
pub struct Revocations {
    /// The file, which need not exist.
    pub path: PathBuf,
}

impl Revocations {
    /// That of the coordinator with this `config`.
    pub fn of(config: &Config) -> Result<Revocations, NodeError> {
        Ok(Revocations { path: anchor_file::locate(config)?.with_extension("revoked-workers") })
    }

    /// Whether `name` is on it.
    pub fn contains(&self, name: MachineName) -> io::Result<bool> {
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            text => Ok(text?.lines().any(|line| line.trim() == name.as_str())),
        }
    }

    /// Adds `name` for good. A running coordinator drops that worker within about a second.
    pub fn add(&self, name: MachineName) -> io::Result<()> {
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        // The last line may lack its end, if it was written by hand.
        let start = if file.metadata()?.len() > 0 { "\n" } else { "" };
        file.write_all(format!("{start}{name}\n").as_bytes())?;
        file.sync_all()?;
        self.path.parent().map_or(Ok(()), sync_directory)
    }
}
