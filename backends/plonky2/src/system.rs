//! The circuits, behind Coppice's [`ProofSystem`].

use std::num::NonZeroUsize;
use std::sync::OnceLock;

use bytes::Bytes;
use coppice_proof::{
    BatchId, Cancelled, CheckError, Declaration, Digest, LeafInput, Manifest, Profile, Proof,
    ProofId, ProofSystem, ProveError, SpanTask, State, SystemName, Task, Transactions, Tree,
};

use crate::batch::{self, Share};
use crate::circuit::leaf::LeafCircuit;
use crate::circuit::merge::MergeCircuit;
use crate::circuit::{Circuit, Claim, Snark};
use crate::keys::{self, LEVELS, key};
use crate::{envelope, interrupt};

/// A leaf's proof has 128,948 bytes and is checked in 6 ms, and a merge's 134,820 bytes in 11 ms.
const DECLARATION: Declaration = Declaration {
    proof_bytes: 132_000,
    max_proof_bytes: envelope::MOST_BYTES as u64,
    check_micros: 8_500,
};

/// The proof system. It builds each level's circuit when it first has to prove there, and keeps it.
#[derive(Debug)]
pub struct Plonky2 {
    threads: NonZeroUsize,
    leaf: OnceLock<LeafCircuit>,
    merges: [OnceLock<MergeCircuit>; LEVELS - 1],
}

impl Plonky2 {
    /// A system that gives each proof so many `threads`.
    pub fn new(threads: NonZeroUsize) -> Self {
        Self { threads, leaf: OnceLock::new(), merges: Default::default() }
    }

    /// Builds the circuits that three jobs in four need, so that no lease pays for that.
    pub fn warm_up(&self) -> Result<(), ProveError> {
        interrupt::run(self.threads, &|| false, || {
            ensure_pinned(&self.leaf_circuit().circuit, 0)?;
            ensure_pinned(&self.merge_circuit(1).circuit, 1)
        })
    }

    pub(crate) fn leaf_circuit(&self) -> &LeafCircuit {
        self.leaf.get_or_init(LeafCircuit::build)
    }

    pub(crate) fn merge_circuit(&self, level: u8) -> &MergeCircuit {
        self.merges[usize::from(level - 1)].get_or_init(|| MergeCircuit::build(key(level - 1)))
    }

    /// The level of `task`, if its tree has such a job.
    fn admit(&self, task: &Task) -> Result<u8, CheckError> {
        self.validate(&task.profile)?;
        let position = task.statement.job.position;
        let slot = task.profile.depth.tree().slot(position);
        slot.map(|_| position.level).ok_or(CheckError::rejected("the tree has no such job"))
    }

    fn open(&self, task: &Task, proof: &[u8]) -> Result<Snark, CheckError> {
        self.admit(task)?;
        envelope::open(task, proof)
    }
}

impl ProofSystem for Plonky2 {
    fn name(&self) -> SystemName {
        "plonky2".parse().expect("that is a name")
    }

    fn identity(&self) -> Digest {
        keys::identity()
    }

    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        if profile.depth.tree().is_uneven() {
            return Err(only_full_trees());
        }
        if profile.system != self.name() {
            return Err(CheckError::rejected("this is not a profile for plonky2"));
        }
        if !profile.settings.as_bytes().is_empty() {
            return Err(CheckError::rejected("plonky2 takes no settings"));
        }
        Ok(())
    }

    fn validate_start(&self, profile: &Profile, start: State) -> Result<(), CheckError> {
        self.validate(profile)?;
        batch::check_state(start)
    }

    fn declare(&self, _profile: &Profile) -> Result<Option<Declaration>, CheckError> {
        Ok(Some(DECLARATION))
    }

    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.validate(profile)?;
        if tree.is_uneven() {
            return Err(only_full_trees());
        }
        batch::describe(profile.depth, start, transactions)
    }

    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        if self.admit(task)? != 0 {
            return Err(CheckError::rejected("this job is not a leaf").into());
        }
        let (claim, share) = (Claim::of(task)?, Share::decode(input.transactions.clone())?);
        interrupt::run(self.threads, cancelled, || {
            let leaf = self.leaf_circuit();
            ensure_pinned(&leaf.circuit, 0)?;
            let proof = leaf.prove(claim, &share.transactions());
            let refusal = CheckError::rejected("the transactions do not prove this statement");
            Ok(envelope::wrap(task, &proof.map_err(|_| refusal)?))
        })
    }

    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let (level, claim) = (self.admit(task)?, Claim::of(task)?);
        // The circuit would refuse any others, but they might not even have the shape of its wires.
        let [left, right] = children;
        let positions = [left, right].map(|child| child.task.statement.job.position);
        if task.profile.depth.tree().children(task.statement.job.position) != Some(positions) {
            return Err(CheckError::rejected("these are not this job's children").into());
        }
        let children = [self.open(&left.task, &left.bytes)?, self.open(&right.task, &right.bytes)?];
        interrupt::run(self.threads, cancelled, || {
            let merge = self.merge_circuit(level);
            ensure_pinned(&merge.circuit, level)?;
            let proof = merge.prove(claim, &children);
            let refusal = CheckError::rejected("the children add up to another statement");
            Ok(envelope::wrap(task, &proof.map_err(|_| refusal)?))
        })
    }

    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        self.open(task, proof)?;
        Ok(Claim::of(task)?.id())
    }

    fn check_span(&self, span: &SpanTask, proof: &[u8]) -> Result<ProofId, CheckError> {
        span.check_children(|task| Ok(Claim::of(task)?.id()))?;
        self.check(&span.top, proof)
    }

    fn checks_spans(&self) -> bool {
        true
    }

    fn check_final(
        &self,
        profile: &Profile,
        tree: Tree,
        batch: BatchId,
        start: State,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        let header = envelope::header(proof);
        let (prover, children) = header.ok_or(CheckError::rejected("the proof is too short"))?;
        let manifest = self.describe(profile, tree, start, transactions)?;
        let statement = batch::root_statement(batch, profile.depth, &manifest);
        let children = (!statement.job.position.is_leaf()).then_some(children);
        self.open(&Task { profile: profile.clone(), statement, children, prover }, proof)?;
        Ok(manifest.end())
    }
}

/// A proof from any other circuit would be slashed as a forgery, so it is better not to make one.
fn ensure_pinned(circuit: &Circuit, level: u8) -> Result<(), CheckError> {
    if circuit.key() == *key(level) {
        return Ok(());
    }
    Err(CheckError::Unavailable(format!(
        "the circuit for level {level} is not the one in keys.bin"
    )))
}

/// A merge's circuit checks two proofs of the level below, and keys are pinned for nine levels.
fn only_full_trees() -> CheckError {
    CheckError::rejected("plonky2 proves only trees of 1, 2, 4, ... 256 leaves")
}
