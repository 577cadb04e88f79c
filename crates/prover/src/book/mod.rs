//! What the daemon holds, and what it does next about each lease. There is no I/O here.
//!
//! Notices, receipts and finished proofs reach the daemon by different roads, so they come in any
//! order, and a new work stream repeats what an old one said.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use coppice_client::SpanProof;
use coppice_market::{Assignment, FailureCause, LeaseId, LeaseOutcome, LeaseTime, Span};

/// No list is older than this when it is read. So a claim that is dated still later was made up.
const OLDEST_LIST: Span = Span::seconds(600);

/// Something for the session to do.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Prove(Box<Assignment>),
    Claim(LeaseId),
    Deliver(LeaseId, SpanProof),
    GiveBack(LeaseId, FailureCause),
    StopProving(LeaseId),
    /// Tell of the end of a lease. The outcome is missing if the notice was lost.
    Conclude(LeaseId, Option<LeaseOutcome>),
}

#[derive(Debug)]
struct Lease {
    time_allowed: Span,
    /// Set once the claim has been granted.
    expires_at: Option<LeaseTime>,
    progress: Progress,
}

#[derive(Debug, PartialEq, Eq)]
enum Progress {
    Proving,
    /// The proof waits for its claim: a delivery that overtook it would be refused.
    Proved(SpanProof),
    /// The report waits for the claim too, so that the answers come in one order.
    Failed(FailureCause),
    /// The proof or the report is on its way.
    Delivering,
    GaveUp,
}

/// The offers and leases in hand. The session bounds them by its slots.
#[derive(Debug)]
pub(crate) struct Book {
    held: BTreeMap<LeaseId, Lease>,
    ended: Recent,
    slashed: Recent,
    /// These may not end for a long time, and a list that was made earlier still has them.
    given_back: Recent,
    actions: VecDeque<Action>,
    draining: bool,
}

impl Book {
    pub(crate) fn new(slots: u32) -> Self {
        let recent = || Recent { capacity: 2 * slots as usize + 8, ..Recent::default() };
        let (held, actions) = Default::default();
        Self {
            held,
            ended: recent(),
            slashed: recent(),
            given_back: recent(),
            actions,
            draining: false,
        }
    }

    pub(crate) fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// A new stream has listed everything that was open at lease time `now`.
    pub(crate) fn welcomed(&mut self, now: LeaseTime, open: Vec<Assignment>) {
        let listed: BTreeSet<_> = open.iter().map(|assignment| assignment.lease).collect();
        // A lapsed offer is not listed, and its late claim may have been granted since the list
        // was made. So absence ends only a lease that was claimed before then. And a delivery that
        // is on its way will bring the ending itself.
        let gone = self.held.iter().filter(|(id, lease)| {
            let end = now + lease.time_allowed;
            let older = |expires_at| expires_at < end || expires_at > end + OLDEST_LIST;
            !listed.contains(id)
                && lease.expires_at.is_some_and(older)
                && lease.progress != Progress::Delivering
        });
        for id in gone.map(|(&id, _)| id).collect::<Vec<_>>() {
            let Lease { expires_at, progress, .. } = &self.held[&id];
            // An expired lease is not listed either, and a report may still save its bond.
            let ran_out_of_time = *progress == Progress::Proving && *expires_at <= Some(now);
            self.release(id);
            self.actions
                .extend(ran_out_of_time.then_some(Action::GiveBack(id, FailureCause::OutOfTime)));
            self.actions.push_back(Action::Conclude(id, None));
        }
        for assignment in open {
            self.assigned(Box::new(assignment));
        }
    }

    /// An offer has arrived, or a lease has been listed.
    pub(crate) fn assigned(&mut self, assignment: Box<Assignment>) {
        let Assignment { lease: id, time_allowed, expires_at, .. } = *assignment;
        if self.knows(id) || (self.draining && expires_at.is_none()) {
            return;
        }
        self.held.insert(id, Lease { time_allowed, expires_at, progress: Progress::Proving });
        self.actions.push_back(Action::Prove(assignment));
        if expires_at.is_none() {
            self.actions.push_back(Action::Claim(id));
        }
    }

    /// Whether hearing of it again would start nothing.
    pub(crate) fn knows(&self, id: LeaseId) -> bool {
        self.held.contains_key(&id) || self.ended.contains(id) || self.given_back.contains(id)
    }

