//! What coordinators ask about tight batches. `docs/real-time.md` has the whole protocol.
//!
//! A notice is the offer that a merge or a crown will probably get, told before its children are in the log. It is
//! advice: it binds nobody, moves no money, and is no event.

use coppice_proof::{Address, BatchId, JobId, JobSpan, MachineName, RollupName, Tree};
use coppice_scheduler::Offer;

use crate::batch::{Batch, Description};
use crate::{Assignment, Child, Inputs, LeaseId, Market};

impl Market {
    /// Whether the batch is open, and its window is so short that every round trip counts.
    pub fn is_tight(&self, batch: BatchId) -> bool {
        self.rollups.find_batch(batch).is_some() && self.scheduler.is_tight(batch)
    }

    /// When a batch was sealed, unless only history knows it.
    pub fn sealed_at(&self, batch: BatchId) -> Option<crate::Timestamp> {
        Some(self.rollups.find_batch(batch)?.record.sealed_at)
    }

    /// Whether the `rollup`'s next batch would be [tight](Self::is_tight), if it had this `tree`.
    pub fn would_be_tight(&self, rollup: RollupName, tree: Tree) -> bool {
        let terms =
            self.rollups.find(rollup).map(|it| it.registration.for_scheduler(&it.next_terms()));
        terms.is_ok_and(|terms| terms.are_tight_for(tree.depth().get()))
    }

    /// Whether `job` is the root of a [tight](Self::is_tight) batch.
    pub fn is_tight_root(&self, job: JobId) -> bool {
        let root = self.rollups.find_batch(job.batch).map(|batch| batch.tree().root());
        root == Some(job.position) && self.is_tight(job.batch)
    }

    /// Whether some rollup's window is so short that its batches may be [tight](Self::is_tight).
    pub fn has_short_window(&self) -> bool {
        self.scheduler.has_short_window()
    }

    /// Whether `prover` has the notice of an offer that has yet to be made.
    pub fn has_notice(&self, prover: Address, offer: LeaseId) -> bool {
        let (JobId { batch: id, position: top }, batch) =
            (offer.job, self.rollups.find_batch(offer.job.batch));
        let Some(tree) = batch.map(Batch::tree).filter(|it| it.contains(top)) else { return false };
        let leftmost = std::iter::successors(Some(top), |&it| Some(tree.children(it)?[0]));
        let mut noticed = leftmost.filter_map(|merge| self.noticed(id.job(merge)));
        offer.attempt == 0 && noticed.any(|(_, holder, it)| (holder, it.job) == (prover, offer.job))
    }

    /// The machine that has the notice of the merge, or the crown, above `child`.
    pub fn noticed_above(&self, child: JobId) -> Option<(Address, Option<MachineName>)> {
        let (_, prover, offer) = self.noticed(self.merge_above(child)?)?;
        Some((prover, self.provers.get(prover).machine(offer.machine.index).name))
    }

    /// The notice of the merge or crown above `child`, and the inputs of each job of its row, if it can start
    /// now. Each of the row's children must have an accepted proof, or else one that the caller has `checked`.
    pub fn notice_above(
        &self,
        child: JobId,
        checked: impl Fn(JobId) -> Option<Child>,
    ) -> Option<(Assignment, Vec<(JobId, Inputs)>)> {
        let (batch, prover, offer) = self.noticed(self.merge_above(child)?)?;
        let (id, tree) = (child.batch, batch.tree());
        let span = JobSpan { top: offer.job.position, height: offer.height };
        let child = |at| batch.child(at).or_else(|| checked(id.job(at)));
        let inputs = |merge| {
            let [left, right] = tree.children(merge)?.map(child);
            Some((id.job(merge), Inputs::Merge(Box::new([left?, right?]))))
        };
        let row = span.row(tree).map(inputs).collect::<Option<Vec<_>>>()?;

        // Until the leftmost child is accepted, its lease keeps slots in which nothing runs.
        let (holder, index) = (self.provers.get(prover), offer.machine.index);
        let [left, _] = tree.children(row[0].0.position)?;
        let has_slots = batch.needs_proof(left) && child(left)?.task.prover == prover
            || holder.is_idle(index, batch.profile.system)
                && holder.machine(index).free_slots() >= offer.slots
                && self.scheduler.may_take(offer.job, offer.machine);
        has_slots.then_some(())?;

        let Description { task, work, input_bytes, input_digest, span: terms } =
            batch.describe(span, offer.slots, prover, child)?;
        let notice = Assignment {
            lease: LeaseId { job: offer.job, attempt: 0 },
            task,
            work,
            reward: batch.pay(span.jobs(tree), false, &self.rules),
            bond: batch.bond(span, &self.rules),
            offered_at: self.clock.lease_time(),
            time_allowed: offer.to_expiry.max(self.rules.lease_allowance),
            expires_at: None,
            machine: holder.machine(index).name,
            input_bytes,
            input_digest,
            span: terms,
        };
        Some((notice, row))
    }

    fn merge_above(&self, child: JobId) -> Option<JobId> {
        Some(child.batch.job(self.rollups.find_batch(child.batch)?.tree().parent(child.position)?))
    }

    /// The batch of a merge that has had no offer, the prover that has its notice, and the offer that it foretells.
    fn noticed(&self, merge: JobId) -> Option<(&Batch, Address, Offer)> {
        let batch = self.rollups.find_batch(merge.batch)?;
        let offer = self.scheduler.notice(merge)?;
        let prover = self.provers.address(offer.machine.prover)?;
        let is_pending = batch.needs_proof(merge.position)
            && !self.governance.is_suspended(batch.profile.system)
            && batch.contest(offer.job.position).is_none_or(|it| it.next_attempt == 0);
        let exists = self.provers.get(prover).indexes().contains(&offer.machine.index);
        (is_pending && exists).then_some((batch, prover, offer))
    }
}
