//! A replica's directory:
//!
//! ```text
//! format-1/log/       the vote, the entries, the commit point and the members' incarnations, with checksums
//! format-1/snapshot   the latest snapshot, with a checksum
//! watermark-id        ties the directory to its watermark: see `watermark_file`
//! sightings           the latest moment seen of each peer: see `sightings_file`
//! damaged/            the last contents that failed their checks, kept for a post-mortem
//! ```
//!
//! The version is in a name rather than a file, so that damage cannot pass for another version.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::sightings_file::SightingsFile;
use super::snapshot_file::SnapshotFile;
use super::write_ahead_log::WriteAheadLog;
use super::{Disk, Headroom, LogStore, Summary, damaged};
use crate::Fatal;
use crate::raft::LogId;

const FORMAT_PREFIX: &str = "format-";
const FORMAT: &str = "format-1";

pub(super) fn open(directory: &Path, headroom: &Arc<dyn Headroom>) -> Result<Disk, Fatal> {
    let fatal = |error: io::Error| match error.kind() {
        ErrorKind::WouldBlock => Fatal::InUse(directory.display().to_string()),
        ErrorKind::Unsupported => Fatal::UnknownFormat(directory.display().to_string()),
        _ => Fatal::Disk(format!("{}: {error}", directory.display())),
    };
    match open_as_found(directory, headroom) {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            tracing::error!(
                "{} is damaged ({error}); setting it aside and starting with an empty disk",
                directory.display()
            );
            set_aside(directory).and_then(|()| open_as_found(directory, headroom)).map_err(fatal)
        }
        opened => opened.map_err(fatal),
    }
}

fn open_as_found(directory: &Path, headroom: &Arc<dyn Headroom>) -> io::Result<Disk> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(FORMAT_PREFIX) && name != FORMAT {
            return Err(ErrorKind::Unsupported.into());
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
    let sightings = Box::new(SightingsFile::in_directory(directory));
    Ok(Disk { log: Box::new(log), snapshots: Box::new(file), snapshot, watermark: None, sightings })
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

fn set_aside(directory: &Path) -> io::Result<()> {
    let aside = directory.join("damaged");
    if aside.exists() {
        fs::remove_dir_all(&aside)?;
    }
    fs::rename(directory.join(FORMAT), aside)?;
    sync_directory(directory)
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
