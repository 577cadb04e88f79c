//! A rollup with one batch, whose nth leaf has n % 3 + 1 transactions.

use std::time::Duration;

use bytes::Bytes;
use coppice_guest::keccak256;
use coppice_proof::{
    Address, BatchId, Cancelled, CheckError, Digest, GuestProgram, LeafInput, Manifest, Plan,
    PlannedLeaf, Position, Profile, Proof, ProofSystem, ProveError, Sample, Settings, State, Task,
    Transactions, Tree,
};
use coppice_zkvm::{Limits, ZkvmSystem};

use crate::fake::{Fake, FakeOnGpu, chain};

pub(crate) struct Rollup {
    pub(crate) system: ZkvmSystem<Fake>,
    pub(crate) tree: Tree,
    pub(crate) batch: Sample,
}

impl Rollup {
    pub(crate) fn new(program: &'static str, leaves: u16) -> Self {
        Self::within(Limits::new::<Fake>().unwrap(), program, leaves)
    }

    pub(crate) fn on_gpu(program: &'static str, leaves: u16) -> Self {
        Self::within(Limits::new::<FakeOnGpu>().unwrap(), program, leaves)
    }

    pub(crate) fn within(usual: Limits, program: &'static str, leaves: u16) -> Self {
        let execution_time = if program == "spin" { Duration::ZERO } else { usual.execution_time };
        let limits = Limits { execution_memory_bytes: 128 << 20, execution_time, ..usual };
        let (start, key) = (State(Digest([9; 32])), keccak256(program.as_bytes()));
        let (mut state, mut all, mut plan) = (start, Vec::new(), Plan { leaves: Vec::new() });
        for leaf in 0..leaves {
            let transactions = u32::from(leaf) % 3 + 1;
            for _ in 0..transactions {
                let next = all.len().to_string();
                state = State(Digest(chain(state.0.0, &[next.as_bytes()], &[])));
                all.push(next);
            }
            plan.leaves.push(PlannedLeaf {
                transactions,
                after: Some(state),
                budget: 1,
                witness: None,
            });
        }
        let program = GuestProgram::new(program.into());
        let batch = Sample {
            settings: Settings::with_program(program.blob(), &key).unwrap(),
            program: Some(program),
            start,
            transactions: Transactions::new(all).unwrap().with_plan(plan).unwrap(),
            witnesses: Vec::new(),
        };
        Self { system: ZkvmSystem::new(limits), tree: Tree::new(leaves).unwrap(), batch }
    }

    /// The operator states something else about the first leaf.
    pub(crate) fn restated(mut self, change: impl FnOnce(&mut PlannedLeaf)) -> Self {
        let mut plan = self.batch.transactions.plan().unwrap().clone();
        change(&mut plan.leaves[0]);
        self.batch.transactions = self.batch.transactions.without_plan().with_plan(plan).unwrap();
        self
    }

    pub(crate) fn manifest(&self) -> Result<Manifest, CheckError> {
        self.system.describe(&self.profile(), self.tree, self.batch.start, &self.batch.transactions)
    }

    /// What a prover does before it claims the only leaf.
    pub(crate) fn execute(&self) -> Result<(), ProveError> {
        let (task, input, _) = self.batch.only_leaf(&self.system)?;
        self.system.execute_leaf(&task, &input, &|| false)
    }

    pub(crate) fn leaf(&self, index: u16) -> (Task, LeafInput) {
        let (manifest, prover) = (self.manifest().unwrap(), Address::ZERO);
        let statement = manifest.leaf_statement(id(), index);
        let task = Task { profile: self.profile(), statement, children: None, prover };
        (task, self.batch.leaf_input(&manifest, index))
    }

    pub(crate) fn prove_leaf(
        &self,
        index: u16,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let (task, input) = self.leaf(index);
        self.system.prove_leaf(&task, &input, cancelled)
    }

    pub(crate) fn final_proof(&self) -> Result<Bytes, ProveError> {
        Ok(self.root()?.bytes)
    }

    pub(crate) fn root(&self) -> Result<Proof, ProveError> {
        self.prove(&self.manifest()?, self.tree.root())
    }

    pub(crate) fn check_final(
        &self,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        let (start, transactions) = (self.batch.start, transactions.without_plan());
        self.system.check_final(&self.profile(), self.tree, id(), start, &transactions, proof)
    }

    fn prove(&self, manifest: &Manifest, position: Position) -> Result<Proof, ProveError> {
        let (profile, prover) = (self.profile(), Address([position.level; 20]));
        let Some([left, right]) = self.tree.children(position) else {
            let statement = manifest.leaf_statement(id(), position.index);
            let task = Task { profile, statement, children: None, prover };
            let input = self.batch.leaf_input(manifest, position.index);
            return Ok(Proof { bytes: self.system.prove_leaf(&task, &input, &|| false)?, task });
        };
        let children = [self.prove(manifest, left)?, self.prove(manifest, right)?];
        let ids = children.each_ref().map(|it| self.system.check(&it.task, &it.bytes).unwrap());
        let [left, right] = children.each_ref().map(|child| &child.task.statement);
        let statement = manifest.merge_statement(left, right).unwrap();
        let task = Task { profile, statement, children: Some(ids), prover };
        Ok(Proof { bytes: self.system.merge(&task, &children, &|| false)?, task })
    }

    fn profile(&self) -> Profile {
        let settings = self.batch.settings.clone();
        Profile { system: self.system.name(), depth: self.tree.depth(), settings }
    }
}

fn id() -> BatchId {
    "test/0".parse().unwrap()
}
