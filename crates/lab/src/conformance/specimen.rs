//! The batch that the kit proves, and then uses for every other test.

use std::thread;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Cancelled, CheckError, LeafInput, Manifest, Position, Profile, Proof,
    ProofId, ProofSystem, ProveError, Sample, Sequence, State, Task, Transactions, Tree,
};

use super::{NEVER, Rig};

/// The least full tree that has a merge of merges.
const TREE: Tree = Tree::new(4).expect("four leaves are allowed");

pub(super) struct Specimen {
    pub(super) profile: Profile,
    pub(super) batch: BatchId,
    pub(super) sample: Sample,
    pub(super) manifest: Manifest,
    /// In the order of [`Tree::positions`]. Each is the work of another prover.
    pub(super) jobs: Vec<Job>,
}

pub(super) struct Job {
    pub(super) proof: Proof,
    pub(super) id: ProofId,
}

impl Specimen {
    /// The backend's own sample, or else the kit's batch. Nothing is proved yet.
    pub(super) fn of_four_leaves(rig: &Rig) -> Result<Self> {
        let sample = rig.prover.sample(4)?.unwrap_or_else(|| rig.options.fallback.clone());
        Self::describe(rig, TREE, sample)
    }

    pub(super) fn describe(rig: &Rig, tree: Tree, sample: Sample) -> Result<Self> {
        let settings = sample.settings.clone();
        let profile = Profile { system: rig.checker.name(), depth: tree.depth(), settings };
        rig.checker.validate(&profile).context("its profile is refused; try other --settings")?;
        let manifest = rig.checker.describe(&profile, tree, sample.start, &sample.transactions);
        let manifest =
            manifest.context("the batch cannot be described; try other --transactions")?;
        let batch = BatchId::new("conformance".parse()?, Sequence(7));
        Ok(Self { profile, batch, sample, manifest, jobs: Vec::new() })
    }

    /// Proves the jobs of each level all at once.
    pub(super) fn prove(self, rig: &Rig) -> Result<Self> {
        let (tree, mut specimen) = (self.manifest.tree(), self);
        for level in 0..=tree.depth().get() {
            let positions = tree.positions().filter(|position| position.level == level);
            let jobs: Result<Vec<_>> = thread::scope(|scope| {
                let specimen = &specimen;
                let begin = |at| scope.spawn(move || specimen.work(rig, specimen.task(at)));
                let threads: Vec<_> = positions.map(begin).collect();
                threads.into_iter().map(|it| it.join().expect("a call never panics")).collect()
            });
            specimen.jobs.extend(jobs?);
        }
        Ok(specimen)
    }

    /// Proves `task` honestly, and checks the proof.
    pub(super) fn work(&self, rig: &Rig, task: Task) -> Result<Job> {
        let position = task.statement.job.position;
        let bytes = self.prove_as(rig, &task, position, NEVER);
        let bytes = bytes.with_context(|| format!("job {position} cannot be proved"))?;
        let id = rig.checker.check(&task, &bytes);
        let id = id.with_context(|| format!("the proof of job {position} fails its check"))?;
        let most = rig.checker.declare(&task.profile)?.map_or(u64::MAX, |it| it.max_proof_bytes);
        let size = bytes.len() as u64;
        ensure!(
            size <= most,
            "job {position} has a proof of {size} bytes, but {most} are declared"
        );
        Ok(Job { proof: Proof { task, bytes }, id })
    }

    /// Asks for a proof of `task`, whatever that says, from the inputs of the job at `position`.
    pub(super) fn prove_as(
        &self,
        rig: &Rig,
        task: &Task,
        position: Position,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let Some(children) = self.manifest.tree().children(position) else {
            return rig.prover.prove_leaf(task, &self.input(position), cancelled);
        };
        let child = |side: usize| {
            let named =
                self.jobs.iter().find(|job| task.children.is_some_and(|it| it[side] == job.id));
            named.unwrap_or(self.job(children[side])).proof.clone()
        };
        rig.prover.merge(task, &[child(0), child(1)], cancelled)
    }

    pub(super) fn input(&self, leaf: Position) -> LeafInput {
        self.sample.leaf_input(&self.manifest, leaf.index)
    }

    pub(super) fn job(&self, position: Position) -> &Job {
        &self.jobs[self.slot(position)]
    }

    /// A leaf, a merge of leaves, and the root.
    pub(super) fn one_of_each_level(&self) -> impl Iterator<Item = &Job> {
        (0..=self.profile.depth.get()).map(|level| self.job(Position { level, index: 0 }))
    }

    pub(super) fn final_proof(&self, rig: &Rig) -> Result<Bytes, CheckError> {
        let parts = rig.checker.parts(self.manifest.tree()).into_iter();
        let parts: Vec<_> = parts.map(|part| self.job(part.position).proof.bytes.clone()).collect();
        rig.checker.assemble(self.manifest.tree(), &parts)
    }

    /// Checks `proof` as this batch's final one.
    pub(super) fn check_final(&self, rig: &Rig, proof: &[u8]) -> Result<State, CheckError> {
        let Self { profile, batch, sample: Sample { transactions, .. }, manifest, .. } = self;
        rig.checker.check_final(
            profile,
            manifest.tree(),
            *batch,
            manifest.start,
            transactions,
            proof,
        )
    }

    /// The same transactions with two that differ changed over, which is still well formed.
    pub(super) fn reordered(&self, first: usize) -> Option<Transactions> {
        let mut all: Vec<_> = self.sample.transactions.iter().collect();
        let other = (0..all.len()).rfind(|&other| all[other] != all[first])?;
        all.swap(first, other);
        let reordered = Transactions::new(all).ok()?;
        match self.sample.transactions.plan() {
            Some(plan) => reordered.with_plan(plan.clone()).ok(),
            None => Some(reordered),
        }
    }

    pub(super) fn task(&self, position: Position) -> Task {
        let children =
            self.manifest.tree().children(position).map(|pair| pair.map(|child| self.job(child)));
        let statement = match children.map(|pair| pair.map(|job| &job.proof.task.statement)) {
            None => self.manifest.leaf_statement(self.batch, position.index),
            Some([left, right]) => {
                self.manifest.merge_statement(left, right).expect("one manifest's statements chain")
            }
        };
        let prover =
            Address(std::array::from_fn(|byte| (0xa0 + 7 * byte + self.slot(position)) as u8));
        let children = children.map(|pair| pair.map(|job| job.id));
        Task { profile: self.profile.clone(), statement, children, prover }
    }

    fn slot(&self, position: Position) -> usize {
        self.manifest.tree().slot(position).expect("the kit asks only for jobs of its own tree")
    }
}
