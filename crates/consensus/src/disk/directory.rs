//! A replica's directory:
//!
//! ```text
//! format-1/log/       the vote and the entries, each record with a checksum
//! format-1/snapshot   the latest snapshot, with a checksum
//! damaged/            the last contents that failed their checks, kept for a post-mortem
//! ```
//!
//! The version is in a name rather than a file, so that damage cannot pass for another version.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use super::snapshot_file::SnapshotFile;
use super::write_ahead_log::WriteAheadLog;
use super::{Disk, LogStore, damaged};
use crate::Fatal;

const FORMAT_PREFIX: &str = "format-";
const FORMAT: &str = "format-1";

pub(super) fn open(directory: &Path) -> Result<Disk, Fatal> {
    let fatal = |error: io::Error| match error.kind() {
        ErrorKind::WouldBlock => Fatal::InUse(directory.display().to_string()),
        ErrorKind::Unsupported => Fatal::UnknownFormat(directory.display().to_string()),
        _ => Fatal::Disk(format!("{}: {error}", directory.display())),
    };
    match open_as_found(directory) {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            tracing::error!(
                "{} is damaged ({error}); setting it aside and starting with an empty disk",
                directory.display()
            );
            set_aside(directory).and_then(|()| open_as_found(directory)).map_err(fatal)
        }
        opened => opened.map_err(fatal),
    }
}

fn open_as_found(directory: &Path) -> io::Result<Disk> {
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

    let log = WriteAheadLog::open(&contents.join("log"))?;
    let file = SnapshotFile(contents.join("snapshot"));
    let snapshot = match file.read() {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        read => Some(read?),
    };
    if snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id) < log.summary().purged {
        return Err(damaged("the snapshot does not reach the start of the log"));
    }
    Ok(Disk { log: Box::new(log), snapshots: Box::new(file), snapshot })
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
