//! A replica's directory:
//!
//! ```text
//! format-1/log/       the vote, the entries, the commit point and the members' incarnations, with checksums
//! format-1/log.cut/   the torn ends that were cut off the log
//! format-1/snapshot   the latest snapshot, with a checksum
//! watermark-id        ties the directory to its watermark: see `watermark_file`
//! damaged/N/          contents that failed their checks
//! observations           the latest moment seen of each peer: see `observations_file`
//! ```
//!
//! The version is in a name rather than a file, so that damage cannot pass for another version.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use coppice_disk::{
    Trouble, damaged, is_damage, rewrite, set_aside, sync_directory, unknown_format,
};

use super::observations_file::ObservationsFile;
use super::snapshot_file::SnapshotFile;
use super::torn_tail::{LockedLog, files_in};
use super::write_ahead_log::WriteAheadLog;
use super::{Disk, Headroom, LogStore, Summary};
use crate::Fatal;
use crate::raft::LogId;

const FORMAT_PREFIX: &str = "format-";
const FORMAT: &str = "format-1";

pub(super) fn open(directory: &Path, headroom: &Arc<dyn Headroom>) -> Result<Disk, Fatal> {
    let opened = match open_as_found(directory, headroom) {
        Err(error) if is_damage(&error) => {
            tracing::error!(
                "{} is damaged ({error}); setting it aside and starting with an empty disk",
                directory.display()
            );
            set_aside(&directory.join(FORMAT), |number| directory.join(format!("damaged/{number}")))
                .and_then(|()| open_as_found(directory, headroom))
        }
        opened => opened,
    };
    opened.map_err(|error| fatal(directory, &error))
}

pub(super) fn rewrite_all(directory: &Path) -> Result<Option<LockedLog>, Fatal> {
    let folder = directory.join(FORMAT).join("log");
    let rewrite_each = || {
        if !folder.try_exists()? {
            return Ok(None);
        }
        let log = LockedLog::at(&folder)?;
        log.files.iter().try_for_each(|file| rewrite(file)).map(|()| Some(log))
    };
    rewrite_each().map_err(|error| fatal(directory, &error))
}

fn fatal(directory: &Path, error: &io::Error) -> Fatal {
    let directory = directory.display().to_string();
    match Trouble::of(error) {
        _ if error.kind() == ErrorKind::WouldBlock => Fatal::InUse(directory),
        Trouble::UnknownFormat => Fatal::UnknownFormat(directory),
        Trouble::Damage | Trouble::Failure => Fatal::Disk(format!("{directory}: {error}")),
    }
}

fn open_as_found(directory: &Path, headroom: &Arc<dyn Headroom>) -> io::Result<Disk> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(FORMAT_PREFIX) && name != FORMAT {
            return Err(unknown_format(name.display()));
        }
    }
    let contents = directory.join(FORMAT);
    fs::create_dir_all(contents.join("log"))?;
    // A directory just created is durable only once the directory above it is synced.
    contents.canonicalize()?.ancestors().take(4).try_for_each(sync_directory)?;

    let log = WriteAheadLog::with_headroom(&contents.join("log"), headroom.clone())?;
    let file = SnapshotFile { path: contents.join("snapshot"), headroom: headroom.clone() };
    let snapshot = match file.read() {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        read => Some(read?),
    };
    check_fit(&log, snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id))?;
    let observations = Box::new(ObservationsFile::in_directory(directory));
    Ok(Disk {
        log: Box::new(log),
        snapshots: Box::new(file),
        snapshot,
        watermark: None,
        observations,
    })
}

/// The application's state in the latest snapshot of a replica's `directory`, if there is one.
/// It takes no lock and changes nothing, so the replica may be running.
pub fn read_snapshot(directory: &Path) -> io::Result<Option<Bytes>> {
    let path = directory.join(FORMAT).join("snapshot");
    match (SnapshotFile { path, headroom: Arc::new(()) }).read() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => Ok(Some(read?.state)),
    }
}

/// The files of the log in a replica's `directory`, oldest first, which is also the order of their names.
/// Only the last grows. It takes no lock, so the replica may be running.
pub fn log_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match files_in(&directory.join(FORMAT).join("log")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        files => files,
    }
}

/// Checksums cannot show that a whole file is missing, or is older than the rest.
fn check_fit(log: &WriteAheadLog, snapshot: Option<LogId>) -> io::Result<()> {
    let Summary { purged, last, .. } = log.summary();
    let id_at = |index| {
        log.read(index..index + 1).next().transpose().map(|entry| entry.map(|entry| entry.log_id))
    };
    if snapshot < purged {
        return Err(damaged("the snapshot does not reach the start of the log"));
    }
    if last > purged && id_at(purged.map_or(0, |purged| purged.index + 1))?.is_none() {
        return Err(damaged("the start of the log is missing"));
    }
    if let Some(snapshot) = snapshot
        && id_at(snapshot.index)?.is_some_and(|logged| logged != snapshot)
    {
        return Err(damaged("the log contradicts the snapshot"));
    }
    Ok(())
}
