//! Makes the end of the log durable and whole, before raft-log reads it.
//!
//! An unsynced write can land in part, or with holes, which read as sectors of zeros. One power cut
//! can tear every node's log at once, and to set them all aside would lose what they had synced. So
//! a torn end is cut off. A flipped bit in a length looks like a tear, so the end is also kept.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coppice_disk::{cut, rewrite, sync_directory};
use raft_log::codeq::Decode;
use raft_log::{Config, Dump, RaftLogRecord};

use super::records::Records;

const SECTOR_BYTES: usize = 512;
/// Every sound record begins with this many zeros of its own.
const LEADING_ZEROS: usize = 3;

/// The files of a log that no replica has open.
pub(super) struct LockedLog {
    /// Oldest first.
    pub(super) files: Vec<PathBuf>,
    /// Holds raft-log's own lock.
    _lock: Dump<Records>,
}

impl LockedLog {
    pub(super) fn at(directory: &Path) -> io::Result<Self> {
        let _lock = Dump::new(Arc::new(Config::new(directory.display())))?;
        Ok(Self { files: files_in(directory)?, _lock })
    }
}

/// Oldest first.
pub(super) fn files_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut files = paths.collect::<io::Result<Vec<_>>>()?;
    files.retain(|path| path.extension().is_some_and(|it| it == "wal"));
    files.sort_unstable();
    Ok(files)
}

/// Rewrites the newest file, which alone can have unsynced writes, and cuts off its end if that is
/// torn. Any other damage is left for raft-log to report.
pub(super) fn recover(directory: &Path) -> io::Result<()> {
    let log = LockedLog::at(directory)?;
    for newest in log.files.iter().rev() {
        rewrite(newest)?;
        let Some(start) = start_of_tear(&fs::read(newest)?) else { break };
        cut(newest, start as u64)?;
        if start > 0 {
            break;
        }
        // A file is made before the one before it is synced.
        fs::remove_file(newest)?;
        sync_directory(directory)?;
    }
    Ok(())
}

/// Where a file's sound records end, unless what follows them cannot be a tear.
fn start_of_tear(file: &[u8]) -> Option<usize> {
    let (mut tail, mut rest) = (file, file);
    let error = loop {
        match RaftLogRecord::<Records>::decode(&mut rest) {
            Ok(_) => tail = rest,
            Err(error) => break error,
        }
    };
    let start = file.len() - tail.len();
    let (part, whole) = tail.split_at(tail.len().min(SECTOR_BYTES - start % SECTOR_BYTES));
    let is_hole = |sector: &[u8]| sector.iter().all(|byte| *byte == 0);
    let is_torn = error.kind() == io::ErrorKind::UnexpectedEof
        || (part.len() > LEADING_ZEROS && is_hole(part))
        || whole.chunks(SECTOR_BYTES).any(is_hole);
    is_torn.then_some(start)
}

#[cfg(test)]
mod tests {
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
    fn whichever_bit_is_flipped_opening_the_log_destroys_no_byte() {
        let home = tempfile::tempdir().unwrap();
        let (directory, kept) = (&home.path().join("log"), home.path().join("log.cut"));
        fs::create_dir(directory).unwrap();
        let (file, length) = grow(directory, 3, &mut ChaCha8Rng::seed_from_u64(0));
        let (sound, mut cuts) = (fs::read(&file).unwrap(), 0);
        for place in (0..length).filter(|place| sound[*place] != b'x') {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            fs::write(&file, &flipped).unwrap();
            drop(WriteAheadLog::open(directory));

            let ends = fs::read_dir(&kept).into_iter().flatten();
            let end = Vec::from_iter(ends.flat_map(|it| fs::read(it.unwrap().path()).unwrap()));
            let start = flipped.strip_suffix(&end[..]).expect("the copy is exact");
            assert!(fs::read(&file).unwrap().starts_with(start), "a flip at {place} lost bytes");
            cuts += usize::from(fs::remove_dir_all(&kept).is_ok());
        }
        assert!(cuts > 0, "no flip passed for a tear");
    }

    #[test]
    fn whichever_unsynced_sectors_are_lost_the_synced_entries_are_not() {
        let cuts = std::env::var("POWER_CUTS").map_or(1_000u32, |cuts| cuts.parse().unwrap());
        let (home, mut random) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(0));
        for cut in 0..cuts {
            let directory = &home.path().join((cut / 20).to_string());
            // Each log is cut again and again, from just before its first file is full.
            if cut % 20 == 0 {
                fs::create_dir(directory).unwrap();
                grow(directory, 1_000, &mut random);
            }
            let (file, length) = grow(directory, 1, &mut random);
            let synced = WriteAheadLog::open(directory).unwrap().summary().last;
            let (newest, _) = grow(directory, 4, &mut random);
            tear(&newest, if newest == file { length } else { 0 }, &mut random);

            let log = WriteAheadLog::open(directory);
            let log = log.unwrap_or_else(|error| panic!("after cut {cut}: {error}"));
            assert!(log.summary().last >= synced, "after cut {cut}");
            assert!(log.read(0..u64::MAX).all(|entry| entry.is_ok()), "after cut {cut}");
        }
    }
}
