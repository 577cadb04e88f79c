//! The log as Raft sees it: the newest entries in memory, and a thread that takes them to the files.
//!
//! Raft's task sends no heartbeat while it waits, so it never touches the disk. A change shows at once,
//! and reaches the files in order with the next sync, which is confirmed only when it is over.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::{io, iter, mem, slice};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::contents::Contents;
use super::log_files::LogFiles;
use super::{Change, Entries, Headroom, LogStore, Summary, Synced};
use crate::gate::Incarnations;
use crate::raft::weigh;

/// So many entries stay in memory after they are written, since they are soon read.
const RECENT_ENTRIES: usize = 32;
/// Raft waits for a disk that is so many bytes behind. At saturation that takes several seconds.
const MOST_UNWRITTEN_BYTES: u64 = 64 << 20;
/// At least what a record takes beside an entry's weight.
const RECORD_BYTES: u64 = 256;

pub(super) struct WriteAheadLog {
    /// Its entries are the newest, and include all that the files lack.
    recent: Contents,
    /// No entry has a lower index.
    first_index: u64,
    unsynced: Vec<Change>,
    shared: Arc<Shared>,
    writer: Option<(mpsc::Sender<Commit>, JoinHandle<()>)>,
}

struct Shared {
    /// The writer holds it while a new file is made, and not during a sync.
    files: Mutex<LogFiles>,
    unwritten: Mutex<Load>,
    progress: Condvar,
}

/// Changes, and who waits for them to be synced.
struct Commit {
    changes: Vec<Change>,
    load: Load,
    done: Synced,
}

#[derive(Clone, Copy, Default)]
struct Load {
    entries: usize,
    bytes: u64,
}

impl Load {
    fn of(changes: &[Change]) -> Load {
        let mut load = Load { entries: 0, bytes: RECORD_BYTES * (1 + changes.len() as u64) };
        for change in changes {
            if let Change::Append(entry) = change {
                load.entries += 1;
                load.bytes += weigh(entry) as u64;
            }
        }
        load
    }
}

impl WriteAheadLog {
    #[cfg(test)]
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        Self::with_headroom(directory, Arc::new(()))
    }

    pub(super) fn with_headroom(directory: &Path, headroom: Arc<dyn Headroom>) -> io::Result<Self> {
        let files = LogFiles::open(directory)?;
        let (recent, first_index) = (files.contents()?, files.first_index()?.unwrap_or(u64::MAX));
        let (files, (unwritten, progress)) = (Mutex::new(files), Default::default());
        let shared = Arc::new(Shared { files, unwritten, progress });
        let ((commits, queue), theirs) = (mpsc::channel(), shared.clone());
        let write = move || theirs.write_all(&queue, &*headroom);
        let writer =
            Some((commits, thread::Builder::new().name("log-writer".into()).spawn(write)?));
        Ok(Self { recent, first_index, unsynced: Vec::new(), shared, writer })
    }

    /// Those of `indexes` that only the files have.
    fn in_files(&self, indexes: &Range<u64>) -> Range<u64> {
        let Contents { summary: Summary { purged, last, .. }, entries, .. } = &self.recent;
        let start = purged.map_or(0, |purged| purged.index + 1).max(self.first_index);
        let end = entries.keys().next().copied().or(last.map(|last| last.index + 1)).unwrap_or(0);
        indexes.start.max(start)..indexes.end.min(end)
    }

    fn read_with<'a>(
        &'a self,
        indexes: Range<u64>,
        lock: impl FnOnce(&'a Mutex<LogFiles>) -> Option<MutexGuard<'a, LogFiles>>,
    ) -> Option<Entries<'a>> {
        let old = self.in_files(&indexes);
        let recent = self.recent.entries.range(indexes).map(|(_, entry)| Ok(entry.clone()));
        if old.is_empty() {
            return Some(Box::new(recent));
        }
        let files = lock(&self.shared.files)?;
        Some(Box::new(old.filter_map(move |index| files.read(index)).chain(recent)))
    }
}

