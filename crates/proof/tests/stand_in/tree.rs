//! A batch that honest provers have proved from its leaves to its root.

use bytes::Bytes;
use coppice_proof::*;

pub(crate) const START: State = State(Digest::ZERO);
pub(crate) const NEVER: Cancelled<'static> = &|| false;

/// So little work that the puzzle is at its easiest, where a forger has the best odds.
pub(crate) fn settings() -> StandInSettings {
    StandInSettings::new(Work(2), Work(1))
}

pub(crate) fn batch(rollup: &str, sequence: u64) -> BatchId {
    BatchId::new(rollup.parse().expect("a valid name"), Sequence(sequence))
}

pub(crate) fn payments(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("payment {number}")).collect()
}

pub(crate) fn at(level: u8, index: u16) -> Position {
    Position { level, index }
}

pub(crate) fn solve(task: &Task) -> Bytes {
    StandIn::default().solve(task, NEVER).expect("the profile is valid")
}

pub(crate) fn system_of(profile: &Profile) -> StandIn {
    StandIn::default().named(profile.system).expect("a stand-in's profile")
}

#[track_caller]
pub(crate) fn assert_rejected<T: std::fmt::Debug>(outcome: Result<T, CheckError>) {
    assert!(matches!(outcome, Err(CheckError::Rejected(_))), "{outcome:?}");
}

pub(crate) struct ProvedTree {
    pub(crate) profile: Profile,
    pub(crate) batch: BatchId,
    pub(crate) transactions: Transactions,
    pub(crate) manifest: Manifest,
    proofs: Vec<Proof>,
}

impl ProvedTree {
    /// Kestrel's batch 7, in eight leaves.
    pub(crate) fn small() -> Self {
        let depth = Depth::new(3).expect("a valid depth");
        Self::prove(settings().profile(depth), batch("kestrel", 7), &payments(20))
    }

    pub(crate) fn prove(profile: Profile, batch: BatchId, transactions: &[String]) -> Self {
        Self::prove_encoded(profile, batch, Transactions::new(transactions).expect("a valid batch"))
    }

    pub(crate) fn prove_encoded(
        profile: Profile,
        batch: BatchId,
        transactions: Transactions,
    ) -> Self {
        Self::prove_in(profile.depth.tree(), &profile, batch, transactions)
    }

    pub(crate) fn prove_in(
        shape: Tree,
        profile: &Profile,
        batch: BatchId,
        transactions: Transactions,
    ) -> Self {
        let (system, profile) = (system_of(profile), profile.for_tree(shape));
        let manifest =
            system.describe(&profile, shape, START, &transactions).expect("a valid profile");
        let mut tree = Self { profile, batch, transactions, manifest, proofs: Vec::new() };
        for position in shape.positions() {
            let proof = tree.prove_job(position).expect("an honest job is provable");
            tree.proofs.push(proof);
        }
        tree
    }

    fn prove_job(&self, position: Position) -> Result<Proof, ProveError> {
        let system = system_of(&self.profile);
        let (profile, prover) =
            (self.profile.for_job(&self.manifest, position), Address([position.index as u8; 20]));
        let Some(children) = self.manifest.tree().children(position) else {
            let statement = self.manifest.leaf_statement(self.batch, position.index);
            let task = Task { profile, statement, children: None, prover };
            let input = &self.transactions.bytes()[self.manifest.input_range(position.index)];
            let input = Bytes::copy_from_slice(input).into();
            return Ok(Proof { bytes: system.prove_leaf(&task, &input, NEVER)?, task });
        };
        let [left, right] = children.map(|child| self.proof(child));
        let statement = Statement::merge(&left.task.statement, &right.task.statement);
        let statement = statement.map_err(CheckError::rejected)?;
        let task =
            Task { profile, statement, children: Some(children.map(|c| self.id(c))), prover };
        Ok(Proof { bytes: system.merge(&task, &[left, right], NEVER)?, task })
    }

    pub(crate) fn proof(&self, position: Position) -> Proof {
        self.proofs[self.manifest.tree().slot(position).expect("a job of this tree")].clone()
    }

    pub(crate) fn id(&self, position: Position) -> ProofId {
        let Proof { task, bytes } = self.proof(position);
        system_of(&self.profile).check(&task, &bytes).expect("an honest proof passes")
    }

    /// The final proof, with `replacements` in place of the honest proofs of their jobs.
    pub(crate) fn final_proof(&self, replacements: &[(Position, Bytes)]) -> Bytes {
        let system = StandIn::default();
        let part = |Part { position, prefix }| {
            let replacement = replacements.iter().find(|(replaced, _)| *replaced == position);
            let bytes = replacement.map_or(self.proof(position).bytes, |(_, bytes)| bytes.clone());
            bytes.slice(..prefix)
        };
        let parts: Vec<_> = system.parts(self.manifest.tree()).into_iter().map(part).collect();
        system.assemble(self.manifest.tree(), &parts).expect("every part is there")
    }

    pub(crate) fn check_final(&self, proof: &[u8]) -> Result<State, CheckError> {
        system_of(&self.profile).check_final(
            &self.profile,
            self.manifest.tree(),
            self.batch,
            START,
            &self.transactions,
            proof,
        )
    }
}
