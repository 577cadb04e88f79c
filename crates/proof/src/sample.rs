//! A small batch with which a proof system is timed and tested.

use bytes::Bytes;

use crate::{Digest, GuestProgram, LeafInput, Manifest, Settings, State, Transactions};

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
