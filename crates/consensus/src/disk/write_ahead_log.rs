//! The log in files, kept by raft-log, which checksums each record and syncs on its own thread.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use raft_log::RaftLog;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Change, LogStore, Summary, Synced, damaged, torn_tail};
use crate::MAX_MESSAGE_BYTES;
use crate::gate::Incarnations;
use crate::raft::{Entry, LogId, Vote};

/// Space is given back a whole file at a time.
const FILE_BYTES: usize = 8 << 20;
/// The newest file is held in memory and read at each start. An idle log would take a quarter of an
/// hour to fill it with bytes, and until then would keep its last busy spell.
const FILE_RECORDS: usize = 1 << 10;
const CACHE_BYTES: usize = 16 << 20;
/// Just long enough to take in the writes that queued during the last sync. With no time at all,
/// raft-log syncs each by itself, so a slow disk falls ever further behind and then blocks Raft.
const GATHERING: Duration = Duration::from_micros(50);
const MOST_FILES_FREED: usize = 16;
const FREEING_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct WriteAheadLog {
    log: RaftLog<Records>,
    directory: PathBuf,
}

impl WriteAheadLog {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut config = raft_log::Config::new(directory.display());
        config.log_cache_capacity = Some(CACHE_BYTES);
        config.wal.chunk_max_size = Some(FILE_BYTES);
        config.wal.chunk_max_records = Some(FILE_RECORDS);
        config.wal.read_buffer_size = Some(FILE_BYTES);
        config.wal.flush_batch_wait = Some(GATHERING);
        let config = Arc::new(config);
        let log = match RaftLog::open(config.clone()) {
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData && torn_tail::cut(&config)? =>
            {
                RaftLog::open(config)
            }
            opened => opened,
        };
        Ok(Self { log: log?, directory: directory.into() })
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
}

impl LogStore for WriteAheadLog {
    fn summary(&self) -> Summary {
        let state = self.log.log_state();
        Summary {
            vote: state.vote().map(|vote| vote.0),
            purged: state.purged().map(|id| id.0),
            last: state.last().map(|id| id.0),
            committed: state.committed().map(|id| id.0),
            witnessed: state.user_data.as_ref().map_or(0, |table| table.0.total()),
        }
    }

    fn incarnations(&self) -> Incarnations {
        self.log.log_state().user_data.clone().map(|table| table.0).unwrap_or_default()
    }

    fn read(&self, indexes: Range<u64>) -> Box<dyn Iterator<Item = io::Result<Entry>> + '_> {
        Box::new(self.log.read(indexes.start, indexes.end).map(|record| {
            let (Field(log_id), Field(payload)) = record?;
            Ok(Entry { log_id, payload: postcard::from_bytes(&payload).map_err(damaged)? })
        }))
    }

    fn write(&mut self, change: Change) -> io::Result<()> {
        match change {
            Change::Vote(vote) => self.log.save_vote(Field(vote))?,
            Change::Append(entry) => {
                let payload = postcard::to_stdvec(&entry.payload).map_err(io::Error::other)?;
                self.log.append([(Field(entry.log_id), Field(payload.into()))])?
            }
            Change::TruncateAfter(last) if last >= self.summary().last => return Ok(()),
            Change::TruncateAfter(last) => {
                self.log.truncate(last.map_or(0, |last| last.index + 1))?
            }
            Change::Commit(through) => self.log.commit(Field(through))?,
            Change::Incarnations(table) => self.log.save_user_data(Some(Field(table)))?,
            Change::Purge(through) => {
                // It only saves time, so a failure costs no more than that.
                _ = self.free_space_elsewhere();
                self.log.purge(Field(through))?
            }
        };
        Ok(())
    }

    fn sync(&mut self, done: Synced) -> io::Result<()> {
        self.log.flush(true, Some(WhenSynced(Some(done))))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Records;

impl raft_log::Types for Records {
    type LogId = Field<LogId>;
    type LogPayload = Field<Bytes>;
    type Vote = Field<Vote>;
    type Callback = WhenSynced;
    type UserData = Field<Incarnations>;

    fn log_index(log_id: &Self::LogId) -> u64 {
        log_id.0.index
    }

    fn payload_size(payload: &Self::LogPayload) -> u64 {
        payload.0.len() as u64
    }
}

/// Reports a failure even if the syncing thread dies without calling it.
pub(super) struct WhenSynced(Option<Synced>);

impl raft_log::Callback for WhenSynced {
    fn send(mut self, outcome: io::Result<()>) {
        self.0.take().expect("a callback is called once")(outcome);
    }
}

impl Drop for WhenSynced {
    fn drop(&mut self) {
        if let Some(done) = self.0.take() {
            done(Err(io::Error::other("the log could not be written")));
        }
    }
}

/// Part of a record: a length, then postcard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Field<T>(T);

impl<T: Serialize> Encode for Field<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = postcard::to_stdvec(&self.0).map_err(io::Error::other)?;
        let prefix = (bytes.len() as u32).encode(&mut writer)?;
        writer.write_all(&bytes)?;
        Ok(prefix + bytes.len())
    }
}

