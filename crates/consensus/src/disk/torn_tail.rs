//! Telling a log that a power cut has torn from one that is damaged.
//!
//! An unsynced write can land with holes, which read as sectors of zeros. raft-log forgives that
//! only when a hole runs from the start of a record to the end of the file. But one power cut can
//! tear every node's log at once, and to set them all aside would lose what they had synced.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use raft_log::codeq::Span;
use raft_log::{Config, Dump, DumpApi};

use super::write_ahead_log::Records;

const SECTOR_BYTES: usize = 512;

/// Drops the end of the log if a power cut tore it, and says whether it did.
pub(super) fn cut(config: &Arc<Config>) -> io::Result<bool> {
    let Some((path, start)) = first_bad_record(config)? else { return Ok(false) };
    for other in fs::read_dir(&config.wal.dir)? {
        // Only the newest file has unsynced writes.
        if other?.path() > path {
            return Ok(false);
        }
    }
    let bytes = fs::read(&path)?;
    let tail = bytes.get(start as usize..).unwrap_or_default();
    let (part, whole) = tail.split_at(tail.len().min(SECTOR_BYTES - start as usize % SECTOR_BYTES));
    // A sound record begins with a few zeros of its own.
    let is_hole = |sector: &[u8]| sector.len() >= 8 && sector.iter().all(|byte| *byte == 0);
    let torn = is_hole(part) || whole.chunks(SECTOR_BYTES).any(is_hole);
    if torn {
        tracing::warn!("dropping {} bytes torn at the end of {}", tail.len(), path.display());
        let file = File::options().write(true).open(path)?;
        file.set_len(start)?;
        file.sync_all()?;
    }
    Ok(torn)
}

/// The file of the first record that cannot be read, and where in that file it starts.
fn first_bad_record(config: &Arc<Config>) -> io::Result<Option<(PathBuf, u64)>> {
    let (mut good_until, mut bad) = (0, None);
    // A file that cannot be read at all is no tear, so only what is found matters.
    _ = Dump::<Records>::new(config.clone())?.write_with(|file, number, record| {
        let start = if number == 0 { 0 } else { good_until };
        let note = |_: &io::Error| bad = Some((config.wal.chunk_path(file).into(), start));
        good_until = record.inspect_err(note)?.0.end().0;
        Ok(())
    });
    Ok(bad)
}
