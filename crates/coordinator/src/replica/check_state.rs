//! One request's check on this node, which is done once however often the request is sent.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_market::{Amount, BatchTask, LeaseTime};
use coppice_protocol::log::Finding;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::hindsight::Past;

/// The time for a verdict on a forgery to reach the leader before a give-back does. A verdict that takes
/// longer has met a fault, or is that of one broken checker.
const HEAD_START: Duration = Duration::from_millis(1_500);
/// A client that is told to wait sends its proof again well within this time.
const RESEND_PATIENCE: Duration = Duration::from_secs(15);

/// What one coordinator makes of a request's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Opinion {
    /// The bytes are on disk, and the attestation says so.
    Found(Finding),
    /// The proof system turns this batch down, for this reason. That leaves no trace in the log.
    Unprovable(String),
    /// The batch costs this much, which is more than its operator has or allows.
    Unpaid(Amount),
    /// The disk has no space for the batch.
    NoSpace,
    Abstain,
    /// The batch would get a vote if it came again, at the cost of its operator's one pass.
    TryAgain,
}

impl Opinion {
    pub(crate) fn is_valid_proof(&self) -> bool {
        matches!(self, Opinion::Found(Finding::Proof(found)) if found.valid.is_some())
    }
}

/// What one coordinator says to a give-back. Of several proofs, the one that is last in this list decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Clearance {
    Given,
    /// It knows of a forgery, whose head start is over. Slower checkers may still agree.
    LeftToOthers,
    /// A verdict that calls a proof forged may still be on its way.
    HeldUp,
}

/// What this node remembers of a request that may be sent to it again.
#[derive(Debug, Default)]
pub(crate) struct CheckState {
    arrival: Mutex<Arrival>,
    /// Clients resend when answers are slow. If that cost another check, a network that was short
    /// of CPU would spend it all on repeats.
    opinion: Mutex<Option<Opinion>>,
    /// What a batch's `opinion` was formed against. A proof's task never changes.
    batch_task: Mutex<Option<Box<BatchTask>>>,
    /// Held while its check is queued or running. A resend that queued for itself would wait out
    /// the whole backlog again, only to find the work done.
    pub(crate) turn: Arc<tokio::sync::Mutex<()>>,
    /// Fires when the log has accepted the request, which makes its check needless.
    pub(crate) accepted: CancellationToken,
    /// When a give-back first found it to be forged.
    known_forged_at: Mutex<Option<Instant>>,
    /// Its check waits until then, for a give-back that came first.
    pub(super) not_before: Mutex<Option<Instant>>,
    /// Whether its check is a backend's, and whether a check has ever come to no opinion.
    is_referred: AtomicBool,
    has_failed: AtomicBool,
    /// This gateway has sent the request round, and got no majority's verdicts.
    pub(crate) lacks_majority: AtomicBool,
}

#[derive(Debug)]
struct Arrival {
    /// When it first came with its bytes, which may decide whether its lease is slashed.
    time: Option<LeaseTime>,
    /// That was no sooner than this, unless an earlier run had it.
    heard_of: Option<Instant>,
    /// The most that the lease clock could show then, by this node's own clock.
    reckoned: Option<LeaseTime>,
    /// The uploads of it that this gateway has dated and not admitted. One that is dropped no longer counts.
    queued: Vec<(LeaseTime, Weak<dyn Send + Sync>)>,
    /// The date of such an upload that was turned away, and when that last happened.
    turned_away: Option<(LeaseTime, Instant)>,
}

impl Default for Arrival {
    fn default() -> Arrival {
        Arrival {
            time: None,
            heard_of: Some(Instant::now()),
            reckoned: None,
            queued: Vec::new(),
            turned_away: None,
        }
    }
}

impl CheckState {
    /// Notes that the bytes were here at `time`, and says when they first were.
    pub(crate) fn receive(&self, time: LeaseTime) -> LeaseTime {
        let first = &mut self.arrival.lock().time;
        *first.insert(first.map_or(time, |first| first.min(time)))
    }

    /// Holds the frontier at the `time` with which an `upload` is dated, until that is admitted or dropped.
    pub(crate) fn note_queued(&self, time: LeaseTime, upload: &Arc<impl Send + Sync + 'static>) {
        let (queued, upload) = (&mut self.arrival.lock().queued, Arc::downgrade(upload));
        queued.retain(|(_, earlier)| earlier.strong_count() > 0);
        queued.push((time, upload));
    }

    /// Lets a queued upload hold the frontier for as long as its `case` lasts too.
    pub(crate) fn keep_queued(&self, case: &Arc<impl Send + Sync + 'static>) {
        if let Some(time) = self.queued_since() {
            self.note_queued(time, case);
        }
    }