impl<T: DeserializeOwned> Decode for Field<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        // The record's checksum comes last, so this length is not yet to be trusted.
        let length = u32::decode(&mut reader)? as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(damaged("a record of the log is impossibly long"));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        postcard::from_bytes(&bytes).map(Self).map_err(damaged)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use openraft::EntryPayload;

    use super::*;
    use crate::NodeId;
    use crate::raft::LeaderId;

    #[test]
    fn the_commit_point_and_the_incarnations_are_read_back() {
        let (folder, (done, synced)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let log_id = LogId::new(LeaderId { term: 1, node_id: NodeId(1) }, 0);
        let table = Incarnations::only(NodeId(2), 3, "signature".into());
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        log.write(Change::Append(Entry { log_id, payload: EntryPayload::Blank })).unwrap();
        log.write(Change::Incarnations(table.clone())).unwrap();
        log.write(Change::Commit(log_id)).unwrap();
        log.sync(Box::new(move |outcome| done.send(outcome).unwrap())).unwrap();
        synced.recv().unwrap().unwrap();
        drop(log);

        let log = WriteAheadLog::open(folder.path()).unwrap();
        assert_eq!((log.summary().committed, log.incarnations()), (Some(log_id), table));
        assert_eq!(log.read(0..1).count(), 1);
    }

    #[test]
    fn writes_that_queue_behind_a_slow_sync_share_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        let (release, held) = mpsc::channel::<()>();
        log.sync(Box::new(move |_| _ = held.recv())).unwrap();
        let (done, outcomes) = mpsc::channel();
        for done in vec![done; 500] {
            log.sync(Box::new(move |outcome| done.send(outcome).unwrap())).unwrap();
        }
        drop(release);

        assert_eq!(outcomes.iter().filter(Result::is_ok).count(), 500);
        let syncs = log.log.stat().flush_metrics.sync_batch_count;
        assert!(syncs < 250, "{syncs} syncs");
    }

    // Known issue: raft-log makes each new file, and syncs the directory, inside the write that
    // fills the last. That is on Raft's task, so a disk that takes a second for it deposes a leader.
    #[test]
    #[should_panic(expected = "the writer made a file")]
    fn no_write_waits_for_the_directory() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        let files = || fs::read_dir(folder.path()).unwrap().count();
        // With the syncing thread held up, only the writer can touch the disk.
        let (_release, held) = mpsc::channel::<()>();
        log.sync(Box::new(move |_| _ = held.recv())).unwrap();
        let before = files();
        for term in 1..=FILE_RECORDS as u64 {
            log.write(Change::Vote(Vote::new(term, crate::NodeId(1)))).unwrap();
        }
        assert_eq!(files(), before, "the writer made a file");
    }
}
