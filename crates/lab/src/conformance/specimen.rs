//! The batch that the kit proves, and then uses for every other test.

use std::collections::BTreeMap;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use coppice_proof::{
    Address, BatchId, Blob, Cancelled, CheckError, GuestProgram, Manifest, Position, Profile,
    Proof, ProofId, ProofSystem, ProveError, Sequence, State, Task, Transactions,
};

use super::honest::check_meanwhile;
use super::{NEVER, Options, Rig};

pub(super) struct Specimen {
    pub(super) profile: Profile,
    pub(super) batch: BatchId,
    pub(super) transactions: Transactions,
    pub(super) manifest: Manifest,
    pub(super) witnesses: BTreeMap<Blob, Bytes>,
    /// Level by level from the leaves. Each is the work of another prover.
    pub(super) jobs: Vec<Job>,
    /// What went wrong with the checks that were made while the root was proved.
    pub(super) held_up: Option<String>,
}

pub(super) struct Job {
    pub(super) proof: Proof,
    pub(super) id: ProofId,
}

impl Specimen {
    /// Proves the kit's batch.
    pub(super) fn prove(rig: &Rig) -> Result<Self> {
        let Options { settings, depth, transactions, guest, .. } = rig.options.clone();
        let profile = Profile { system: rig.checker.name(), depth, settings };
        let declared = rig.checker.validate(&profile);
        let declared = declared.context("its profile is refused; try other --settings")?.program;
        let given = guest.as_ref().map(GuestProgram::blob);
        ensure!(
            declared == given,
            "it declares the program {declared:?}, and --guest is {given:?}"
        );
        let specimen = Self::describe(rig, profile, transactions)?;
        let specimen = specimen.map_err(|reason| anyhow!("{reason}; try other --transactions"))?;
        specimen.prove_all(rig)
    }

    /// A batch with no job proved yet, or the reason why the kit cannot prove it.
    pub(super) fn describe(
        rig: &Rig,
        profile: Profile,
        transactions: Transactions,
    ) -> Result<Result<Self, String>> {
        let manifest = match rig.checker.describe(&profile, rig.options.start, &transactions) {
            Err(CheckError::Rejected(why)) => {
                return Ok(Err(format!("it rejects the batch: {why}")));
            }
            answer => answer.context("the batch cannot be described")?,
        };
        let witnesses: BTreeMap<_, _> =
            rig.options.witnesses.iter().map(|bytes| (Blob::of(bytes), bytes.clone())).collect();
        if let Some((leaf, name)) = manifest.witnesses().find(|it| !witnesses.contains_key(&it.1)) {
            return Ok(Err(format!("no --witness has the digest {}, for job {leaf}", name.digest)));
        }
        let batch = BatchId::new("conformance".parse()?, Sequence(7));
        let (jobs, held_up) = (Vec::new(), None);
        Ok(Ok(Self { profile, batch, transactions, manifest, witnesses, jobs, held_up }))
    }

    /// Proves every job, level by level. While it proves the root it also checks a leaf.
    pub(super) fn prove_all(mut self, rig: &Rig) -> Result<Self> {
        let depth = self.profile.depth;
        for level in 0..depth.get() {
            let positions = Vec::from_iter(depth.positions().filter(|it| it.level == level));
            for at_once in positions.chunks(rig.options.jobs.get()) {
                let jobs: Result<Vec<_>> = thread::scope(|scope| {
                    let this = &self;
                    let begin = |&at| scope.spawn(move || this.work(rig, this.task(at)));
                    let threads: Vec<_> = at_once.iter().map(begin).collect();
                    threads.into_iter().map(|it| it.join().expect("a call never panics")).collect()
                });
                self.jobs.extend(jobs?);
            }
        }
        let (root, held_up) = thread::scope(|scope| {
            let root = scope.spawn(|| self.work(rig, self.task(depth.root())));
            let leaf = self.jobs.first().map(|job| &job.proof);
            let held_up = leaf.and_then(|it| check_meanwhile(rig, it, || root.is_finished()).err());
            (root.join().expect("a call never panics"), held_up.map(|error| format!("{error:#}")))
        });
        self.jobs.push(root?);
        Ok(Self { held_up, ..self })
    }

    /// Proves `task` honestly, and checks the proof.
    pub(super) fn work(&self, rig: &Rig, task: Task) -> Result<Job> {
        let position = task.statement.job.position;
        let bytes = self.prove_as(rig, &task, position, NEVER);
        let bytes = bytes.with_context(|| format!("job {position} cannot be proved"))?;
        let id = rig.checker.check(&task, &bytes);
        let id = id.with_context(|| format!("the proof of job {position} fails its check"))?;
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
        let guest = rig.options.guest.as_ref();
        let Some(children) = position.children() else {
            let (input, witness) = (self.input(position), self.witness(position));
            return rig.prover.prove_leaf(task, input, witness, guest, cancelled);
        };
        let child = |side: usize| {
            let named =
                self.jobs.iter().find(|job| task.children.is_some_and(|it| it[side] == job.id));
            named.unwrap_or(self.job(children[side])).proof.clone()
        };
        rig.prover.merge(task, &[child(0), child(1)], guest, cancelled)
    }

    pub(super) fn input(&self, leaf: Position) -> &[u8] {
        &self.transactions.bytes()[self.manifest.input_range(leaf.index)]
    }

    pub(super) fn witness(&self, leaf: Position) -> &[u8] {
        self.manifest.witness(leaf).map_or(&[], |name| &self.witnesses[&name])
    }

    pub(super) fn job(&self, position: Position) -> &Job {
        &self.jobs[self.slot(position)]
    }

    /// A leaf, a merge of leaves, and the root.
    pub(super) fn one_of_each_level(&self) -> impl Iterator<Item = &Job> {
        (0..=self.profile.depth.get()).map(|level| self.job(Position { level, index: 0 }))
    }

    pub(super) fn final_proof(&self, rig: &Rig) -> Result<Bytes, CheckError> {
        let parts = rig.checker.parts(&self.profile).into_iter();
        let parts: Vec<_> = parts.map(|part| self.job(part.position).proof.bytes.clone()).collect();
        rig.checker.assemble(&self.profile, &parts)
    }

    /// Checks `proof` as this batch's final one.
    pub(super) fn check_final(&self, rig: &Rig, proof: &[u8]) -> Result<State, CheckError> {
        let Self { profile, batch, transactions, manifest, .. } = self;
        rig.checker.check_final(profile, *batch, manifest.start, transactions, proof)
    }

    /// The same transactions with two that differ changed over, which is still well formed.
    pub(super) fn reordered(&self, first: usize) -> Option<Transactions> {
        let mut all: Vec<_> = self.transactions.iter().collect();
        let other = (0..all.len()).rfind(|&other| all[other] != all[first])?;
        all.swap(first, other);
        Transactions::new(all).ok()
    }

    pub(super) fn task(&self, position: Position) -> Task {
        let children = position.children().map(|pair| pair.map(|child| self.job(child)));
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
        self.profile.depth.slot(position).expect("the kit asks only for jobs of its own tree")
    }
}
