//! A lease, from its offer to its end.
//!
//! A lease has two times. At *due* the job may be raced, and nobody is punished. At *expiry* the
//! bond is forfeit. A lease that is overdue stays binding even after another prover has won the
//! job, or racing would let every staller off.

mod alarm;
pub(crate) mod assignment;
mod end;
pub(crate) mod id;
mod offer;
pub(crate) mod open;
mod unchecked;

use bytes::Bytes;
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use self::unchecked::Unchecked;
use crate::batch::Batch;
use crate::{Amount, Assignment, Claim, LeaseId, LeaseTime, Market, Refusal, Rules, Span, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub attempt: u32,
    pub prover: Address,
    pub reward: Amount,
    pub bond: Amount,
    pub offered_at: LeaseTime,
    pub lapses_at: LeaseTime,
    pub due_at: LeaseTime,
    pub time_allowed: Span,
    pub phase: Phase,
    /// Whether the lease clock has passed `due_at` with the lease still open.
    pub overdue: bool,
    /// The coordinator that has stopped hearing about it, if one has.
    pub hinted_by: Option<Address>,
    /// Its slash waits at least until this, because coordinators were still vetting.
    pub reprieved_until: LeaseTime,
    /// The prover's signed claim, kept as evidence in case it expires.
    pub claim: Bytes,
    /// Set once a coordinator has been unable to check its proof.
    pub unchecked: Option<Box<Unchecked>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    Offered,
    /// Unclaimed for too long. It holds nothing, and is kept only for a late claim.
    Lapsed,
    Held(Term),
    /// Past expiry, with its slash not yet settled.
    Expired(Term),
    /// Given back late. It is slashed at its expiry, unless the job is unproved until `void_at`.
    GivenBack {
        term: Term,
        /// Nothing once the job is proved.
        void_at: Option<LeaseTime>,
    },
}

impl Phase {
    pub(crate) fn term(self) -> Option<Term> {
        match self {
            Phase::Held(term) | Phase::Expired(term) | Phase::GivenBack { term, .. } => Some(term),
            Phase::Offered | Phase::Lapsed => None,
        }
    }

    pub(crate) fn takes_a_slot(self) -> bool {
        matches!(self, Phase::Offered | Phase::Held(_))
    }

    fn locks_a_bond(self) -> bool {
        self != Phase::Lapsed
    }
}

impl Lease {
    pub(crate) fn is_doubtful(&self) -> bool {
        self.overdue || self.hinted_by.is_some()
    }

    /// Whether it holds a slot, which should be free again soon.
    pub(crate) fn is_timely(&self) -> bool {
        self.phase.takes_a_slot() && !self.overdue
    }

    pub(crate) fn time_to_due(&self) -> Span {
        self.due_at - self.offered_at
    }

    /// When its present phase runs out.
    fn phase_ends_at(&self, rules: &Rules) -> Option<LeaseTime> {
        match self.phase {
            Phase::Offered => Some(self.lapses_at),
            Phase::Lapsed => None,
            Phase::Held(term) => Some(term.expires_at),
            Phase::Expired(term) => {
                Some(self.reprieved_until.max(term.expires_at + rules.slash_delay))
            }
            Phase::GivenBack { term, void_at } => {
                void_at.or(Some(term.expires_at + rules.slash_delay))
            }
        }
    }

    /// When it will become overdue, if it still can.
    fn falls_due_at(&self) -> Option<LeaseTime> {
        self.is_timely().then_some(self.due_at)
    }

    pub(crate) fn assignment(&self, id: LeaseId, batch: &Batch) -> Assignment {
        Assignment {
            lease: id,
            task: batch.task(id.job.position, self.prover),
            work: batch.manifest.work(id.job.position),
            reward: self.reward,
            bond: self.bond,
            offered_at: self.offered_at,
            time_allowed: self.time_allowed,
            expires_at: self.phase.term().map(|term| term.expires_at),
        }
    }
}

impl Market {
    /// Looks up a lease that a stranger names, and tells one that has ended from one that never was.
    pub(crate) fn find_lease(&self, id: LeaseId) -> Result<(&Batch, &Lease), Refusal> {
        let unknown = || Refusal::UnknownLease(id);
        let rollup = self.rollups.find(id.job.batch.rollup).map_err(|_| unknown())?;
        let Some(batch) = rollup.find_batch(id.job.batch) else {
            let closed = rollup.has_passed(id.job.batch);
            return Err(if closed { Refusal::Forgotten } else { unknown() });
        };
        let contest = batch.contest(id.job.position).ok_or_else(unknown)?;
        match contest.find(id.attempt) {
            Some(lease) => Ok((batch, lease)),
            None if id.attempt < contest.next_attempt => Err(Refusal::Forgotten),
            None => Err(unknown()),
        }
    }

    /// Looks up the lease that `account` means, on the terms that it states.
    pub(crate) fn find_own_lease(
        &self,
        Claim { lease: id, terms }: Claim,
        account: Address,
    ) -> Result<(&Batch, &Lease), Refusal> {
        let (batch, lease) = self.find_lease(id)?;
        if lease.prover != account {
            return Err(Refusal::NotYourLease(id));
        }
        if terms.is_some_and(|terms| terms != lease.assignment(id, batch).terms()) {
            return Err(Refusal::WrongTerms(id));
        }
        Ok((batch, lease))
    }

    pub(crate) fn lease_mut(&mut self, id: LeaseId) -> &mut Lease {
        self.rollups.contest_mut(id.job).lease_mut(id.attempt)
    }

    pub(crate) fn enter_phase(&mut self, id: LeaseId, phase: Phase) {
        self.change_lease(id, |lease| lease.phase = phase);
    }

    /// Changes a lease, and takes or frees its prover's slot and bond to match.
    fn change_lease(&mut self, id: LeaseId, change: impl FnOnce(&mut Lease)) {
        let holdings = |lease: &Lease| {
            let slot = lease.phase.takes_a_slot();
            [slot, slot && lease.overdue, lease.phase.locks_a_bond()]
        };
        let lease = self.lease_mut(id);
        let (before, was_timely) = (holdings(lease), lease.is_timely());
        change(lease);
        let is_timely = lease.is_timely();
        let (address, bond, after) = (lease.prover, lease.bond, holdings(lease));
        if before == after {
            return;
        }
        if id.job.position.is_leaf() && is_timely != was_timely {
            let batch = self.rollups.batch(id.job.batch);
            let (room, length) = (self.queue.room(batch.profile.system), batch.leaf_length());
            if is_timely { room.take(length) } else { room.free(length) }
        }
        let ([had_slot, was_overdue, _], [has_slot, is_overdue, has_bond]) = (before, after);
        self.update_prover(address, |prover| {
            prover.busy_slots = prover.busy_slots + u32::from(has_slot) - u32::from(had_slot);
            prover.overdue_slots =
                prover.overdue_slots + u32::from(is_overdue) - u32::from(was_overdue);
            if has_bond && prover.bonds.insert(id) {
                prover.bonded += bond;
            } else if !has_bond && prover.bonds.remove(&id) {
                prover.bonded -= bond;
            }
        });
    }
}
