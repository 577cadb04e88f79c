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

use super::log_files::Records;

const SECTOR_BYTES: usize = 512;
/// Every sound record begins with this many zeros of its own.
const LEADING_ZEROS: usize = 3;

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
    let is_hole = |sector: &[u8]| sector.iter().all(|byte| *byte == 0);
    let torn =
        (part.len() > LEADING_ZEROS && is_hole(part)) || whole.chunks(SECTOR_BYTES).any(is_hole);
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

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::mpsc;

    use openraft::{EntryPayload, Membership};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::write_ahead_log::WriteAheadLog;
    use super::super::{Change, LogStore};
    use super::*;
    use crate::raft::{Entry, LeaderId, LogId};
    use crate::{Members, NodeId};

    /// Appends and syncs entries of many lengths, and gives the newest file and its length.
    fn grow(directory: &Path, count: u64, random: &mut impl Rng) -> (PathBuf, usize) {
        let mut log = WriteAheadLog::open(directory).unwrap();
        let next = log.summary().last.map_or(0, |last| last.index + 1);
        for index in next..next + count {
            let filler = Members::from([(NodeId(1), "x".repeat(random.random_range(0..700)))]);
            let log_id = LogId::new(LeaderId { term: 1, node_id: NodeId(1) }, index);
            let payload = EntryPayload::Membership(Membership::from(filler));
            log.write(Change::Append(Entry { log_id, payload })).unwrap();
        }
        let (done, synced) = mpsc::channel();
        log.sync(Box::new(move |outcome| done.send(outcome).unwrap())).unwrap();
        synced.recv().unwrap().unwrap();
        let newest = fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()).max().unwrap();
        let length = fs::metadata(&newest).unwrap().len() as usize;
        (newest, length)
    }

    /// Undoes some of what follows the `synced` bytes: perhaps its end, and a sector or two.
    fn tear(file: &Path, synced: usize, random: &mut impl Rng) {
        let mut bytes = fs::read(file).unwrap();
        if random.random_bool(0.3) {
            bytes.truncate(random.random_range(synced..=bytes.len()));
        }
        for _ in 0..random.random_range(1..3) {
            let sector = random.random_range(synced / SECTOR_BYTES..=bytes.len() / SECTOR_BYTES);
            let end = bytes.len().min((sector + 1) * SECTOR_BYTES);
            bytes[synced.max(sector * SECTOR_BYTES)..end].fill(0);
        }
        fs::write(file, bytes).unwrap();
    }

    #[test]
    fn whichever_unsynced_sectors_are_lost_the_synced_entries_are_not() {
        let cuts = std::env::var("POWER_CUTS").map_or(1_000, |cuts| cuts.parse().unwrap());
        let (mut directory, mut random) =
            (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
        for cut in 0..cuts {
            // Each log is cut again and again, from just before its first file is full.
            if cut % 20 == 0 {
                directory = tempfile::tempdir().unwrap();
                grow(directory.path(), 1_000, &mut random);
            }
            let (file, length) = grow(directory.path(), 1, &mut random);
            let synced = WriteAheadLog::open(directory.path()).unwrap().summary().last;
            let (newest, _) = grow(directory.path(), 4, &mut random);
            tear(&newest, if newest == file { length } else { 0 }, &mut random);

            let log = WriteAheadLog::open(directory.path());
            let log = log.unwrap_or_else(|error| panic!("after cut {cut}: {error}"));
            assert!(log.summary().last >= synced, "after cut {cut}");
            assert!(log.read(0..u64::MAX).all(|entry| entry.is_ok()), "after cut {cut}");
        }
    }
}
