//! What coordinators ask about tight batches. `docs/real-time.md` has the whole protocol.
//!
//! A notice is the offer that a merge will probably get, told before its children are in the log. It is
//! advice: it binds nobody, moves no money, and is no event.

use coppice_proof::{Address, BatchId, JobId, MachineName, Task};

use crate::batch::Batch;
use crate::{Assignment, Child, Inputs, LeaseId, Market};

impl Market {
    /// Whether the batch is open, and its window is so short that every round trip counts.
    pub fn is_tight(&self, batch: BatchId) -> bool {
        self.rollups.find_batch(batch).is_some() && self.scheduler.is_tight(batch)
    }

    /// Whether some rollup's window is so short that its batches may be [tight](Self::is_tight).
    pub fn has_short_window(&self) -> bool {
        self.scheduler.has_short_window()
    }

    /// Whether `prover` has the notice of an offer that has yet to be made.
    pub fn has_notice(&self, prover: Address, offer: LeaseId) -> bool {
        offer.attempt == 0 && self.noticed(offer.job).is_some_and(|(_, it, _)| it == prover)
    }

    /// The machine that has the notice of the merge above `child`.
    pub fn noticed_above(&self, child: JobId) -> Option<(Address, Option<MachineName>)> {
        let (_, prover, index) = self.noticed(self.merge_above(child)?)?;
        Some((prover, self.provers.get(prover).machine(index).name))
    }

    /// The notice of the merge above `child`, and its inputs, if the merge can start now. Each child
    /// must have an accepted proof, or else one that the caller has `checked`.
    pub fn notice_above(
        &self,
        child: JobId,
        checked: impl Fn(JobId) -> Option<Child>,
    ) -> Option<(Assignment, Inputs)> {
        let job = self.merge_above(child)?;
        let (batch, prover, index) = self.noticed(job)?;
        let positions = batch.tree().children(job.position)?;
        let [left, right] =
            positions.map(|it| batch.child(it).or_else(|| checked(job.batch.job(it))));
        let (left, right, holder) = (left?, right?, self.provers.get(prover));
        // Until the left child is accepted, its lease keeps a slot in which nothing runs.
        let has_slot = batch.needs_proof(positions[0]) && left.task.prover == prover
            || holder.is_idle(index, batch.profile.system)
                && self.scheduler.may_take(job, holder.id(index));
        has_slot.then_some(())?;

        let statement = batch.manifest.merge_statement(&left.task.statement, &right.task.statement);
        let task = Task {
            profile: batch.profile.for_job(&batch.manifest, job.position),
            statement: statement.ok()?,
            children: Some([left.id, right.id]),
            prover,
        };
        let (work, children) = (batch.manifest.work(job.position), [left, right]);
        let to_expiry = self.scheduler.terms(job, holder.id(index)).to_expiry;
        let digests = children.each_ref().map(|it| (&it.task, it.blob.digest));
        let rules = self.rules.at(batch.tariff);
        let notice = Assignment {
            lease: LeaseId { job, attempt: 0 },
            task,
            work,
            reward: rules.reward(work),
            bond: rules.bond(&batch.manifest, job.position),
            offered_at: self.clock.lease_time(),
            time_allowed: to_expiry.max(self.rules.lease_allowance),
            expires_at: None,
            machine: holder.machine(index).name,
            input_bytes: Some(children.iter().map(|it| it.blob.size).sum()),
            input_digest: Some(Task::digest_of_children(digests)),
            span: None,
        };
        Some((notice, Inputs::Merge(Box::new(children))))
    }

    fn merge_above(&self, child: JobId) -> Option<JobId> {
        Some(child.batch.job(self.rollups.find_batch(child.batch)?.tree().parent(child.position)?))
    }

    /// The batch of a merge that has had no offer, and the prover and machine that have its notice.
    fn noticed(&self, merge: JobId) -> Option<(&Batch, Address, u16)> {
        let batch = self.rollups.find_batch(merge.batch)?;
        let machine = self.scheduler.notice(merge)?;
        let prover = self.provers.address(machine.prover)?;
        let is_pending = batch.needs_proof(merge.position)
            && !self.governance.is_suspended(batch.profile.system)
            && batch.contest(merge.position).is_none_or(|it| it.next_attempt == 0);
        let exists = self.provers.get(prover).indexes().contains(&machine.index);
        (is_pending && exists).then_some((batch, prover, machine.index))
    }
}