impl LogStore for WriteAheadLog {
    fn summary(&self) -> Summary {
        self.recent.summary
    }

    fn incarnations(&self) -> Incarnations {
        self.recent.incarnations.clone()
    }

    fn read(&self, indexes: Range<u64>) -> Entries<'_> {
        self.read_with(indexes, |files| Some(files.lock())).expect("it waits for the lock")
    }

    fn try_read(&self, indexes: Range<u64>) -> Option<Entries<'_>> {
        self.read_with(indexes, Mutex::try_lock)
    }

    fn write(&mut self, change: Change) -> io::Result<()> {
        if let Change::Append(entry) = &change {
            self.first_index = self.first_index.min(entry.log_id.index);
        }
        self.recent.apply(change.clone());
        self.unsynced.push(change);
        Ok(())
    }

    fn sync(&mut self, done: Synced) -> io::Result<()> {
        let changes = mem::take(&mut self.unsynced);
        let load = Load::of(&changes);
        let mut unwritten = self.shared.unwritten.lock();
        self.shared.progress.wait_while(&mut unwritten, |it| it.bytes > MOST_UNWRITTEN_BYTES);
        unwritten.entries += load.entries;
        unwritten.bytes += load.bytes;
        while self.recent.entries.len() > unwritten.entries + RECENT_ENTRIES {
            self.recent.entries.pop_first();
        }
        drop(unwritten);
        let (commits, _) = self.writer.as_ref().expect("it is taken only when dropped");
        commits.send(Commit { changes, load, done }).map_err(|_| writer_has_stopped())
    }
}

/// Waits for the syncs that have begun, so that the directory can be opened again.
impl Drop for WriteAheadLog {
    fn drop(&mut self) {
        if let Some((commits, writer)) = self.writer.take() {
            drop(commits);
            _ = writer.join();
        }
    }
}

impl Shared {
    /// Whatever comes during one sync shares the next. Nothing is written after a failure, since
    /// that would leave a hole in the log.
    fn write_all(&self, queue: &mpsc::Receiver<Commit>, headroom: &dyn Headroom) {
        let mut outcome = Ok(());
        while let Ok(first) = queue.recv() {
            let mut group = Vec::from_iter(iter::once(first).chain(queue.try_iter()));
            outcome = outcome.and_then(|()| self.write(&mut group, headroom));
            for Commit { load, done, .. } in group {
                let mut unwritten = self.unwritten.lock();
                unwritten.entries -= if outcome.is_ok() { load.entries } else { 0 };
                unwritten.bytes -= load.bytes;
                drop(unwritten);
                self.progress.notify_all();
                done(
                    outcome
                        .as_ref()
                        .copied()
                        .map_err(|it| io::Error::new(it.kind(), it.to_string())),
                );
            }
        }
    }

    fn write(&self, group: &mut [Commit], headroom: &dyn Headroom) -> io::Result<()> {
        let room = headroom.make(group.iter().map(|commit| commit.load.bytes).sum());
        let (mut files, (done, synced)) = (self.files.lock(), mpsc::channel());
        let mut changes = group.iter_mut().flat_map(|commit| mem::take(&mut commit.changes));
        changes.try_for_each(|change| {
            files.prepare(Load::of(slice::from_ref(&change)).bytes, room.is_some(), headroom)?;
            files.write(change)
        })?;
        files.sync(Box::new(move |outcome| _ = done.send(outcome)))?;
        drop(files);
        synced.recv().map_err(|_| writer_has_stopped())?
    }
}

