//! The watermark: how a process that restarts knows that its disk is the one that it left.
//!
//! It is a copy of the latest synced vote and log position, in the machine's memory. That outlives
//! the process, and is not restored with the disk. It is updated after each sync and before the
//! acknowledgement, so a disk that reaches it has forgotten no promise, and the node is then an
//! ordinary Raft node after a crash (Ongaro's dissertation, section 3.8).
//!
//! That holds only for a node that had forgotten nothing to begin with. So a start that does not
//! find its disk at the watermark erases it, and writes none until the gate is open.
//!
//! It speaks only for this machine. So it holds the node's [incarnation](super::incarnation), by
//! which the others can tell that the key has run elsewhere since. If it is restored together with the
//! disk, their [observations](super::observations) show that.
//!
//! It also holds the last entry that was applied. Raft does not save its commit point, so without
//! that a restarted node would let a leader overwrite entries which clients have seen: see `fork`.
//! The log takes a copy of that with each sync, for when the machine reboots.
//!
//! And it holds a [`Footnote`], by which the log's owner can check what it keeps beside the log, and
//! whether an outside record has borne out the state since the last start that had no watermark.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::mark::{Footnote, Mark, Saved};
use super::moment::Moment;
use super::{Floor, Incarnation, Report};
use crate::NodeId;
use crate::disk::{Summary, WatermarkStore};
use crate::member::Boot;
use crate::raft::{LeaderId, LogId};

/// The mark of a restored machine, by which the next process knows that its disk is old.
const BEYOND_EVERY_DISK: Floor =
    Floor { vote: Some(LeaderId { term: u64::MAX, node_id: NodeId(u64::MAX) }), log: None };

/// What the watermark said of the disk when the node started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// The disk reaches the watermark.
    Current,
    /// The disk is behind the watermark, or its key has run elsewhere since.
    Old,
    /// There was no watermark, as after a reboot.
    Unknown,
}

impl Freshness {
    pub(super) fn of(disk: Floor, watermark: Option<Floor>) -> Self {
        match watermark {
            Some(mark) if disk.vote >= mark.vote && disk.log >= mark.log => Self::Current,
            Some(_) => Self::Old,
            None => Self::Unknown,
        }
    }
}

/// The default keeps none.
#[derive(Clone, Default)]
pub(crate) struct Watermark(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    store: Option<Box<dyn WatermarkStore>>,
    /// False while the node may have forgotten something.
    is_active: bool,
    /// A peer has seen a later moment of this incarnation than the present one.
    is_restored: bool,
    /// A peer has seen promises that the disk lacked.
    is_proven_old: bool,
    vote: Option<LeaderId>,
    log: Option<LogId>,
    /// A snapshot from the leader is saved, and acknowledged, before the log accounts for it.
    snapshot: Option<LogId>,
    /// Where the log ended when this process started.
    found: Option<LogId>,
    applied: Option<LogId>,
    incarnation: Incarnation,
    attested: u64,
    /// This run's, and that with which the last one ended.
    footnote: Option<Footnote>,
    last_footnote: Option<Footnote>,
    is_cross_checked: bool,
}

impl Watermark {
    /// Judges the `disk` as it was found, which must have been synced since it was opened.
    pub(crate) async fn open(
        mut store: Option<Box<dyn WatermarkStore>>,
        disk: &Report,
        committed: Option<LogId>,
    ) -> io::Result<(Self, Freshness)> {
        let Report { vote, last: log, boot, .. } = *disk;
        let saved = store.as_mut().and_then(|it| it.load());
        let (mark, attested) = (saved.map(|it| it.mark), disk.incarnations.total());
        let freshness = match mark {
            Some(mark) if attested < mark.attested => Freshness::Old,
            _ => Freshness::of(Floor { vote, log }, mark.map(|mark| mark.synced)),
        };
        let is_active = freshness == Freshness::Current;
        if let Some(store) = store.as_mut().filter(|_| !is_active) {
            store.erase(boot).await?;
        }
        let mark = mark.filter(|_| is_active);
        // A truncation is synced before the next entry is applied, so a log that ends sooner is a
        // prefix of the applied entries.
        let applied = mark.and_then(|mark| mark.applied).max(committed).min(log);
        let incarnation = mark.map_or(0, |mark| mark.incarnation);
        let (footnote, last_footnote) = (None, mark.and_then(|mark| mark.footnote));
        let mut state = State {
            store,
            is_active,
            is_restored: false,
            is_proven_old: false,
            vote,
            log,
            snapshot: None,
            found: log,
            applied,
            incarnation,
            attested,
            footnote,
            last_footnote,
            is_cross_checked: is_active && saved.is_some_and(|it| it.is_cross_checked),
        };
        state.save()?;
        Ok((Self(Arc::new(Mutex::new(state))), freshness))
    }

