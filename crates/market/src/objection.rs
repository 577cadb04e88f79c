//! *Objections*: a prover has run a leaf of a rollup's own program, and says why it cannot be proved.
//!
//! Coordinators run no program, so an operator can state anything, and can write a program that runs
//! only for a friend. An objection therefore costs no stake, even if another prover then
//! proves the leaf. It is a miss only on a lease that is overdue. Otherwise it costs only offers of that one rollup:
//!
//! | while the leaf is | the objector gets no job of |
//! |---|---|
//! | unproved | its batch, or the rollup's later batches, which cannot be final without it, until it is tried again |
//! | proved by another account | the rollup, for one lease's length. Each repeat doubles that |
//!
//! A machine may have failed by accident, so every objector is tried again. The more often a leaf has
//! been given back, the later that is.
//!
//! So a false batch costs each prover under one execution an hour, and a prover cannot pick the leaves that it likes.
//! The operator hears of the first objection at once. Only a [panel](crate::panel) makes a job failing.

use coppice_proof::{Address, BatchId, Digest, JobId};
use coppice_scheduler::Objector;

use crate::batch::Batch;
use crate::lease::{Lease, State};
use crate::{BatchChange, FailureCause, FailureReason, LeaseId, Market, Span};

/// A leaf's first objector is tried again after so many lease allowances: 20 s by the default rules.
const FIRST_RETRY_ALLOWANCES: u64 = 2;
/// Each report doubles that wait, up to so many times: 85 minutes. Inputs that were rejected are unlikely
/// to pass later, so their objector waits that long at once.
const MOST_RETRY_DOUBLINGS: u32 = 8;

/// What makes a [`GiveBack`](crate::GiveBack) an objection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Objection {
    /// The digest of the inputs that were run. If a gateway has made them up, the request is refused.
    pub input_digest: Digest,
    /// What the backend said.
    pub reason: FailureReason,
    /// The leaf's index, if the lease is a span. Two leaves can have the same inputs, and other states.
    pub leaf: Option<u16>,
}

impl Market {
    /// Ends a lease whose prover has objected in time to this `leaf` of its row.
    pub(crate) fn object(
        &mut self,
        id: LeaseId,
        leaf: JobId,
        cause: FailureCause,
        reason: FailureReason,
        is_cleared: bool,
    ) {
        let &Lease { prover, machine, terms, ref state, .. } = self.rollups.lease(id);
        if matches!(state, State::Lapsed { .. }) {
            self.unpause(prover, machine);
        }
        self.let_go(id, self.clock.lease_time(), is_cleared);
        // An overdue lease outlasts a rival's win. Its objection is overruled as it comes.
        if let Some(proof) = self.rollups.batch(leaf.batch).proof(leaf.position) {
            self.overrule(leaf, prover, proof.prover, terms.time_allowed);
            return self.job_changed(id.job);
        }
        // Every machine of the account would reject the same inputs. One may have more memory.
        let machine = self.provers.get(prover).id(machine);
        let reports = &mut self.rollups.contest_mut(leaf).reports;
        let (index, doublings) = match cause {
            FailureCause::InvalidInput => (None, MOST_RETRY_DOUBLINGS),
            _ => (Some(machine.index), MOST_RETRY_DOUBLINGS.min(*reports)),
        };
        *reports += 1;
        let wait = self.rules.lease_allowance.scaled(FIRST_RETRY_ALLOWANCES << doublings, 1);
        let objector = Objector { prover: machine.prover, index };
        self.scheduler.object(leaf, objector, self.clock.lease_time() + wait);

        let batch = self.rollups.batch_mut(leaf.batch);
        batch.objections.add(leaf.position, prover, cause, reason);
        if !std::mem::replace(&mut batch.objections.is_announced, true) {
            self.tell_readers(leaf.batch, BatchChange::Objected);
        }
        if self.panels.is_open(leaf.batch) {
            self.panels.count_objection(leaf, prover, cause, &self.rollups);
        }
        self.convene_for_objections(leaf.batch);
        self.panels.note_machine(leaf.batch, prover, machine.index);
        self.job_changed(id.job);
    }

    /// The `winner` has proved the job under a lease of `time_allowed`, so the objections to it fall.
    pub(crate) fn overrule_objections(&mut self, job: JobId, winner: Address, time_allowed: Span) {
        let by_leaf = &mut self.rollups.batch_mut(job.batch).objections.by_leaf;
        let overruled = by_leaf.remove(&job.position).unwrap_or_default();
        for prover in overruled.causes.keys().copied() {
            self.overrule(job, prover, winner, time_allowed);
            // The batch's panel may have counted this objection.
            self.panels.close(job.batch);
        }
        self.convene_for_objections(job.batch);
    }

    fn overrule(&mut self, job: JobId, objector: Address, winner: Address, time_allowed: Span) {
        let suspension = if objector == winner { Span::ZERO } else { time_allowed };
        self.scheduler.overrule(job, self.provers.get(objector).number(), suspension);
    }

    /// Whether the batch's objections call for a panel, and it has none. Between commands that is never so.
    /// One machine's one failure is most likely its own fault, and it is soon tried again.
    pub(crate) fn lacks_a_panel(&self, batch: &Batch) -> bool {
        let by_leaf = &batch.objections.by_leaf;
        by_leaf.iter().next().is_some_and(|(&leaf, first)| {
            let is_repeated =
                by_leaf.len() > 1 || batch.contest(leaf).is_some_and(|it| it.reports > 1);
            (is_repeated || first.causes.values().any(|&it| it == FailureCause::InvalidInput))
                && batch.may_become_failing(leaf)
                && !self.governance.is_suspended(batch.profile.system)
                && !self.panels.is_open(batch.id())
        })
    }

    /// Gives the batch a panel that has heard its standing objections, if it lacks one.
    pub(crate) fn convene_for_objections(&mut self, id: BatchId) {
        if self.lacks_a_panel(self.rollups.batch(id)) {
            self.count_objections(id);
        }
    }

    /// The same for every batch.
    pub(crate) fn convene_for_all_objections(&mut self) {
        for batch in Vec::from_iter(self.rollups.batches().map(Batch::id)) {
            self.convene_for_objections(batch);
        }
    }

    /// Tells the batch's panel of every standing objection.
    pub(crate) fn count_objections(&mut self, id: BatchId) {
        for (&leaf, standing) in &self.rollups.batch(id).objections.by_leaf {
            for (&prover, &cause) in &standing.causes {
                self.panels.count_objection(id.job(leaf), prover, cause, &self.rollups);
            }
        }
    }
}
