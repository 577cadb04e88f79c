//! The log in files, kept by raft-log, which checksums each record and syncs on its own thread.
//!
//! raft-log makes a new file whenever one is long enough, which a full disk does not allow. So the
//! log then goes on in a [spare](Headroom::lend), which is begun just as raft-log would begin it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use coppice_disk::damaged;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Encode, Span};
use raft_log::{ChunkId, RaftLog, RaftLogRecord};

use super::contents::Contents;
use super::records::{Field, Records, WhenSynced};
use super::{Change, Headroom, Summary, Synced, allocated_ahead, torn_tail};
use crate::raft::Entry;

/// Space is given back a whole file at a time.
const FILE_BYTES: usize = 8 << 20;
/// The newest file is held in memory and read at each start. An idle log would take a quarter of an
/// hour to fill it with bytes, and until then would keep its last busy spell.
pub(super) const FILE_RECORDS: usize = 1 << 10;
const CACHE_BYTES: usize = 16 << 20;
const MOST_FILES_FREED: usize = 16;
const FREEING_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct LogFiles {
    /// Nothing if it could not be opened again.
    log: Option<RaftLog<Records>>,
    directory: PathBuf,
    /// Where its records end, counted across all files that it ever had.
    end: u64,
    /// Where the newest file's space ends, if that is a spare. raft-log then makes no file.
    end_of_spare: Option<u64>,
}