    /// A lease that was said to have ended has not.
    pub(crate) fn reopened(&mut self, assignment: Assignment) {
        self.ended.remove(assignment.lease);
        self.given_back.remove(assignment.lease);
        self.assigned(Box::new(assignment));
    }

    pub(crate) fn granted(&mut self, id: LeaseId, expires_at: LeaseTime) {
        self.advance(id, |lease| lease.expires_at = Some(expires_at));
    }

    pub(crate) fn proved(&mut self, id: LeaseId, proof: SpanProof) {
        self.advance(id, |lease| lease.progress = Progress::Proved(proof));
    }

    /// No proof will come. The lease stays in the book, so that it is not started again.
    pub(crate) fn gave_up(&mut self, id: LeaseId) {
        self.advance(id, |lease| lease.progress = Progress::GaveUp);
    }

    /// The job cannot be proved here, and is to be given back.
    pub(crate) fn failed(&mut self, id: LeaseId, cause: FailureCause) {
        self.advance(id, |lease| lease.progress = Progress::Failed(cause));
    }

    /// The market has taken the job back. The lease ends now or much later.
    pub(crate) fn given_back(&mut self, id: LeaseId) {
        self.release(id);
        self.given_back.insert(id);
    }

    /// The market has no more use for our work on this lease.
    pub(crate) fn release(&mut self, id: LeaseId) {
        if self.held.remove(&id).is_some_and(|lease| lease.progress == Progress::Proving) {
            self.actions.push_back(Action::StopProving(id));
        }
    }

    pub(crate) fn ended(&mut self, id: LeaseId, outcome: LeaseOutcome) {
        self.release(id);
        // A gateway may have said that a lease was won, which is then slashed after all.
        let is_slash =
            matches!(outcome, LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. });
        if !self.ended.contains(id) || (is_slash && !self.slashed.contains(id)) {
            self.ended.insert(id);
            if is_slash {
                self.slashed.insert(id);
            }
            self.actions.push_back(Action::Conclude(id, Some(outcome)));
        }
    }

    /// From now on offers are left to lapse, which costs no stake.
    pub(crate) fn drain(&mut self) {
        self.draining = true;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.draining
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.draining && self.in_progress().next().is_none()
    }

    pub(crate) fn holds(&self, id: LeaseId) -> bool {
        self.held.contains_key(&id)
    }

    pub(crate) fn is_in_progress(&self, id: LeaseId) -> bool {
        self.held.get(&id).is_some_and(|lease| lease.progress != Progress::GaveUp)
    }

    pub(crate) fn is_claiming(&self, id: LeaseId) -> bool {
        self.held.get(&id).is_some_and(|lease| lease.expires_at.is_none())
    }

    /// The leases that a heartbeat names.
    pub(crate) fn in_progress(&self) -> impl Iterator<Item = LeaseId> {
        self.held.iter().filter(|(_, lease)| lease.progress != Progress::GaveUp).map(|(&id, _)| id)
    }

    /// Changes a lease if it is still held, and sends its result once the claim is granted.
    fn advance(&mut self, id: LeaseId, change: impl FnOnce(&mut Lease)) {
        let Some(lease) = self.held.get_mut(&id) else { return };
        change(lease);
        self.actions.push_back(match (lease.expires_at, &mut lease.progress) {
            (Some(_), Progress::Proved(proof)) => Action::Deliver(id, mem::take(proof)),
            (Some(_), Progress::Failed(cause)) => Action::GiveBack(id, *cause),
            _ => return,
        });
        lease.progress = Progress::Delivering;
    }
}

/// At least the last `capacity` leases that were put in, and at most twice as many.
#[derive(Debug, Default)]
struct Recent {
    capacity: usize,
    newer: BTreeSet<LeaseId>,
    older: BTreeSet<LeaseId>,
}

impl Recent {
    fn insert(&mut self, id: LeaseId) {
        if self.newer.len() == self.capacity {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(id);
    }

    fn remove(&mut self, id: LeaseId) {
        self.newer.remove(&id);
        self.older.remove(&id);
    }

    fn contains(&self, id: LeaseId) -> bool {
        self.newer.contains(&id) || self.older.contains(&id)
    }
}

#[cfg(test)]
pub(crate) mod tests;
