//! A small batch with which a proof system is timed and tested.

use bytes::Bytes;

use crate::{
    Address, BatchId, CheckError, Depth, Digest, GuestProgram, LeafInput, Manifest, Position,
    Profile, ProofSystem, Sequence, Settings, State, Task, Transactions, Work,
};

/// A batch that a proof system can prove, with everything that its rollup would supply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    /// What the rollup would register.
    pub settings: Settings,
    /// The program that the settings name.
    pub program: Option<GuestProgram>,
    /// The state before the batch.
    pub start: State,
    /// The transactions, with their plan if the system needs one.
    pub transactions: Transactions,
    /// Each leaf's witness, from the left. Empty if no leaf has one.
    pub witnesses: Vec<Bytes>,
}

impl Sample {
    /// `transactions` from the zero state, for a system that has no sample of its own.
    pub fn plain(settings: Settings, transactions: Transactions) -> Self {
        let start = State(Digest::ZERO);
        Self { settings, program: None, start, transactions, witnesses: Vec::new() }
    }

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

    /// The input of leaf `index`, given this batch's `manifest`. Panics if there is no such leaf.
    pub fn leaf_input(&self, manifest: &Manifest, index: u16) -> LeafInput {
        let planned = self.transactions.plan().and_then(|plan| plan.leaves.get(usize::from(index)));
        LeafInput {
            transactions: self.transactions.bytes().slice(manifest.input_range(index)),
            witness: self.witnesses.get(usize::from(index)).cloned().unwrap_or_default(),
            budget: planned.map_or(0, |leaf| leaf.budget),
            program: self.program.clone(),
        }
    }
}