fn writer_has_stopped() -> io::Error {
    io::Error::other("the log's writer has stopped")
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::fs;
    use std::path::PathBuf;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use openraft::EntryPayload;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;
    use rustix::fs::{FallocateFlags, fallocate};

    use super::super::log_files;
    use super::*;
    use crate::NodeId;
    use crate::raft::{Entry, LeaderId, LogId, Vote};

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
        let syncs = log.shared.files.lock().syncs();
        assert!(syncs < 250, "{syncs} syncs");
    }

    #[test]
    fn no_write_waits_for_the_directory() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        let files = || fs::read_dir(folder.path()).unwrap().count();
        // With the syncing thread held up, only the writer can touch the disk.
        let (_release, held) = mpsc::channel::<()>();
        log.sync(Box::new(move |_| _ = held.recv())).unwrap();
        let before = files();
        for term in 1..=log_files::FILE_RECORDS as u64 {
            log.write(Change::Vote(Vote::new(term, crate::NodeId(1)))).unwrap();
        }
        assert_eq!(files(), before, "the writer made a file");
    }

    fn id(term: u64, index: u64) -> LogId {
        LogId::new(LeaderId { term, node_id: NodeId(1) }, index)
    }

    fn append(log: &mut WriteAheadLog, term: u64, indexes: Range<u64>) {
        let blank = |index| Entry { log_id: id(term, index), payload: EntryPayload::Blank };
        indexes.for_each(|index| log.write(Change::Append(blank(index))).unwrap());
    }

    fn sync(log: &mut WriteAheadLog) -> mpsc::Receiver<io::Result<()>> {
        let (done, synced) = mpsc::channel();
        log.sync(Box::new(move |outcome| _ = done.send(outcome))).unwrap();
        synced
    }

    fn ids(entries: Entries) -> Vec<LogId> {
        entries.map(|entry| entry.unwrap().log_id).collect()
    }

    #[test]
    fn while_a_file_is_made_the_log_takes_and_gives_new_entries_and_confirms_none() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        append(&mut log, 1, 0..100);
        (0..2).for_each(|_| sync(&mut log).recv().unwrap().unwrap());

        let shared = log.shared.clone();
        let slow_directory = shared.files.lock();
        append(&mut log, 1, 100..200);
        log.write(Change::TruncateAfter(Some(id(1, 149)))).unwrap();
        append(&mut log, 2, 150..300);
        log.write(Change::Purge(id(1, 9))).unwrap();
        let synced = sync(&mut log);
        let all = Vec::from_iter((10..300).map(|index| id(1 + index / 150, index)));
        assert_eq!(ids(log.try_read(90..u64::MAX).unwrap()), all[80..]);
        assert!(log.try_read(10..20).is_none() && synced.try_recv().is_err());

        drop(slow_directory);
        synced.recv().unwrap().unwrap();
        assert_eq!(ids(log.read(0..u64::MAX)), all);
        let summary = log.summary();
        drop((log, shared));
        let log = WriteAheadLog::open(folder.path()).unwrap();
        assert!(log.summary() == summary && ids(log.read(0..u64::MAX)) == all);
    }

    /// The writer lags for some steps of each round, and the rounds fill several files.
    #[test]
    fn whatever_the_changes_and_the_lag_it_reads_like_a_log_in_memory() {
        reads_like_a_log_in_memory(tempfile::tempdir().unwrap().path(), Arc::new(()), |_| {});
    }

    /// Lends files that have room for about 700 blank entries.
    #[derive(Default)]
    struct Spares {
        is_full: AtomicBool,
        lent: Mutex<BTreeSet<PathBuf>>,
    }

    const SPARE_BYTES: u64 = 88 << 10;

    impl Headroom for Spares {
        fn make(&self, _: u64) -> Option<Box<dyn Send + '_>> {
            if self.is_full.load(Relaxed) { None } else { Some(Box::new(())) }
        }

        fn lend(&self, path: &Path) -> io::Result<bool> {
            fallocate(fs::File::create_new(path)?, FallocateFlags::KEEP_SIZE, 0, SPARE_BYTES)?;
            Ok(self.lent.lock().insert(path.into()))
        }
    }

    #[test]
    fn on_a_full_disk_it_writes_only_into_spares_and_loses_nothing() {
        let (folder, spares) = (tempfile::tempdir().unwrap(), Arc::new(Spares::default()));
        let mut before = BTreeMap::new();
        reads_like_a_log_in_memory(folder.path(), spares.clone(), |round| {
            let files = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
            // One may just have been purged.
            let files = files.filter_map(|path| Some((fs::metadata(&path).ok()?.len(), path)));
            let now = BTreeMap::from_iter(files.map(|(length, path)| (path, length)));
            if spares.is_full.swap(round % 13 > 3, Relaxed) {
                for (path, length) in now.iter().filter(|it| before.get(it.0) != Some(it.1)) {
                    let is_own = spares.lent.lock().contains(path) && *length <= SPARE_BYTES;
                    assert!(is_own, "it has written into free space");
                }
            }
            before = now;
        });
        assert!(spares.lent.lock().len() > 4);
    }

    // Known issue: a spare that has been purged is deleted, and another program takes its space.
    #[test]
    #[should_panic(expected = "it uses up the ballast")]
    fn on_a_full_disk_a_log_that_stays_short_needs_only_a_few_spares() {
        let (folder, spares) = (tempfile::tempdir().unwrap(), Arc::new(Spares::default()));
        spares.is_full.store(true, Relaxed);
        let mut log = WriteAheadLog::with_headroom(folder.path(), spares.clone()).unwrap();
        for start in (0..8_000).step_by(200) {
            append(&mut log, 1, start..start + 200);
            log.write(Change::Purge(id(1, start))).unwrap();
            sync(&mut log).recv().unwrap().unwrap();
        }
        assert!(spares.lent.lock().len() <= 4, "it uses up the ballast");
    }

    fn reads_like_a_log_in_memory(
        folder: &Path,
        headroom: Arc<dyn Headroom>,
        mut before_round: impl FnMut(u32),
    ) {
        let open = || WriteAheadLog::with_headroom(folder, headroom.clone()).unwrap();
        let mut log = open();
        let (mut model, mut dice, mut term) =
            (Contents::default(), ChaCha8Rng::seed_from_u64(1), 1);
        let check = |log: &WriteAheadLog, model: &Contents| {
            let expected = Vec::from_iter(model.entries.values().map(|entry| entry.log_id));
            assert!(log.summary() == model.summary && ids(log.read(0..u64::MAX)) == expected);
        };
        for round in 0..40 {
            before_round(round);
            let (release, held) = mpsc::channel::<()>();
            log.sync(Box::new(move |_| _ = held.recv())).unwrap();
            let mut release = Some(release);
            for _ in 0..12 {
                let next = model.summary.last.map_or(0, |last| last.index + 1);
                let some_entry = model.entries.values().choose(&mut dice).map(|it| it.log_id);
                let blank = |index| Entry { log_id: id(term, index), payload: EntryPayload::Blank };
                let changes = match (dice.random_range(0..16), some_entry) {
                    (0..3, Some(last)) => {
                        term += 1;
                        vec![Change::TruncateAfter(Some(last))]
                    }
                    (3, Some(through)) => vec![Change::Purge(through)],
                    // A snapshot from the leader.
                    (4, _) => vec![Change::Purge(id(term, next + 5))],
                    (n, _) => (next..next + 4 * n).map(blank).map(Change::Append).collect(),
                };
                for change in changes {
                    model.apply(change.clone());
                    log.write(change).unwrap();
                }
                sync(&mut log);
                check(&log, &model);
                release.take_if(|_| dice.random_ratio(1, 6));
            }
            drop(release);
            sync(&mut log).recv().unwrap().unwrap();
            if round % 3 == 0 {
                drop(log);
                log = open();
            }
            check(&log, &model);
        }
    }

    #[test]
    fn nothing_is_confirmed_after_a_write_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = WriteAheadLog::open(folder.path()).unwrap();
        append(&mut log, 2, 0..2);
        append(&mut log, 1, 2..3);
        (0..2).for_each(|_| assert!(sync(&mut log).recv().unwrap().is_err()));
    }
}
