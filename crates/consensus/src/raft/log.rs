//! Raft's log and vote, and the members' incarnations, on whichever [`LogStore`] the disk provides.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use super::election::Truce;
use super::{Entry, LeaderId, LogId, Types, Vote, weigh};
use crate::disk::{Change, Entries, LogStore, Summary};
use crate::error::Alarm;
use crate::gate::{Incarnation, Incarnations, Watermark};
use crate::{LogIndex, Lookout, NodeId};

/// An append is closed by the entry that takes it to this weight.
const FULL_APPEND_WEIGHT: usize = 1 << 20;
const _: () = assert!(FULL_APPEND_WEIGHT + super::MAX_ENTRY_WEIGHT < crate::MAX_MESSAGE_BYTES);
/// The files are mostly busy for less than this.
const BUSY_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(crate) struct Log {
    /// Emptied by `close`, since Raft's tasks may hold clones for a while after it stops.
    store: Arc<Mutex<Option<Box<dyn LogStore>>>>,
    written: watch::Sender<Option<LogId>>,
    synced: watch::Sender<Option<LogId>>,
    /// The last entry that a start after a power cut would know to be committed.
    synced_commit_point: watch::Sender<Option<LogId>>,
    synced_vote: Arc<Mutex<Option<LeaderId>>>,
    /// A copy of the store's, which is read for every message.
    incarnations: Arc<Mutex<Incarnations>>,
    watermark: Watermark,
    alarm: Alarm,
    lookouts: Arc<[Arc<dyn Lookout>]>,
    /// Held whenever Raft waits for a sync, since it does nothing else meanwhile.
    truce: Truce,
}

impl Log {
    pub(crate) async fn open(store: Box<dyn LogStore>, alarm: Alarm) -> Result<Self, crate::Fatal> {
        let incarnations = Arc::new(Mutex::new(store.incarnations()));
        let store = Arc::new(Mutex::new(Some(store)));
        let log = Self {
            store,
            incarnations,
            written: Default::default(),
            synced: Default::default(),
            synced_commit_point: Default::default(),
            synced_vote: Default::default(),
            watermark: Watermark::default(),
            alarm,
            lookouts: Arc::default(),
            truce: Truce::default(),
        };
        // What a killed process wrote may have reached no further than the page cache.
        match log.write_and_sync([]).await {
            Ok(()) => Ok(log),
            Err(_) => Err(log.alarm.raised().await),
        }
    }

    pub(crate) fn watched_by(self, lookouts: Vec<Arc<dyn Lookout>>) -> Self {
        Self { lookouts: lookouts.into(), ..self }
    }

    pub(crate) fn with_watermark(self, watermark: Watermark) -> Self {
        Self { watermark, ..self }
    }

    pub(crate) fn with_truce(self, truce: Truce) -> Self {
        Self { truce, ..self }
    }

    pub(crate) fn watermark(&self) -> &Watermark {
        &self.watermark
    }

    pub(crate) fn close(&self) {
        self.store.lock().take();
    }

    pub(crate) fn summary(&self) -> io::Result<Summary> {
        self.with_store(|store| Ok(store.summary()))
    }

    pub(crate) fn incarnations(&self) -> Incarnations {
        self.incarnations.lock().clone()
    }

    pub(crate) fn incarnation_of(&self, id: NodeId) -> Incarnation {
        self.incarnations.lock().of(id)
    }

    /// Takes in another node's incarnations. They are durable after the next sync.
    pub(crate) fn merge(&self, other: &Incarnations) -> io::Result<()> {
        self.with_store(|store| {
            let mut own = self.incarnations.lock();
            if own.merge(other) { store.write(Change::Incarnations(own.clone())) } else { Ok(()) }
        })
    }

    pub(crate) async fn sync_incarnations(&self) -> io::Result<()> {
        let is_synced = self.summary()?.attested == self.watermark.attested();
        if is_synced { Ok(()) } else { self.write_and_sync([]).await }
    }

    /// Returns once `vote`, which has been written, or a later one is on disk.
    pub(crate) async fn sync_vote(&self, vote: Option<LeaderId>) -> io::Result<()> {
        let is_synced = *self.synced_vote.lock() >= vote;
        if is_synced { Ok(()) } else { self.write_and_sync([]).await }
    }

    /// Returns once a start after a power cut would know that the applied entries up to `index` are
    /// committed. Another sync may have seen to that, or be about to.
    pub(crate) async fn sync_commit_point(&self, index: u64) -> io::Result<()> {
        let Some(applied) = self.watermark.applied() else { return Ok(()) };
        let reaches =
            |it: &Option<LogId>| it.is_some_and(|it| it.index >= index.min(applied.index));
        self.written_through(Some(applied)).await;
        if !reaches(&self.summary()?.committed) {
            return self.write_and_sync([]).await;
        }
        _ = self.synced_commit_point.subscribe().wait_for(reaches).await;
        Ok(())
    }

