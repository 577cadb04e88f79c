//! The bytes that a batch's jobs take in, and for how long the coordinators keep them.
//!
//! Only the jobs of a span's row have inputs, and each has those that it would have as a single job.

use coppice_proof::{Digest, JobSpan, LeafInput, Position, Task};

use super::Batch;
use crate::holders::{HeldBlob, Holders, is_long};
use crate::{Blob, Child, Copies, Inputs, LeafPlan, Rules, SpanTerms};

pub(super) fn digest_of_children(children: &[Child; 2]) -> Digest {
    Task::digest_of_children(children.each_ref().map(|it| (&it.task, it.blob.digest)))
}

impl Batch {
    /// About how many bytes the prover of a span has to fetch.
    pub(crate) fn input_bytes(&self, span: JobSpan) -> u64 {
        let of_job = |job: Position| match self.tree().children(job) {
            Some(children) => children.into_iter().map(|child| self.proof_bytes(child)).sum(),
            None => self.leaf_input_bytes(job.index),
        };
        span.row(self.tree()).map(of_job).fold(0, u64::saturating_add)
    }

    /// What those inputs can be checked by, whatever the proof system.
    pub(crate) fn input_digest(&self, span: JobSpan) -> Digest {
        if !span.is_single() {
            let row = span.row(self.tree()).map(JobSpan::single);
            return SpanTerms::input_digest(row.map(|job| self.input_digest(job)));
        }
        match self.children(span.top) {
            Some(children) => digest_of_children(&children),
            None => self.leaf_input_digest(span.top.index),
        }
    }

    pub(super) fn leaf_input_bytes(&self, index: u16) -> u64 {
        let witness_bytes = self.plan.leaf(index).map_or(0, LeafPlan::witness_bytes);
        self.manifest.input_range(index).len() as u64 + witness_bytes
    }

    pub(super) fn leaf_input_digest(&self, index: u16) -> Digest {
        let transactions = self.manifest.input_digest(index);
        self.plan.leaf(index).map_or(transactions, |plan| {
            let witness = plan.witness.unwrap_or_else(|| Blob::of(&[]));
            LeafInput::planned_digest(transactions, witness.digest, plan.budget)
        })
    }

    fn children(&self, job: Position) -> Option<[Child; 2]> {
        Some(self.tree().children(job)?.map(|it| self.child(it).expect("the job is ready")))
    }

    fn proof_bytes(&self, position: Position) -> u64 {
        self.accepted(position).map_or(0, |it| it.proof.blob.size)
    }

    /// About how many bytes the prover of a span has to fetch and to deliver.
    pub(crate) fn bytes_to_move(&self, span: JobSpan, rules: &Rules) -> u64 {
        // A backend may not have declared its proofs' size, but a merge's is much like a child's.
        let children = span.row(self.tree()).next().and_then(|job| self.tree().children(job));
        let like_a_child = children.map_or(0, |[left, _]| self.proof_bytes(left));
        self.input_bytes(span)
            .saturating_add(like_a_child.max(self.proof_costs(rules).billed_bytes))
    }

    /// The most that it may have to. Over a row of leaves, no child shows how long the proof will be.
    pub(crate) fn most_bytes_to_move(&self, span: JobSpan, rules: &Rules) -> u64 {
        let has_no_child = span.row_level() == 0;
        let unbilled = if has_no_child { self.proof_costs(rules).unbilled_bytes } else { 0 };
        self.bytes_to_move(span, rules).saturating_add(unbilled)
    }

    pub(crate) fn inputs(&self, position: Position) -> Option<Inputs> {
        (self.is_ready(position) && self.needs_inputs_of(position)).then(|| {
            match self.children(position) {
                Some(children) => Inputs::Merge(Box::new(children)),
                None => Inputs::Leaf {
                    data: self.record.data,
                    range: self.manifest.input_range(position.index),
                    plan: self.plan.leaf(position.index),
                },
            }
        })
    }

    /// One stalled lease can outlast finality by minutes, and must not keep the whole tree.
    fn needs_inputs_of(&self, job: Position) -> bool {
        self.record.is_open() || self.is_in_a_leased_row(job)
    }

    /// Its data, witnesses and accepted proofs, less those that nothing needs any more.
    pub(crate) fn needed_blobs(&self) -> impl Iterator<Item = (Blob, Copies)> {
        let jobs = || self.tree().positions().filter(|job| self.needs_inputs_of(*job));
        let root = self.record.is_open().then(|| self.tree().root());
        // A batch that only waits in a backlog costs no walk over its tree.
        let has_proofs = (self.jobs_left as usize) < self.tree().jobs();
        let parents = jobs().take_while(move |_| has_proofs);
        let proofs = parents.filter_map(|job| self.tree().children(job)).flatten().chain(root);
        let data = jobs().any(Position::is_leaf).then_some((self.record.data, Copies::Everywhere));
        let leaves = jobs().take_while(|_| self.plan.leaf(0).is_some()).filter(|job| job.is_leaf());
        let witnesses = leaves.filter_map(|Position { index, .. }| {
            Some(self.copies(HeldBlob::Witness(index), self.plan.stored_witness(index)?))
        });
        proofs
            .filter_map(|job| {
                Some(self.copies(HeldBlob::Proof(job), self.accepted(job)?.proof.blob))
            })
            .chain(data)
            .chain(witnesses)
    }

    fn copies(&self, name: HeldBlob, blob: Blob) -> (Blob, Copies) {
        (blob, Copies::of(blob, self.holders.get(&name).copied()))
    }

    /// Those of a job's inputs that may have [`Holders`], as far as they have been accepted. For a child that
    /// is covered that is the span's proof, which a root that awaits custody depends on.
    fn held_inputs(&self, job: Position) -> impl Iterator<Item = (HeldBlob, Blob)> {
        let children = self.job(job).and_then(|_| self.tree().children(job)).into_iter().flatten();
        let proofs = children
            .filter_map(|it| Some((HeldBlob::Proof(self.proved_by(it)?), self.proof(it)?.blob)));
        let witness = self.plan.stored_witness(job.index).filter(|_| job.is_leaf());
        proofs.chain(witness.map(|blob| (HeldBlob::Witness(job.index), blob)))
    }

    /// Every blob that a job's prover gets from the network, as far as it has been accepted.
    pub(crate) fn input_blobs(&self, job: Position) -> impl Iterator<Item = Blob> {
        let shared = [Some(self.record.data), self.profile.settings.program()];
        let is_leaf = job.is_leaf() && self.job(job).is_some();
        let shared = shared.into_iter().flatten().filter(move |_| is_leaf);
        self.held_inputs(job).map(|(_, blob)| blob).chain(shared)
    }

    /// Makes every member a holder of a job's inputs.
    pub(crate) fn give_inputs_to_all(&mut self, job: Position) {
        for (name, _) in Vec::from_iter(self.held_inputs(job)) {
            self.holders.remove(&name);
        }
    }

    /// Notes whose verdicts have had a blob accepted.
    pub(crate) fn note_holders(&mut self, name: HeldBlob, blob: Blob, holders: Holders) {
        if is_long(blob) {
            self.holders.insert(name, holders);
        }
    }
}
