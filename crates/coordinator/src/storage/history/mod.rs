//! What the market has settled and forgotten, kept for good.
//!
//! History is a series of *chapters*, one for each log entry, and so the same on every replica.
//! A chapter is stored once, in numbered *pages*. Small pointer rows lead to a page from each topic
//! that it mentions.
//!
//! The apply path only queues chapters. A read first waits for the queue, so whatever has been
//! applied can be read. Chapters need no sync until a snapshot is about to replace the log, because
//! until then a replay writes them again.
//!
//! A node that installs a snapshot never sees the chapters before it. Its [`Coverage`] records the
//! gap, in the same writes as the rows. A [`Search`] that a gap could affect asks the peers about
//! that gap, and fails unless two agree, while repair copies the pages across and checks them by
//! their [`chain`]. Every read is [`checked`] by that chain too.

mod backfill;
mod chain;
mod chapter;
mod checked;
mod cold;
mod copies;
mod coverage;
mod doubts;
#[cfg(test)]
mod golden;
mod heads;
mod inspection;
mod keys;
mod lineage;
mod link;
mod page;
mod queries;
mod recall;
mod recent;
mod record;
mod search;
mod stocktaking;
mod stored;
mod unindexed;
mod writer;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, mpsc, oneshot};

use self::doubts::Doubts;
use self::heads::KnownHeads;
pub(crate) use self::heads::entry_of_page;
pub(super) use self::inspection::{Shortfall, kept};
pub(crate) use self::recall::missing_from_history;
pub(crate) use self::unindexed::UnindexedSlashes;
use self::writer::{Eviction, Step, Writer};
pub(super) use self::{
    chain::Excerpt, cold::Cold, coverage::Coverage, keys::Key, keys::Search, page::first_page,
    record::blobs_of,
};
pub use self::{chapter::Chapter, link::Link, queries::SlashRecord};
use super::Stopped;
use super::lookup::{Lookup, Unknown};
use crate::machine::disk::{Change, Table, is_damage};

/// The apply path waits for the writer once it may be this many chapters ahead.
const UNCONFIRMED_CHAPTERS: usize = 1024;

/// This node's own history.
pub(super) struct History {
    table: Arc<dyn Table>,
    /// Bounded by [`History::room`], since every other sender waits for its step.
    steps: mpsc::UnboundedSender<Step>,
    unconfirmed: AtomicUsize,
    /// As of the last entry that the market has applied. After a restart the table is further on.
    head: Mutex<Link>,
    known_heads: Mutex<KnownHeads>,
    /// Starting afresh takes this exclusively, so that no view outlives the rows it speaks for.
    replacement: RwLock<()>,
    is_damaged: Arc<AtomicBool>,
    doubts: Arc<Mutex<Doubts>>,
    /// How many evictions have been queued. One waits for no view, since a client's stalled stream may
    /// hold that for long. A view that an eviction [has overtaken](View::is_overtaken) allows for it.
    evictions: Mutex<u64>,
    /// An eviction takes this exclusively. See [`History::view_without_evictions`].
    evicting: RwLock<()>,
    /// About how much the pages and artifacts of this run take.
    pub(super) written_bytes: AtomicU64,
}

/// The table, once everything queued so far is in it.
pub(super) struct View<'a> {
    history: &'a History,
    pub(super) coverage: Coverage,
    /// Whether a row that was read through this view has failed its check.
    has_met_damage: AtomicBool,
    /// How many evictions the coverage is sure to show.
    evictions: u64,
    _steady: RwLockReadGuard<'a, ()>,
    _no_evictions: Option<RwLockReadGuard<'a, ()>>,
}

impl History {
    /// Nothing is written or read unless the writer runs.
    pub(super) fn new(table: Arc<dyn Table>) -> (Self, Writer) {
        let (steps, queue) = mpsc::unbounded_channel();
        let (unconfirmed, head, replacement, is_damaged) = Default::default();
        let (evictions, evicting, written_bytes, doubts) = Default::default();
        let writer =
            Writer::new(table.clone(), queue, Arc::clone(&is_damaged), Arc::clone(&doubts));
        (
            Self {
                table,
                steps,
                unconfirmed,
                head,
                known_heads: Mutex::default(),
                replacement,
                is_damaged,
                doubts,
                evictions,
                evicting,
                written_bytes,
            },
            writer,
        )
    }

    pub(super) fn append(&self, index: u64, chapter: Chapter) {
        self.unconfirmed.fetch_add(1, Relaxed);
        let mut head = self.head.lock();
        let pages = head.extend(index, chapter);
        self.written_bytes.fetch_add(pages.iter().map(|page| page.bytes()).sum(), Relaxed);
        self.known_heads.lock().add(*head);
        self.queue(Step::Append(index, pages, *head));
    }

    pub(super) fn head(&self) -> Link {
        *self.head.lock()
    }

