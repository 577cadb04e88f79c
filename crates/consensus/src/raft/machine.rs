//! Raft's state machine: the application's, plus the membership and the last applied entry.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    LogId, Snapshot, SnapshotData, SnapshotMeta, Snapshots, StoredMembership, Types, weigh,
};
use crate::bundle::{Applied, Awaited, Bundle};
use crate::disk::SavedSnapshot;
use crate::error::Alarm;
use crate::fork::Lineage;
use crate::gate::Watermark;
use crate::{BoxError, Committed, Fatal, LogIndex, StateMachine};

/// Bounds one call to the application when there is a backlog.
const MAX_ENTRIES_PER_APPLY: usize = 64;

type Capture = BoxFuture<'static, Result<Bytes, BoxError>>;

/// The application with its response type hidden, so that nothing else need be generic.
#[async_trait]
trait Application: Send + Sync {
    async fn apply(&mut self, bundles: Vec<(LogIndex, Bundle)>) -> Result<(), BoxError>;
    fn can_capture(&self) -> bool;
    fn capture(&mut self) -> Capture;
    async fn install(&mut self, index: LogIndex, state: Bytes) -> Result<(), BoxError>;
}

struct Responding<M: StateMachine> {
    machine: M,
    awaited: Arc<Awaited<M::Response>>,
}

#[async_trait]
impl<M: StateMachine> Application for Responding<M> {
    async fn apply(&mut self, bundles: Vec<(LogIndex, Bundle)>) -> Result<(), BoxError> {
        let expectation = |(_, Bundle { id, commands }): &(LogIndex, Bundle)| {
            (self.awaited.take(*id).map(|waiting| (waiting, commands.clone())), commands.len())
        };
        let sizes: Vec<_> = bundles.iter().map(expectation).collect();
        let entries = bundles.into_iter().map(|(index, Bundle { id, commands })| Committed {
            index,
            origin: id.origin,
            commands,
        });
        let mut responses = self.machine.apply(entries.collect()).await?.into_iter();
        if responses.len() != sizes.iter().map(|(_, size)| size).sum::<usize>() {
            return Err("it did not return one response for each command".into());
        }
        for (waiting, size) in sizes {
            let responses = responses.by_ref().take(size).collect();
            if let Some((waiting, commands)) = waiting {
                _ = waiting.send(Applied { commands, responses });
            }
        }
        Ok(())
    }

    fn can_capture(&self) -> bool {
        self.machine.can_capture()
    }

    fn capture(&mut self) -> Capture {
        self.machine.capture()
    }

    async fn install(&mut self, index: LogIndex, state: Bytes) -> Result<(), BoxError> {
        self.machine.install(index, state).await
    }
}

pub(crate) struct Machine {
    application: Box<dyn Application>,
    /// Describes the present state, as it would a snapshot of it.
    meta: SnapshotMeta,
    lineage: Arc<Mutex<Lineage>>,
    applied: watch::Sender<LogIndex>,
    watermark: Watermark,
    snapshots: Snapshots,
    alarm: Alarm,
}

impl Machine {
    pub(crate) fn new<M: StateMachine>(
        machine: M,
        awaited: Arc<Awaited<M::Response>>,
        snapshots: Snapshots,
        alarm: Alarm,
    ) -> Self {
        let application = Box::new(Responding { machine, awaited });
        Self {
            application,
            meta: SnapshotMeta::default(),
            lineage: Arc::default(),
            applied: Default::default(),
            watermark: Watermark::default(),
            snapshots,
            alarm,
        }
    }

    pub(crate) fn with_watermark(self, watermark: Watermark) -> Self {
        Self { watermark, ..self }
    }

    pub(crate) fn applied(&self) -> watch::Receiver<LogIndex> {
        self.applied.subscribe()
    }

    /// That of the applied entries.
    pub(crate) fn lineage(&self) -> Arc<Mutex<Lineage>> {
        self.lineage.clone()
    }

    /// Takes up a snapshot that is already on the disk.
    pub(crate) async fn restore(&mut self, snapshot: SavedSnapshot) -> Result<(), Fatal> {
        self.snapshots.note_saved(&snapshot);
        self.meta = snapshot.meta;
        *self.lineage.lock() = snapshot.lineage;
        self.application.install(self.index(), snapshot.state).await?;
        self.applied.send_replace(self.index());
        Ok(())
    }

    fn index(&self) -> LogIndex {
        LogIndex(self.meta.last_log_id.map_or(0, |last| last.index))
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut runs = entries.ready_chunks(MAX_ENTRIES_PER_APPLY);
        while let Some(run) = runs.next().await {
            let (mut bundles, mut responders) = (Vec::new(), Vec::new());
            for item in run {
                let (entry, responder) = item?;
                responders.extend(responder);
                self.snapshots.note_applied(weigh(&entry));
                self.meta.last_log_id = Some(entry.log_id);
                self.lineage.lock().push(entry.log_id);
                match entry.payload {
                    EntryPayload::Blank => {}
                    EntryPayload::Normal(bundle) => bundles.push((self.index(), bundle)),
                    EntryPayload::Membership(members) => {
                        self.meta.last_membership =
                            StoredMembership::new(Some(entry.log_id), members);
                    }
                }
            }
            let noted = self.watermark.note_applied(self.meta.last_log_id);
            noted.map_err(|error| self.alarm.raise(error))?;
            if !bundles.is_empty() {
                self.application.apply(bundles).await.map_err(|error| self.alarm.raise(error))?;
            }
            self.applied.send_replace(self.index());
            responders.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    /// Raft insists only if entries were dropped with no snapshot, and such a disk is never opened.
    async fn try_create_snapshot_builder(&mut self, _insists: bool) -> Option<Builder> {
        if self.application.can_capture() { Some(self.get_snapshot_builder().await) } else { None }
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        Builder {
            capture: Mutex::new(Some(self.application.capture())),
            meta: self.meta.clone(),
            lineage: self.lineage.lock().clone(),
            snapshots: self.snapshots.clone(),
            alarm: self.alarm.clone(),
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let snapshot = data.read(meta).await?;
        self.snapshots.save(&snapshot).await?;
        self.restore(snapshot).await.map_err(|error| self.alarm.raise(error))
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = SnapshotData::OnDisk(self.snapshots.clone());
        Ok(self.snapshots.latest().map(|meta| Snapshot { meta, snapshot }))
    }
}

/// Finishes a capture and saves it, in a task of its own.
pub(crate) struct Builder {
    /// Behind a lock only because Raft wants a builder to be `Sync`.
    capture: Mutex<Option<Capture>>,
    meta: SnapshotMeta,
    lineage: Lineage,
    snapshots: Snapshots,
    alarm: Alarm,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let capture = self.capture.get_mut().take().expect("a builder is used once");
        let state = capture.await.map_err(|error| self.alarm.raise(error))?;
        let saved = SavedSnapshot { meta: self.meta.clone(), lineage: self.lineage.clone(), state };
        self.snapshots.save(&saved).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot: SnapshotData::InMemory(saved) })
    }
}
