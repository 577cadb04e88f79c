//! Which machine may start a merge before its offer. `docs/real-time.md` has the whole protocol.
//!
//! In a tight batch, the machine that gets the first offer of a merge's left child has the merge's
//! *notice*. The merge runs in the slot that the child leaves, so a notice reserves nothing, and a
//! machine has at most one for each job that it is given. It goes to a rival that wins the child, and is
//! void if the winner held its proof back. So only a machine that has just done well gets a merge this way.
//!
//! The merge waits for its turn like any job, and goes elsewhere if the slot has been taken by then.

use coppice_proof::{BatchId, Capabilities, JobId, JobSpan, LeaseId, LeaseTime, Position, Span};

use crate::attempt::Attempt;
use crate::batch::Batch;
use crate::forecast::Forecast;
use crate::pool::Pool;
use crate::shape::{Shape, lead};
use crate::{MachineId, Offer, Purpose, Ratio, RollupTerms, placement};

/// A batch is tight if its window has at most this long for each level of its tree. Across continents
/// a level takes about half of that, beyond its proving, if its prover fetches and claims.
const TIGHT_LEVEL: Span = Span::seconds(3);
/// The levels of a tree of 1,024 leaves, which is the largest.
const MOST_LEVELS: u64 = 11;

impl RollupTerms {
    /// Whether a batch on these terms, with this `depth`, has so short a window that every round trip counts.
    pub fn are_tight_for(self, depth: u8) -> bool {
        self.hurry && self.window <= TIGHT_LEVEL.scaled(u64::from(depth) + 1, 1)
    }
}

impl Forecast<'_> {
    pub(crate) fn is_tight(&self, batch: &Batch) -> bool {
        RollupTerms { window: batch.window, ..self.rollup.terms }.are_tight_for(batch.depth())
    }

    /// Until when a job of a tight batch counts on an attempt, by the round trips that the attempt needs.
    ///
    /// A *brief* job takes no longer than a claim, so a needless copy is cheap. Any other gets twice its
    /// proving time. Long proofs may need more round trips, so the racing budget stretches every wait.
    pub(crate) fn tight_job_due_at(
        &self,
        batch: &Batch,
        position: Position,
        attempt: &Attempt,
    ) -> Option<LeaseTime> {
        let takes_shortcuts = attempt.capabilities.contains(Capabilities::NOTICES);
        (self.is_tight(batch) && takes_shortcuts && !attempt.is_renewed).then_some(())?;
        let claim = self.known_claim_delay()?;
        // Tight batches have less than the usual overhead, which makes their machines seem too fast.
        let pace =
            self.fleet.get(attempt.machine).record.pace.get()?.max(self.fleet.reference_pace());
        let proving = attempt.work(self.work(batch, position)) * pace;
        // A claim takes 3.5 round trips. A proof takes 4.5 and its proving. After a notice it
        // takes 1.5 and its proving, and at least 3.
        // A span's time includes a margin for its slowest slot.
        let wait = if attempt.part.is_some() {
            claim.scaled(9, 7) + proving
        } else if proving > claim {
            claim.scaled(9, 7) + proving.scaled(2, 1)
        } else if batch.had_notice(position, attempt) {
            claim.max(claim.scaled(3, 7) + proving)
        } else if attempt.is_claimed {
            claim.scaled(9, 7) + proving
        } else {
            claim
        };
        let stretch = Ratio::ONE + self.timing.ease(self.params);
        Some(attempt.offered_at + wait * stretch + self.network_margin())
    }

    /// The machine that has the notice of a merge which has had no offer, and what it is to get.
    /// A crown has a slot for each job of its row.
    pub(crate) fn notice(&self, batch: &Batch, merge: Position) -> Option<(MachineId, Shape)> {
        (!batch.notices.is_empty() && batch.is_untaken(merge)).then_some(())?;
        let span = self.planned_span(batch, merge).unwrap_or(JobSpan::single(merge));
        let machine = *batch.notices.get(&lead(span)).filter(|&&it| self.fleet.contains(it))?;
        let row = span.row(batch.tree()).count() as u32;
        (row <= (self.fleet.get(machine).longest_row() / 2).max(1))
            .then(|| (machine, self.shape(batch, span, row)))
    }
}

impl Batch {
    pub(crate) fn had_notice(&self, merge: Position, attempt: &Attempt) -> bool {
        attempt.number == 0
            && self.notices.get(&lead(attempt.span(merge))) == Some(&attempt.machine)
    }

    /// The merge whose left child is at `position`.
    fn merge_led_by(&self, position: Position) -> Option<Position> {
        let tree = self.tree();
        let merge = tree.parent(position)?;
        (tree.children(merge)?[0] == position).then_some(merge)
    }
}

impl Pool {
    /// Whether a rollup has ever registered a window in which a batch could be tight.
    pub(crate) fn has_short_window(&self) -> bool {
        self.reserve.shortest_window.is_some_and(|it| it <= TIGHT_LEVEL.scaled(MOST_LEVELS, 1))
    }

    pub(crate) fn is_tight(&self, id: BatchId) -> bool {
        let forecast = self.forecast(id.rollup);
        forecast.rollup.batches.get(&id).is_some_and(|batch| forecast.is_tight(batch))
    }

    pub(crate) fn notice(&self, merge: JobId) -> Option<Offer> {
        let forecast = self.forecast(merge.batch.rollup);
        let (machine, shape) =
            forecast.notice(forecast.rollup.batches.get(&merge.batch)?, merge.position)?;
        Some(self.terms(merge.batch, shape, machine, Purpose::Prove))
    }

    /// Gives the `machine` the notice of the merge above its `job`, if it deserves that.
    pub(crate) fn give_notice(&mut self, job: JobId, machine: MachineId) {
        if let Some(merge) = self.merge_to_notice(job, machine) {
            self.batch_mut(job.batch).notices.insert(merge, machine);
        }
    }

    fn merge_to_notice(&self, job: JobId, machine: MachineId) -> Option<Position> {
        let forecast = self.forecast(job.batch.rollup);
        let batch = &*forecast.rollup.batches[&job.batch];
        let is_able = || self.fleet.get(machine).capabilities.contains(Capabilities::NOTICES);
        if !forecast.is_tight(batch) || !is_able() {
            return None;
        }
        let merge = batch.merge_led_by(job.position).filter(|&it| batch.is_untaken(it))?;
        // A notice saves about the overhead, which a slow machine would lose again.
        let work = forecast.work(batch, merge);
        let is_quick = work * self.fleet.score(machine, &self.params)
            <= forecast.expected(work, forecast.usual_pace() * self.params.slack_machine);
        let is_for_a_trial = || {
            placement::is_kept_for_trial(
                forecast,
                &self.shares,
                &self.reserve,
                job.batch.job(merge),
            )
        };
        (is_quick && !is_for_a_trial()).then_some(merge)
    }

    /// A lease of this `machine` has ended. If it `did_well` it has the notice above its job, and otherwise not.
    pub(crate) fn settle_notice(&mut self, id: LeaseId, machine: MachineId, did_well: bool) {
        let LeaseId { job, attempt } = id;
        if did_well {
            // A first offer has had its chance of the notice.
            if attempt > 0 && self.fleet.contains(machine) {
                self.give_notice(job, machine);
            }
            return;
        }
        let batch = self.batch_mut(job.batch);
        let merge = batch.merge_led_by(job.position);
        if let Some(merge) = merge.filter(|it| batch.notices.get(it) == Some(&machine)) {
            batch.notices.remove(&merge);
        }
    }
}
