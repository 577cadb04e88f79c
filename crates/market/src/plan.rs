//! What the market keeps of an operator's plan, and which of its witnesses have come.

use std::collections::BTreeSet;

use coppice_pages::{Page, PagedSet};
use coppice_proof::{Plan, PlannedLeaf};
use serde::{Deserialize, Serialize};

use crate::Blob;

/// Each leaf's budget and witness, from the left. It is empty for a batch without a plan. The
/// manifest has the rest of the plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafPlans(pub Vec<LeafPlan>);

/// What a planned leaf's prover needs besides the leaf's transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafPlan {
    /// See [`PlannedLeaf::budget`].
    pub budget: u64,
    /// See [`PlannedLeaf::witness`].
    pub witness: Option<Blob>,
}

impl LeafPlan {
    /// The size of its witness, or zero.
    pub fn witness_bytes(self) -> u64 {
        self.witness.map_or(0, |witness| witness.size)
    }
}

impl LeafPlans {
    /// Those of a batch that has this `plan`, or none.
    pub fn of(plan: Option<&Plan>) -> LeafPlans {
        let leaf = |&PlannedLeaf { budget, witness, .. }| LeafPlan { budget, witness };
        LeafPlans(plan.into_iter().flat_map(|plan| &plan.leaves).map(leaf).collect())
    }

    /// The size of all witnesses. One that several leaves share is stored, and paid for, once.
    pub fn witness_bytes(&self) -> u64 {
        total_size(&self.witnesses())
    }

    /// Each different witness.
    pub fn witnesses(&self) -> BTreeSet<Blob> {
        self.0.iter().filter_map(|leaf| leaf.witness).collect()
    }
}

fn total_size(blobs: &BTreeSet<Blob>) -> u64 {
    blobs.iter().map(|blob| blob.size).fold(0, u64::saturating_add)
}

/// An accepted batch's plan. A leaf whose witness is awaited has never been offered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPlan {
    leaves: Page<LeafPlans>,
    /// The leaves whose witnesses no majority has stored yet.
    awaiting: PagedSet<u16>,
    /// The size of all its witnesses, and of the awaited ones.
    pub(crate) witness_bytes: u64,
    pub(crate) awaited_bytes: u64,
}

impl BatchPlan {
    pub(crate) fn new(leaves: LeafPlans) -> BatchPlan {
        let with_witness = (0..).zip(&leaves.0).filter(|(_, leaf)| leaf.witness.is_some());
        let (awaiting, witness_bytes) =
            (with_witness.map(|it| it.0).collect(), leaves.witness_bytes());
        BatchPlan { leaves: leaves.into(), awaiting, witness_bytes, awaited_bytes: witness_bytes }
    }

    pub(crate) fn leaf(&self, index: u16) -> Option<LeafPlan> {
        self.leaves.0.get(usize::from(index)).copied()
    }

    pub(crate) fn awaiting(&self) -> &PagedSet<u16> {
        &self.awaiting
    }

    /// Whether `witness` is stored. Nothing if the plan does not name it.
    pub(crate) fn is_stored(&self, witness: Blob) -> Option<bool> {
        self.leaves_with(witness).next().map(|leaf| !self.awaiting.contains(&leaf))
    }

    /// Notes that an awaited `witness` is stored, and returns the leaves that it makes ready.
    pub(crate) fn note_stored(&mut self, witness: Blob) -> Vec<u16> {
        let ready = Vec::from_iter(self.leaves_with(witness));
        ready.iter().for_each(|leaf| assert!(self.awaiting.remove(leaf), "it was awaited"));
        self.awaited_bytes = self.awaited_bytes.saturating_sub(witness.size);
        ready
    }

    /// The witness of one leaf, if it has one that is stored.
    pub(crate) fn stored_witness(&self, index: u16) -> Option<Blob> {
        self.leaf(index)?.witness.filter(|_| !self.awaiting.contains(&index))
    }

    fn leaves_with(&self, witness: Blob) -> impl Iterator<Item = u16> {
        (0..).zip(&self.leaves.0).filter(move |it| it.1.witness == Some(witness)).map(|it| it.0)
    }
}