impl LogFiles {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        torn_tail::recover(directory)?;
        let mut files = Self { log: None, directory: directory.into(), end: 0, end_of_spare: None };
        files.reopen()?;
        Ok(files)
    }

    fn reopen(&mut self) -> io::Result<()> {
        self.log = None;
        let or_endless = |limit| Some(if self.end_of_spare.is_some() { usize::MAX } else { limit });
        let mut config = raft_log::Config::new(self.directory.display());
        config.log_cache_capacity = Some(CACHE_BYTES);
        config.wal.chunk_max_size = or_endless(FILE_BYTES);
        config.wal.chunk_max_records = or_endless(FILE_RECORDS);
        config.wal.read_buffer_size = Some(FILE_BYTES);
        // Our own writer has gathered all that can share a sync.
        config.wal.flush_batch_wait = Some(Duration::ZERO);
        // raft-log would keep no copy of what it cuts off.
        config.wal.truncate_incomplete_record = Some(false);
        let log = RaftLog::open(Arc::new(config))?;
        self.end = log.stat().open_chunk.global_end;
        self.log = Some(log);
        Ok(())
    }

    fn log(&self) -> io::Result<&RaftLog<Records>> {
        self.log.as_ref().ok_or_else(closed)
    }

    /// Finds a place for so many `bytes`. A spare is filled even if the disk `has_room` again.
    /// With neither, the write is tried all the same.
    pub(super) fn prepare(
        &mut self,
        bytes: u64,
        has_room: bool,
        headroom: &dyn Headroom,
    ) -> io::Result<()> {
        if self.end_of_spare.map_or(has_room, |end| self.end + bytes <= end) {
            return Ok(());
        }
        // Only the newest file may have unsynced writes.
        let log = self.log.as_mut().ok_or_else(closed)?;
        log.flush(true, None)?;
        log.wait_worker_idle()?;
        let config = &log.config().wal;
        let ahead_in = |path: &str| fs::metadata(path).map(|it| allocated_ahead(&it));
        let ahead = ahead_in(&config.chunk_path(log.stat().open_chunk.chunk_id))?;
        let next = config.chunk_path(ChunkId(self.end));
        self.end_of_spare = if has_room {
            None
        } else if bytes <= ahead {
            // An earlier run began this spare.
            Some(self.end + ahead)
        } else if headroom.lend(next.as_ref())? {
            // The next run trusts the name of any file that has a record, so the name goes first.
            config.sync_dir()?;
            let mut checkpoint = Vec::new();
            RaftLogRecord::<Records>::Checkpoint(log.log_state().clone())
                .encode(&mut checkpoint)?;
            let mut file = File::options().append(true).open(&next)?;
            file.write_all(&checkpoint)?;
            file.sync_all()?;
            Some(self.end + checkpoint.len() as u64 + ahead_in(&next)?)
        } else {
            return Ok(());
        };
        self.reopen()
    }

    /// Keeps the oldest files open for a moment, so that deleting them only removes their names.
    ///
    /// raft-log deletes on the thread that syncs, and freeing the blocks can take tens of
    /// milliseconds, on every node at once. This way it is done by whoever closes them last.
    fn free_space_elsewhere(&self) -> io::Result<()> {
        let mut paths =
            Vec::from_iter(fs::read_dir(&self.directory)?.flatten().map(|it| it.path()));
        paths.sort_unstable();
        let files = Vec::from_iter(paths.iter().take(MOST_FILES_FREED).flat_map(File::open));
        let close = move || files.into_iter().for_each(|_file| thread::sleep(FREEING_PAUSE));
        thread::Builder::new().name("log-freeing".into()).spawn(close).map(drop)
    }

    /// All but the entries.
    pub(super) fn contents(&self) -> io::Result<Contents> {
        let state = self.log()?.log_state();
        let incarnations = state.user_data.clone().map(|table| table.0).unwrap_or_default();
        let summary = Summary {
            vote: state.vote().map(|vote| vote.0),
            purged: state.purged().map(|id| id.0),
            last: state.last().map(|id| id.0),
            committed: state.committed().map(|id| id.0),
            attested: incarnations.total(),
        };
        Ok(Contents { summary, incarnations, entries: Default::default() })
    }

    pub(super) fn read(&self, index: u64) -> Option<io::Result<Entry>> {
        let Some(log) = &self.log else { return Some(Err(closed())) };
        log.read(index, index + 1).next().map(|record| {
            let (Field(log_id), Field(payload)) = record?;
            Ok(Entry { log_id, payload: postcard::from_bytes(&payload).map_err(damaged)? })
        })
    }

    /// The index of the oldest entry.
    pub(super) fn first_index(&self) -> io::Result<Option<u64>> {
        let first = self.log()?.read(0, u64::MAX).next().transpose()?;
        Ok(first.map(|(Field(log_id), _)| log_id.index))
    }

    #[cfg(test)]
    pub(super) fn syncs(&self) -> u64 {
        self.log().unwrap().stat().flush_metrics.sync_batch_count
    }

    /// The write that fills a file makes the next one, and waits until the directory is synced.
    pub(super) fn write(&mut self, change: Change) -> io::Result<()> {
        if let Change::Purge(_) = change {
            // It only saves time, so a failure costs no more than that.
            _ = self.free_space_elsewhere();
        }
        let log = self.log.as_mut().ok_or_else(closed)?;
        let last_record = match change {
            Change::Vote(vote) => log.save_vote(Field(vote))?,
            Change::Append(entry) => {
                let payload = postcard::to_stdvec(&entry.payload).map_err(io::Error::other)?;
                log.append([(Field(entry.log_id), Field(payload.into()))])?
            }
            Change::TruncateAfter(last) if last >= log.log_state().last().map(|id| id.0) => {
                return Ok(());
            }
            Change::TruncateAfter(last) => log.truncate(last.map_or(0, |last| last.index + 1))?,
            Change::Commit(through) => log.commit(Field(through))?,
            Change::Incarnations(table) => log.save_user_data(Some(Field(table)))?,
            Change::Purge(through) => log.purge(Field(through))?,
        };
        self.end = last_record.end().0;
        Ok(())
    }

    pub(super) fn sync(&mut self, done: Synced) -> io::Result<()> {
        self.log.as_mut().ok_or_else(closed)?.flush(true, Some(WhenSynced(Some(done))))
    }
}

fn closed() -> io::Error {
    io::Error::other("the log could not be opened again")
}
