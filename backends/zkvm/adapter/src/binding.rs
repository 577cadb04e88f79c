//! From a task to the claim that its proof must make, and to a guest's inputs.

use bytes::Bytes;
use coppice_guest::{Claim, Hash, Keys, framing, keccak256};
use coppice_proof::{BatchId, CheckError, Profile, Task};

use crate::Coverage;

/// The claim that `task` requires, if it has this `coverage`. It commits to every field of the task.
pub(crate) fn claim(keys: Keys, task: &Task, coverage: &Coverage) -> Result<Claim, CheckError> {
    let Task { profile, statement, children, prover } = task;
    let position = statement.job.position;
    if coverage.digest() != statement.transactions {
        return Err(CheckError::rejected("these are not the job's transactions"));
    }
    if position.is_leaf() != children.is_none() {
        return Err(CheckError::rejected("a merge has two children, and a leaf has none"));
    }
    Ok(Claim {
        keys,
        batch: batch_commitment(profile, statement.job.batch),
        level: position.level,
        index: position.index,
        transactions: coverage.commitment,
        before: statement.before.0.0,
        after: statement.after.0.0,
        children: children.map(|pair| pair.map(|id| id.0.0)).unwrap_or_default(),
        prover: prover.0,
    })
}

/// It names no network, since a task names none.
fn batch_commitment(profile: &Profile, batch: BatchId) -> Hash {
    let (Profile { system, depth, settings }, BatchId { rollup, sequence, epoch }) =
        (profile, batch);
    let (system, rollup) = (system.to_string(), rollup.to_string());
    let fields: [&[u8]; 6] = [
        system.as_bytes(),
        &[depth.get()],
        settings.as_bytes(),
        rollup.as_bytes(),
        &sequence.0.to_be_bytes(),
        &u64::from(epoch.0).to_be_bytes(),
    ];
    keccak256(&framing::encode(fields))
}

/// What `coppice_guest::run` reads.
pub fn leaf_inputs(claim: &Claim, transactions: Bytes, witness: Bytes) -> Vec<Bytes> {
    vec![claim.encode().into(), transactions, witness]
}

/// What the merge program reads before the children's proofs.
pub fn merge_inputs([left, right]: &[Claim; 2], prover: [u8; 20]) -> Vec<Bytes> {
    [left.encode(), right.encode(), prover.to_vec()].map(Bytes::from).into()
}

/// A job's proof. A final proof names its own prover, children, cuts and end state, of which its
/// checker has no other record. Until it is checked, all of it is only its sender's word.
#[derive(Clone, Debug)]
pub struct Envelope<'a> {
    /// What is proved.
    pub claim: Claim,
    /// [`Coverage::cuts`].
    pub cuts: Vec<u32>,
    /// The zkVM's own proof.
    pub proof: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// The claim, the number of cuts, the cuts and the zkVM's proof. Numbers have four bytes.
    pub fn encode(&self) -> Bytes {
        let numbers = [self.cuts.len() as u32].into_iter().chain(self.cuts.iter().copied());
        let cuts = Vec::from_iter(numbers.flat_map(u32::to_be_bytes));
        [&self.claim.encode(), &cuts, self.proof].concat().into()
    }

    /// The inverse of [`Envelope::encode`].
    pub fn decode(bytes: &'a [u8]) -> Result<Self, CheckError> {
        let decode = || {
            let (claim, rest) = bytes.split_at_checked(Claim::BYTES)?;
            let (count, rest) = rest.split_first_chunk()?;
            let length = (u32::from_be_bytes(*count) as usize).checked_mul(size_of::<u32>())?;
            let (cuts, proof) = rest.split_at_checked(length)?;
            let cuts = cuts.as_chunks().0.iter().copied().map(u32::from_be_bytes).collect();
            Some(Self { claim: Claim::decode(claim)?, cuts, proof })
        };
        decode().ok_or(CheckError::rejected("the proof is too short"))
    }

    /// The transactions that the proof says it covers.
    pub fn coverage(&self) -> Coverage {
        Coverage { commitment: self.claim.transactions, cuts: self.cuts.clone() }
    }
}
