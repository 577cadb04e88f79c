//! When a new lease is due, when it expires, and when its job is offered again.

use coppice_proof::{Capabilities, Position, Span};

use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::shape::{Shape, lead};
use crate::{MachineId, Policy, Ratio, race};

/// What a new lease is bound to.
pub(crate) struct Limits {
    pub to_due: Span,
    pub to_expiry: Span,
    pub to_reissue: Span,
    pub is_longest: bool,
}

/// A program's job has time for a machine that is so many times slower at it than at merges.
const SLOWER_THAN_MERGES: u64 = 5;

impl Forecast<'_> {
    /// The times to due and to expiry that a new lease is bound to. They err on the prover's side:
    /// a machine is held to its own pace, and to no less than the declared work until it has one.
    ///
    /// A program's declared work is a budget, which its operator may overstate by any factor. A pace that
    /// was measured against budgets ranks machines, but shortens no such lease: only a pace at merges does.
    /// If the deadline cannot wait for such a lease, the job is offered again before it expires.
    pub(crate) fn limits(&self, batch: &Batch, shape: Shape, machine: MachineId) -> Limits {
        let (at, work) = (lead(shape.span), shape.work.max(shape.declared));
        let is_confirmed = self.fleet.get(machine).record.is_confirmed;
        let measured_due = self.due_if_measured(work, machine).filter(|_| is_confirmed);
        let own = self.limits_by(batch, at, work, measured_due);
        if !batch.needs().contains(Capabilities::PROGRAMS) {
            return own;
        }
        let first = self.limits_by(batch, at, work * self.part_of_first_lease(machine), None);
        let awaited = first.to_expiry.min(self.longest_harmless_wait(batch, at));
        let longer = Limits { to_due: own.to_due, to_reissue: awaited.max(own.to_expiry), ..first };
        if longer.to_expiry > own.to_expiry { longer } else { own }
    }

    /// The part of a newcomer's lease that a program's job gets on this machine. A stall holds its slot for all
    /// of that, so the whole would use up a fast fleet. It covers the declared work, since not all of a leaf is proving.
    fn part_of_first_lease(&self, machine: MachineId) -> Ratio {
        let whole = self.params.first_expiry;
        let pace =
            self.fleet.get(machine).record.merge_pace.map(|it| it / self.fleet.reference_pace());
        pace.map_or(whole, |it| it.times(SLOWER_THAN_MERGES).max(Ratio::ONE).min(whole)) / whole
    }

    /// Without races a job waits for a dead machine until it is reissued, so that wait must leave as
    /// much time for the next. A late batch has nothing to lose.
    fn longest_harmless_wait(&self, batch: &Batch, at: Position) -> Span {
        match self.network.policy != Policy::Race && self.now.time < batch.deadline {
            true => self.time_to_fail(batch, at).scaled(1, 2),
            false => Span(u64::MAX),
        }
    }

    /// The limits for a machine with this `measured_due`, or else for a newcomer.
    fn limits_by(
        &self,
        batch: &Batch,
        at: Position,
        work: Span,
        measured_due: Option<Span>,
    ) -> Limits {
        let params = self.params;
        let (due, base, multiple) = match measured_due {
            Some(due) => (due, due, params.expiry),
            None => {
                let (declared, prior) =
                    (self.due_if_declared(work, 1), self.due_if_unmeasured(work));
                let cold = || self.due_if_declared(work, batch.leaves() - batch.queued[0]);
                let due = declared.max(prior.unwrap_or_default());
                // Anybody can be late with a first proof, so that stretches the wide margin only
                // a little, or as far as the fleet is known to be slow. Where first proofs are
                // slower still, they get the usual margin.
                let is_known = self.fleet.usual_pace.weight >= params.evidence();
                let slowness = self.best_pace() / self.fleet.reference_pace();
                let most = slowness.times(is_known.into()).max(params.most_correction);
                let usual = due * params.expiry / params.first_expiry;
                let base = due.min(declared * most).max(usual);
                (prior.map_or_else(cold, |_| due), base, params.first_expiry)
            }
        };
        let allowance = self.network.lease_allowance;
        let (multiple, allowance) = match self.network.policy {
            // A stalled lease keeps its slot until expiry, and now that is what makes slots short.
            Policy::Race if multiple == params.expiry && self.is_choked(batch) => {
                (params.choked_expiry, allowance.scaled(1, 10))
            }
            Policy::Race => (multiple, allowance),
            Policy::Timeout => (params.timeout_expiry, allowance),
            Policy::Duplicate => (params.duplicate_expiry, allowance),
        };
        let grown = multiple * batch.jobs.get(&at).map_or(Ratio::ONE, |job| job.growth(params));
        let long = params.expiry * params.most_correction;
        let grown = if race::seems_hard(*self, batch, at) { grown.max(long) } else { grown };
        // A newcomer's margin is wide already, so the two do not multiply without a limit.
        let most = params.most_expiry.max(multiple);
        let to_expiry = base * grown.min(most) + allowance;
        Limits { to_due: due, to_expiry, to_reissue: to_expiry, is_longest: grown >= most }
    }

    fn is_choked(&self, batch: &Batch) -> bool {
        let has_queue = 2 * self.rollup.waiting_jobs > batch.leaves().into();
        has_queue && self.timing.miss_rate > self.params.choking_misses
    }
}
