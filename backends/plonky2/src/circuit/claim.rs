//! A proof's public inputs: its whole [`Task`], as field elements.

use std::array;

use coppice_proof::{CheckError, Digest, ProofId, Statement, Task};
use plonky2::field::types::Field;
use plonky2::hash::poseidon::PoseidonHash;
use plonky2::iop::target::Target;
use plonky2::plonk::config::Hasher;

use super::hash::pack;
use super::{Builder, Element, from_digest, to_digest};

/// What a proof claims, as values or as a circuit's wires. Its level is not here: its key says that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim<T = Element> {
    /// A digest of the rollup's name, the batch's number and the profile.
    pub batch: [T; 5],
    /// The job's place in its level.
    pub index: T,
    pub transactions: [T; 4],
    pub before: [T; 4],
    pub after: [T; 4],
    /// The ids of a merge's children. A leaf has zeroes.
    pub children: [[T; 4]; 2],
    /// No constraint mentions it, but every challenge in the proof depends on it.
    pub prover: [T; 3],
}

impl<T: Copy> Claim<T> {
    /// Fills it from `next`, in the order of [`Self::to_vec`].
    fn from_fn(mut next: impl FnMut() -> T) -> Self {
        Self {
            batch: array::from_fn(|_| next()),
            index: next(),
            transactions: array::from_fn(|_| next()),
            before: array::from_fn(|_| next()),
            after: array::from_fn(|_| next()),
            children: array::from_fn(|_| array::from_fn(|_| next())),
            prover: array::from_fn(|_| next()),
        }
    }

    pub(crate) fn from_slice(public_inputs: &[T]) -> Self {
        let mut inputs = public_inputs.iter();
        Self::from_fn(|| *inputs.next().expect("every circuit's public inputs are a claim"))
    }

    pub(crate) fn to_vec(self) -> Vec<T> {
        let Self { batch, index, transactions, before, after, children, prover } = self;
        [&batch[..], &[index], &transactions, &before, &after, children.as_flattened(), &prover]
            .concat()
    }
}

impl Claim<Target> {
    pub(crate) fn public_inputs(builder: &mut Builder) -> Self {
        Self::from_fn(|| builder.add_virtual_public_input())
    }
}

impl Claim {
    /// The claim that a proof of `task` must make.
    pub(crate) fn of(task: &Task) -> Result<Self, CheckError> {
        let Statement { job, transactions, before, after } = task.statement;
        let children = match (job.position.is_leaf(), task.children) {
            (true, None) => [[Element::ZERO; 4]; 2],
            (false, Some([left, right])) => [elements(left.0)?, elements(right.0)?],
            _ => return Err(CheckError::rejected("a merge has two children, and a leaf none")),
        };
        let batch = Digest::of_value("plonky2 batch", &(job.batch, &task.profile));
        Ok(Self {
            batch: packed(batch.as_bytes()),
            index: Element::from_canonical_u16(job.position.index),
            transactions: elements(transactions)?,
            before: elements(before.0)?,
            after: elements(after.0)?,
            children,
            prover: packed(task.prover.as_bytes()),
        })
    }

    /// The id of every valid proof of this claim. Proving is randomised, and a merge's circuit
    /// cannot afford to hash its children's bytes, so the id does not depend on those.
    pub(crate) fn id(self) -> ProofId {
        ProofId(to_digest(PoseidonHash::hash_no_pad(&self.to_vec())))
    }
}

fn elements(digest: Digest) -> Result<[Element; 4], CheckError> {
    let hash = from_digest(digest).map(|hash| hash.elements);
    hash.ok_or_else(|| CheckError::Rejected(format!("{digest} is not a Poseidon hash")))
}

fn packed<const N: usize>(bytes: &[u8]) -> [Element; N] {
    Vec::from_iter(pack(bytes)).try_into().expect("the claim has room for exactly these bytes")
}
