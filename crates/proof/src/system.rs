//! The seam between the network and whatever makes its proofs.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Address, BatchId, Cancelled, CheckError, Declaration, Depth, Digest, GuestProgram, LeafInput,
    Manifest, Position, Profile, ProofId, ProveError, RollupName, Sample, Sequence, SpanTask,
    State, SystemName, Task, Transactions, Tree, Work,
};

/// A way to prove statements and to check the proofs.
///
/// Every method may block on the CPU, and none may panic, whatever bytes it is given. All but the
/// ones that can be cancelled are pure functions of their arguments, since coordinators must agree.
pub trait ProofSystem: fmt::Debug + Send + Sync {
    /// The name by which rollups choose this system.
    fn name(&self) -> SystemName;

    /// Commits to what passes a check: a hash of the verifying keys. The genesis file pins it.
    fn identity(&self) -> Digest;

    /// Whether it proves [uneven](Tree::is_uneven) trees. A backend that does not is never shown one.
    fn takes_uneven_trees(&self) -> bool {
        false
    }

    /// Whether a rollup may register `profile`.
    fn validate(&self, profile: &Profile) -> Result<(), CheckError>;

    /// Whether it may also register this `start`. A system that takes any state can leave this out.
    fn validate_start(&self, profile: &Profile, _start: State) -> Result<(), CheckError> {
        self.validate(profile)
    }

    /// The size and check cost of the proofs under a valid `profile`. If the system declares
    /// nothing, each job reserves space for the longest proof that the network allows.
    fn declare(&self, _profile: &Profile) -> Result<Option<Declaration>, CheckError> {
        Ok(None)
    }

    /// Whether [`describe`](Self::describe) may be given a batch that has a [plan](crate::Plan).
    fn takes_plans(&self) -> bool {
        false
    }

    /// Says what each leaf has to prove and what that costs, or rejects the batch. A fixed circuit
    /// runs `transactions` from `start`. A zkVM runs nothing here: see [`Manifest::from_plan`].
    /// The `profile` has the depth of the batch's `tree`.
    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError>;

    /// Validates `profile`, since a batch may have another depth than its rollup, and then describes
    /// the batch. A remote system holds a crash against that rollup alone.
    fn describe_for(
        &self,
        _rollup: RollupName,
        profile: &Profile,
        tree: Tree,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.validate(profile)?;
        if let Some(plan) = transactions.plan() {
            let (planned, leaves) = (plan.leaves.len(), usize::from(tree.leaves()));
            if !self.takes_plans() {
                return Err(CheckError::takes_no_plans());
            }
            if planned != leaves {
                let reason = format!("the plan has {planned} leaves, and the batch has {leaves}");
                return Err(CheckError::Rejected(reason));
            }
        }
        self.describe(profile, tree, start, transactions)
    }

    /// The key that a rollup registers with `program`: see [`Settings::own`](crate::Settings::own).
    fn program_key(&self, _program: &GuestProgram, _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        Err(CheckError::takes_no_programs().into())
    }

    /// A small batch of so many `leaves`, at most four, for timing and testing this system. A system
    /// that can prove any text from the zero state, with no settings, needs none.
    fn sample(&self, _leaves: u16) -> Result<Option<Sample>, CheckError> {
        Ok(None)
    }

    /// Runs a leaf within its budget, without proving it. A prover does this before it risks a bond.
    /// A rejection says why the leaf cannot be proved, in words for its operator.
    fn execute_leaf(&self, _: &Task, _: &LeafInput, _: Cancelled<'_>) -> Result<(), ProveError> {
        Ok(())
    }

    /// Proves a leaf. An `input` that does not give the task's statement is rejected.
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError>;

