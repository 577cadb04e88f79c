//! A lease, from its offer to its end.
//!
//! A lease has two times. At *due* the job may be raced, and nobody is punished. At *expiry* the
//! bond is forfeit. A lease that is overdue stays binding even after another prover has won the
//! job, or racing would let every staller off.

mod alarm;
pub(crate) mod assignment;
mod end;
mod offer;
pub(crate) mod open;
mod unchecked;

use bytes::Bytes;
use coppice_proof::{Address, MachineName};
use serde::{Deserialize, Serialize};

use self::unchecked::Unchecked;
use crate::batch::Batch;
use crate::provers::Prover;
use crate::{Amount, Assignment, Claim, LeaseId, LeaseTime, Market, Refusal, Rules, Span, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub attempt: u32,
    pub prover: Address,
    /// Which of its machines, by index and by name.
    pub machine: u16,
    pub machine_name: Option<MachineName>,
    pub reward: Amount,
    pub bond: Amount,
    pub offered_at: LeaseTime,
    pub lapses_at: LeaseTime,
    pub due_at: LeaseTime,
    pub time_allowed: Span,
    pub phase: Phase,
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
    pub(crate) fn is_overdue(&self, now: LeaseTime) -> bool {
        self.due_at <= now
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
            machine: self.machine_name,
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

    /// Changes a lease's phase, and takes or frees its machine's slot and its prover's bond to match.
    pub(crate) fn enter_phase(&mut self, id: LeaseId, phase: Phase) {
        let lease = self.lease_mut(id);
        let before = std::mem::replace(&mut lease.phase, phase);
        let &mut Lease { prover, machine, bond, .. } = lease;
        let holdings = |phase: Phase| (phase.takes_a_slot(), phase.locks_a_bond());
        if holdings(before) != holdings(phase) {
            self.update_prover(prover, |prover, _| {
                prover.hold(id, machine, bond, [before, phase]);
                Some(machine)
            });
        }
    }
}

impl Prover {
    /// Takes or frees a slot and a bond for a lease that goes from one phase to another.
    fn hold(&mut self, id: LeaseId, machine: u16, bond: Amount, [from, to]: [Phase; 2]) {
        let busy = &mut self.machine_mut(machine).busy_slots;
        *busy = *busy + u32::from(to.takes_a_slot()) - u32::from(from.takes_a_slot());
        if to.locks_a_bond() && self.bonds.insert(id) {
            self.bonded += bond;
        } else if !to.locks_a_bond() && self.bonds.remove(&id) {
            self.bonded -= bond;
        }
    }
}