    /// Lets a queued upload that is being turned away hold the frontier for [`RESEND_PATIENCE`].
    pub(crate) fn await_resend(&self) {
        let since = self.queued_since();
        self.arrival.lock().turned_away = since.map(|time| (time, Instant::now()));
    }

    pub(super) fn note_dequeued(&self) {
        let arrival = &mut *self.arrival.lock();
        (arrival.queued, arrival.turned_away) = (Vec::new(), None);
    }

    pub(super) fn queued_since(&self) -> Option<LeaseTime> {
        let Arrival { queued, turned_away, .. } = &*self.arrival.lock();
        let awaited = turned_away.filter(|(_, at)| at.elapsed() < RESEND_PATIENCE);
        let queued = queued.iter().filter(|(_, upload)| upload.strong_count() > 0);
        queued.map(|&(time, _)| time).chain(awaited.map(|(time, _)| time)).min()
    }

    pub(super) fn reckon(&self, time: Option<LeaseTime>) {
        self.arrival.lock().reckoned = time;
    }

    /// Notes that an earlier run had the bytes at `time`.
    pub(super) fn recall(&self, time: LeaseTime) {
        self.arrival.lock().heard_of = None;
        self.receive(time);
    }

    /// Moves the time of its arrival on, if that was read from a stale market, and gives it.
    pub(super) fn correct(&self, past: &Past) -> Option<LeaseTime> {
        let Arrival { time, heard_of, reckoned, .. } = &mut *self.arrival.lock();
        let least = heard_of.and_then(|instant| past.reached(instant.elapsed()));
        // A machine that is suspended loses count of the time, which makes the request seem younger.
        *time = time.and((*time).max(least.min(*reckoned)));
        *time
    }

    /// What this proof means for a give-back of its lease.
    pub(super) fn clearance(&self) -> Clearance {
        let known_for = || self.known_forged_at.lock().get_or_insert_with(Instant::now).elapsed();
        match self.validity() {
            Some(false) if known_for() < HEAD_START => Clearance::HeldUp,
            Some(false) => Clearance::LeftToOthers,
            None if !self.is_unchecked(false) => Clearance::HeldUp,
            Some(true) | None => Clearance::Given,
        }
    }

    /// Waits while a give-back that came first is on its way into the log. Fails if that ends the lease.
    pub(crate) async fn give_way(&self) -> Option<()> {
        let Some(until) = *self.not_before.lock() else { return Some(()) };
        tokio::time::timeout_at(until, self.accepted.cancelled()).await.err().map(drop)
    }

    /// The opinion, if it has been formed. This never blocks.
    pub(crate) fn opinion(&self) -> Option<Opinion> {
        self.opinion.try_lock()?.clone()
    }

    /// Forgets an opinion that was formed against another task, as before a change of the rollup's terms.
    /// The caller holds the `turn`.
    pub(crate) fn set_batch_task(&self, task: &BatchTask) {
        if self.batch_task.lock().replace(Box::new(task.clone())).is_some_and(|old| *old != *task) {
            *self.opinion.lock() = None;
        }
    }

    /// Whether it is a valid proof, once that is known.
    pub(crate) fn validity(&self) -> Option<bool> {
        self.opinion().map(|opinion| opinion.is_valid_proof())
    }

    /// Runs `check`, unless an earlier one came to an opinion.
    pub(crate) fn form_opinion(&self, check: impl FnOnce() -> Option<Opinion>) -> Option<Opinion> {
        let mut opinion = self.opinion.lock();
        *opinion = opinion.take().or_else(check);
        self.has_failed.fetch_or(opinion.is_none(), Ordering::Relaxed);
        opinion.clone()
    }

    /// Whether its check is queued or running.
    pub(crate) fn is_being_checked(&self) -> bool {
        self.turn.try_lock().is_err()
    }

    /// Whether no check of it is under way, and no backend has failed at it.
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_being_checked() && !self.is_unchecked(false)
    }

    pub(crate) fn refer_to_backend(&self) {
        self.is_referred.store(true, Ordering::Relaxed);
    }

    /// Whether a backend has failed at it, or is still at it when `time_is_up`.
    pub(super) fn is_unchecked(&self, time_is_up: bool) -> bool {
        self.is_referred.load(Ordering::Relaxed)
            && (time_is_up || self.has_failed.load(Ordering::Relaxed))
            && self.opinion().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_is_checked_again_only_if_the_checker_could_not_tell() {
        let check_state = CheckState::default();
        let opinion = Some(Opinion::Unprovable("truncated".into()));
        assert_eq!(check_state.form_opinion(|| None), None);
        assert_eq!(check_state.form_opinion(|| opinion.clone()), opinion);
        assert_eq!(check_state.form_opinion(|| panic!("checked twice")), opinion);
        assert_eq!(check_state.opinion(), opinion);
    }
}