    /// Proves a merge from its left and right child, which the caller has checked.
    fn merge(
        &self,
        task: &Task,
        children: &[Proof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError>;

    /// Checks that `proof` is the work that `task` asks for.
    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError>;

    /// Checks the top's `proof`, and that each inner job is its prover's own: see [`SpanTask::check_children`].
    /// A system that cannot tell leaves this out. A staller can then deliver a merge of its rivals' proofs.
    fn check_span(&self, span: &SpanTask, proof: &[u8]) -> Result<ProofId, CheckError> {
        self.check(&span.top, proof)
    }

    /// Whether [`check_span`](Self::check_span) looks at the inner jobs.
    fn checks_spans(&self) -> bool {
        false
    }

    /// Zero for a recursive system, whose final proof is the root's proof. Otherwise the final
    /// proof is this many bytes from the start of every job's proof, in the order of
    /// [`Tree::positions`](crate::Tree::positions).
    ///
    /// It is a constant, so that a backend that is down never holds up a batch that is proved.
    fn seal_bytes(&self) -> u32 {
        0
    }

    /// The `length` bytes that follow the seal in the proof with this `id`, if they depend on nothing
    /// else. With them, a copy of a final proof can be checked against the digests of its parts.
    fn padding(&self, _id: ProofId, _length: usize) -> Option<Vec<u8>> {
        None
    }

    /// What a batch's final proof needs of its accepted proofs.
    fn parts(&self, tree: Tree) -> Vec<Part> {
        match self.seal_bytes() as usize {
            0 => vec![Part { position: tree.root(), prefix: usize::MAX }],
            prefix => tree.positions().map(|position| Part { position, prefix }).collect(),
        }
    }

    /// Builds a batch's final proof from the bytes of its parts, in their order. A whole proof may
    /// stand where only a prefix was asked for.
    fn assemble(&self, tree: Tree, parts: &[Bytes]) -> Result<Bytes, CheckError> {
        let length = self.seal_bytes() as usize;
        if let (0, [root]) = (length, parts) {
            return Ok(root.clone());
        }
        let seals: Option<Vec<_>> = parts.iter().map(|part| part.get(..length)).collect();
        seals
            .filter(|seals| length > 0 && seals.len() == tree.jobs())
            .map(|seals| seals.concat().into())
            .ok_or_else(|| CheckError::rejected("a final proof needs each of its parts"))
    }

    /// Checks that `proof` covers exactly `transactions`, run from `start`, and returns the state
    /// after them. Every argument but `proof` must come from the checker's own records.
    fn check_final(
        &self,
        profile: &Profile,
        tree: Tree,
        batch: BatchId,
        start: State,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError>;

    /// Whether its work is done by another program, which may hang or die.
    fn is_remote(&self) -> bool {
        false
    }

    /// Why it is not fit for work just now, if it is not. This never blocks.
    fn outage(&self) -> Option<String> {
        None
    }

    /// Says that it has let a job down. A remote system is then out until it has passed a test.
    fn doubt(&self) {}

    /// Replaces a remote system's process, with no test. Calls that are open fail.
    fn restart(&self) {}

    /// How many processes a remote system has had, which names the present one. This never blocks.
    fn starts(&self) -> u64 {
        0
    }

    /// Waits until a remote system's program has first started, or failed to.
    fn wait_until_started(&self) {}

    /// The GPUs on which it proves, if whoever gives it a job must choose one.
    fn gpus(&self) -> &[Gpu] {
        &[]
    }
}

/// One GPU of a server, with the backend's process that runs on it.
#[derive(Clone, Debug)]
pub struct Gpu {
    /// The driver's name for it.
    pub id: String,
    /// How many jobs its memory holds.
    pub slots: usize,
    /// Proves on this GPU alone.
    pub system: Arc<dyn ProofSystem>,
}

impl Sample {
    /// The task, the input and the work of this batch as a tree of one leaf.
    pub fn only_leaf(
        &self,
        system: &dyn ProofSystem,
    ) -> Result<(Task, LeafInput, Work), CheckError> {
        let depth = Depth::new(0).expect("a tree may be one leaf");
        let profile = Profile { system: system.name(), depth, settings: self.settings.clone() };
        let manifest =
            system.describe(&profile, profile.depth.tree(), self.start, &self.transactions)?;
        let batch = BatchId::new("sample".parse().expect("that is a name"), Sequence(0));
        let statement = manifest.leaf_statement(batch, 0);
        let task = Task { profile, statement, children: None, prover: Address::ZERO };
        Ok((task, self.leaf_input(&manifest, 0), manifest.work(Position::leaf(0))))
    }
}

/// A job's proof, with what it takes to check it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proof {
    /// What it proves, and whose work it is.
    pub task: Task,
    /// The proof itself.
    pub bytes: Bytes,
}

/// The beginning of one accepted proof, which goes into the final proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    /// The job whose proof is needed.
    pub position: Position,
    /// How many of its first bytes are needed, at most.
    pub prefix: usize,
}

/// The proof systems of one network, by name. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Systems(Arc<BTreeMap<SystemName, Arc<dyn ProofSystem>>>);

impl Systems {
    /// Adds `system`, in place of any other of its name.
    #[must_use]
    pub fn with(mut self, system: impl ProofSystem + 'static) -> Self {
        Arc::make_mut(&mut self.0).insert(system.name(), Arc::new(system));
        self
    }

    /// Adds each of `more`, in place of any other of its name.
    pub fn extend(&mut self, more: &Systems) {
        Arc::make_mut(&mut self.0).extend(BTreeMap::clone(&more.0));
    }

    /// Only those whose names are `wanted`.
    #[must_use]
    pub fn only(mut self, wanted: impl Fn(SystemName) -> bool) -> Self {
        Arc::make_mut(&mut self.0).retain(|&name, _| wanted(name));
        self
    }

    /// Every system's name, in order.
    pub fn names(&self) -> impl Iterator<Item = SystemName> {
        self.0.keys().copied()
    }

    /// Waits until every program has first started, or failed to.
    pub fn wait_until_started(&self) {
        self.iter().for_each(|system| system.wait_until_started());
    }

    /// Every system, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<dyn ProofSystem>> {
        self.0.values()
    }

    /// The system called `name`. Asking for one that the network lacks is bad input.
    pub fn get(&self, name: SystemName) -> Result<&Arc<dyn ProofSystem>, CheckError> {
        self.0.get(&name).ok_or_else(|| {
            CheckError::Rejected(format!("this network has no proof system called \"{name}\""))
        })
    }
}