    /// Call it when the disk turns out to be old after all, and before Raft starts.
    pub(super) async fn give_up(&self, boot: Boot) -> io::Result<()> {
        self.update(|state| {
            (state.is_active, state.incarnation, state.last_footnote) = (false, 0, None);
            (state.is_restored, state.is_cross_checked) = (false, false);
        })?;
        let Some(mut store) = self.0.lock().store.take() else { return Ok(()) };
        store.erase(boot).await?;
        self.update(|state| state.store = Some(store))
    }

    /// Call it when the node has caught up, and before it opens the gate.
    pub(super) fn activate(&self) -> io::Result<()> {
        self.update(|state| state.is_active = true)
    }

    /// Call it after a sync of the log, and before anybody hears of that sync.
    pub(crate) fn note_synced(
        &self,
        Summary { vote, last, attested, .. }: Summary,
    ) -> io::Result<()> {
        let vote = vote.map(|vote| vote.leader_id);
        self.update(|state| (state.vote, state.log, state.attested) = (vote, last, attested))
    }

    /// The present moment, unless the node may have forgotten something.
    pub(super) fn moment(&self) -> Option<Moment> {
        let state = self.0.lock();
        state.is_active.then(|| state.moment())
    }

    /// Call it with a moment of this node's that a peer has seen.
    pub(super) fn note_observation(&self, sighted: Moment) -> io::Result<()> {
        let mut state = self.0.lock();
        state.is_proven_old |= state.moment().is_behind(sighted);
        if state.moment().has_forgotten(sighted) {
            state.is_restored = true;
            state.save()?;
        }
        Ok(())
    }

    /// Whether an observation has shown that the disk is old, with or without the machine's memory.
    pub(crate) fn is_proven_old(&self) -> bool {
        self.0.lock().is_proven_old
    }

    /// Whether an observation has shown that the machine was restored together with its memory.
    pub(crate) fn is_restored(&self) -> bool {
        self.0.lock().is_restored
    }

    /// Call it before anybody hears of this incarnation.
    pub(super) fn note_incarnation(&self, incarnation: Incarnation) -> io::Result<()> {
        self.update(|state| state.incarnation = incarnation)
    }

    /// That of this run. It is zero until the node has taken one.
    pub(crate) fn incarnation(&self) -> Incarnation {
        self.0.lock().incarnation
    }

    /// The total of the incarnations that are synced.
    pub(crate) fn attested(&self) -> u64 {
        self.0.lock().attested
    }

    /// Call it before the log is truncated, or a crash in between would leave an old-looking disk.
    /// The leader's order to truncate releases this node from its promise to keep those entries.
    pub(crate) fn lower_to(&self, log: Option<LogId>) -> io::Result<()> {
        self.update(|state| state.log = state.log.min(log))
    }

    /// Call it after a snapshot is saved, and before the leader hears of that.
    pub(crate) fn note_snapshot(&self, last: Option<LogId>) -> io::Result<()> {
        self.update(|state| state.snapshot = state.snapshot.max(last))
    }

    /// Call it before anybody can see the effects of the entries up to `last`.
    pub(crate) fn note_applied(&self, last: Option<LogId>) -> io::Result<()> {
        self.update(|state| state.applied = state.applied.max(last))
    }

    /// The last entry of the log that this process, or one before it, has applied.
    pub(crate) fn applied(&self) -> Option<LogId> {
        self.0.lock().applied
    }

    /// Where the log ended when this process started, and how far it is synced now.
    pub(crate) fn extent(&self) -> [Option<LogId>; 2] {
        let state = self.0.lock();
        [state.found, state.log.max(state.snapshot)]
    }

    pub(crate) fn set_footnote(&self, footnote: Footnote) -> io::Result<()> {
        let is_news = self.0.lock().footnote != Some(footnote);
        if is_news { self.update(|state| state.footnote = Some(footnote)) } else { Ok(()) }
    }

    pub(crate) fn last_footnote(&self) -> Option<Footnote> {
        self.0.lock().last_footnote
    }

    pub(crate) fn set_cross_checked(&self, is_cross_checked: bool) -> io::Result<()> {
        let is_news = self.is_cross_checked() != is_cross_checked;
        if is_news {
            self.update(|state| state.is_cross_checked = is_cross_checked)
        } else {
            Ok(())
        }
    }

    pub(crate) fn is_cross_checked(&self) -> bool {
        self.0.lock().is_cross_checked
    }

    fn update(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let mut state = self.0.lock();
        change(&mut state);
        state.save()
    }
}

impl State {
    fn synced(&self) -> Floor {
        Floor { vote: self.vote, log: self.log.max(self.snapshot) }
    }

    fn moment(&self) -> Moment {
        Moment::new(self.incarnation, self.synced())
    }

    fn save(&mut self) -> io::Result<()> {
        let synced = if self.is_restored { BEYOND_EVERY_DISK } else { self.synced() };
        let Self { applied, incarnation, attested, footnote, is_cross_checked, .. } = *self;
        let mark = Mark { synced, applied, incarnation, attested, footnote };
        let saved = Saved { mark, is_cross_checked };
        self.store.as_mut().filter(|_| self.is_active).map_or(Ok(()), |store| store.save(saved))
    }
}