    pub(super) fn skip(&self, end: u64, head: Link) {
        *self.head.lock() = head;
        self.known_heads.lock().add(head);
        self.queue(Step::Skip(first_page(end), head));
    }

    /// The same, for a `head` that may not follow from the one so far.
    pub(super) fn take_up(&self, end: u64, head: Link) {
        *self.head.lock() = head;
        self.known_heads.lock().restart_at(head);
        self.queue(Step::TakeUp(first_page(end), head));
    }

    pub(super) async fn room(&self) -> Result<(), Stopped> {
        if self.unconfirmed.load(Relaxed) >= UNCONFIRMED_CHAPTERS {
            self.unconfirmed.store(0, Relaxed);
            self.coverage().await?;
        }
        Ok(())
    }

    /// Makes all that is queued survive a power cut, and says whether the disk had room for that.
    pub(super) async fn sync(&self) -> Result<bool, Stopped> {
        let (syncer, is_synced) = oneshot::channel();
        self.queue(Step::Sync(syncer));
        is_synced.await.map_err(|_| Stopped)
    }

    pub(super) async fn fill(&self, excerpt: Excerpt) -> Result<(), Stopped> {
        self.perform(Step::Fill(excerpt.range, excerpt.pages)).await
    }

    async fn evict(&self, eviction: Eviction) -> Result<(), Stopped> {
        let _turn = self.evicting.write().await;
        {
            // Under the lock, so that a view which sees the new count also waits for the step.
            let mut evictions = self.evictions.lock();
            *evictions += 1;
            self.queue(Step::Evict(eviction));
        }
        self.coverage().await.map(drop)
    }

    /// Gives up every row, which makes all of history a gap.
    pub(super) async fn start_afresh(&self) -> Result<(), Stopped> {
        let _alone = self.replacement.write().await;
        self.perform(Step::StartAfresh).await
    }

    /// See [`lineage`].
    pub(super) async fn disown(&self) -> Result<(), Stopped> {
        self.perform(Step::Disown).await
    }

    /// Notes that the table lacks a record which its coverage claims.
    fn note_hole(&self, search: Search) {
        note_damage(
            &self.is_damaged,
            &io::Error::other(format!("a number is skipped in {search:?}")),
        );
    }

    /// Whether part of the table has failed its checksum, or is missing.
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    pub(super) async fn coverage(&self) -> Result<Coverage, Stopped> {
        let (reader, report) = oneshot::channel();
        self.queue(Step::Report(reader));
        report.await.map_err(|_| Stopped)
    }

    pub(super) async fn view(&self) -> Result<View<'_>, Stopped> {
        let _steady = self.replacement.read().await;
        let evictions = *self.evictions.lock();
        let (coverage, has_met_damage) = (self.coverage().await?, AtomicBool::new(false));
        Ok(View {
            history: self,
            coverage,
            has_met_damage,
            evictions,
            _steady,
            _no_evictions: None,
        })
    }

    /// A view for writing rows on the strength of others, which an eviction in between would delete.
    /// Only this node's own chores may take one, and they must not wait for a peer or the store with it.
    pub(super) async fn view_without_evictions(&self) -> Result<View<'_>, Stopped> {
        let _no_evictions = Some(self.evicting.read().await);
        Ok(View { _no_evictions, ..self.view().await? })
    }

    async fn perform(&self, step: Step) -> Result<(), Stopped> {
        self.queue(step);
        self.coverage().await.map(drop)
    }

    fn queue(&self, step: Step) {
        // A writer that has failed says so itself, and every later report fails.
        let _ = self.steps.send(step);
    }
}

impl View<'_> {
    /// What `read` found in the table.
    pub(super) async fn read<'a, T, F>(
        &'a self,
        read: impl FnOnce(&'a dyn Table) -> F,
    ) -> Result<T, Unknown>
    where
        F: Future<Output = io::Result<T>>,
    {
        let note_failure = |error: &io::Error| {
            if is_damage(error) {
                note_damage(&self.history.is_damaged, error);
            } else {
                tracing::warn!(%error, "could not read the history");
            }
        };
        read(&*self.history.table).await.inspect_err(note_failure).or(Err(Unknown))
    }

    pub(super) async fn get(&self, key: Key) -> Lookup<Bytes> {
        self.read(|table| table.get(key.encode())).await
    }

    /// Whether rows that its coverage claims may have moved to the history store since.
    fn is_overtaken(&self) -> bool {
        *self.history.evictions.lock() != self.evictions
    }

    /// Changes rows that are no part of a page.
    pub(super) async fn change(&self, changes: Vec<Change>) -> Result<(), Stopped> {
        self.history.perform(Step::Change(changes)).await
    }
}

fn note_damage(is_damaged: &AtomicBool, error: &io::Error) {
    if !is_damaged.swap(true, Relaxed) {
        tracing::error!(%error, "the history on disk is damaged, and will be fetched again");
    }
}