    fn unsaved_commit_point(&self, Summary { committed, last, .. }: Summary) -> Option<LogId> {
        self.watermark.applied().filter(|it| committed < Some(*it) && Some(*it) <= last)
    }

    pub(crate) async fn written_through(&self, entry: Option<LogId>) {
        _ = self.written.subscribe().wait_for(|last| *last >= entry).await;
    }

    pub(crate) fn has_synced(&self, entry: Option<LogId>) -> bool {
        *self.synced.borrow() >= entry
    }

    pub(crate) async fn synced_through(&self, entry: Option<LogId>) {
        _ = self.synced.subscribe().wait_for(|last| *last >= entry).await;
    }

    /// The entries from `start`, until `end` or until they weigh `limit`.
    pub(crate) fn read(&self, start: u64, end: u64, limit: usize) -> io::Result<Vec<Entry>> {
        self.with_store(|store| gather(store.read(start..end.max(start)), limit))
    }

    /// The same, but while the files are busy it holds up neither its thread nor Raft's writes.
    pub(crate) async fn read_when_free(
        &self,
        start: u64,
        end: u64,
        limit: usize,
    ) -> io::Result<Vec<Entry>> {
        loop {
            let read = self.with_store(|store| {
                store.try_read(start..end.max(start)).map(|it| gather(it, limit)).transpose()
            });
            match read? {
                Some(entries) => return Ok(entries),
                None => sleep(BUSY_PAUSE).await,
            }
        }
    }

    pub(crate) async fn write_and_sync(
        &self,
        changes: impl IntoIterator<Item = Change>,
    ) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        self.write(changes, move |outcome| _ = done.send(outcome))?;
        synced
            .await
            .map_err(|_| self.alarm.raise(io::Error::other("the log's writer has stopped")))?
    }

    fn write(
        &self,
        changes: impl IntoIterator<Item = Change>,
        when_synced: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let (synced, alarm) = (self.synced.clone(), self.alarm.clone());
        let (watermark, commit_point) = (self.watermark.clone(), self.synced_commit_point.clone());
        let synced_vote = self.synced_vote.clone();
        self.with_store(|store| {
            // First, so that no power cut leaves a membership without the commit of its agreement.
            if let Some(committed) = self.unsaved_commit_point(store.summary()) {
                store.write(Change::Commit(committed))?;
            }
            changes.into_iter().try_for_each(|change| store.write(change))?;
            let summary @ Summary { vote, last, committed, .. } = store.summary();
            self.written.send_replace(last);
            store.sync(Box::new(move |outcome| {
                when_synced(match outcome.and_then(|()| watermark.note_synced(summary)) {
                    Ok(()) => {
                        *synced_vote.lock() = vote.map(|vote| vote.leader_id);
                        synced.send_replace(last);
                        commit_point.send_replace(committed);
                        Ok(())
                    }
                    Err(error) => Err(alarm.raise(error)),
                });
            }))
        })
    }

    fn with_store<T>(&self, act: impl FnOnce(&mut dyn LogStore) -> io::Result<T>) -> io::Result<T> {
        let mut store = self.store.lock();
        let store = store.as_mut().ok_or_else(|| io::Error::other("the log is closed"))?;
        act(store.as_mut()).map_err(|error| self.alarm.raise(error))
    }
}

fn gather(all: Entries, limit: usize) -> io::Result<Vec<Entry>> {
    let (mut entries, mut weight) = (Vec::new(), 0);
    for entry in all {
        let entry = entry?;
        weight += weigh(&entry);
        entries.push(entry);
        if weight >= limit {
            break;
        }
    }
    Ok(entries)
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_when_free(start, end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_when_free(start, end, FULL_APPEND_WEIGHT).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.summary()?.vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let summary = self.summary()?;
        Ok(LogState { last_purged_log_id: summary.purged, last_log_id: summary.last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// That the candidate of a synced vote has won is no promise, and may reach the disk later. To wait
    /// for it would silence each new leader for one sync, and then its followers for another.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        if *self.synced_vote.lock() == Some(vote.leader_id) {
            return self.write([Change::Vote(*vote)], drop);
        }
        self.truce.note_vote(vote.leader_id.term);
        let _hold = self.truce.hold();
        self.write_and_sync([Change::Vote(*vote)]).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = entries.into_iter().inspect(|entry| {
            if let EntryPayload::Normal(bundle) = &entry.payload {
                let index = LogIndex(entry.log_id.index);
                self.lookouts.iter().for_each(|it| it.sight(index, &bundle.commands));
            }
        });
        self.write(entries.map(Change::Append), |outcome| flushed.io_completed(outcome))
    }

    /// Synced, because a snapshot that contradicts the dropped entries may be saved next.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let _hold = self.truce.hold();
        // A sync that is still under way would raise the watermark again.
        self.write_and_sync([]).await?;
        self.watermark.lower_to(last).map_err(|error| self.alarm.raise(error))?;
        self.write_and_sync([Change::TruncateAfter(last)]).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write([Change::Purge(through)], drop)
    }
}
