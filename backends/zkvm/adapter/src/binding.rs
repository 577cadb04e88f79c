//! From a task to the claim that its proof must make, and to a guest's inputs.

use bytes::Bytes;
use coppice_guest::{Claim, Hash, Keys, framing, keccak256};
use coppice_proof::{BatchId, CheckError, Profile, Task};

/// The claim that `task` requires. It commits to every field of the task.
pub(crate) fn claim(keys: Keys, task: &Task) -> Result<Claim, CheckError> {
    let Task { profile, statement, children, prover } = task;
    let position = statement.job.position;
    if profile.depth.slot(position).is_none() {
        return Err(CheckError::rejected("the tree has no such job"));
    }
    if position.is_leaf() != children.is_none() {
        return Err(CheckError::rejected("a merge has two children, and a leaf has none"));
    }
    Ok(Claim {
        keys,
        batch: batch_commitment(profile, statement.job.batch),
        level: position.level,
        index: position.index,
        transactions: statement.transactions.0,
        before: statement.before.0.0,
        after: statement.after.0.0,
        children: children.map(|pair| pair.map(|id| id.0.0)).unwrap_or_default(),
        prover: prover.0,
    })
}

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

/// What `coppice_guest::run_merge` reads before the children's proofs.
pub fn merge_inputs([left, right]: &[Claim; 2], prover: [u8; 20]) -> Vec<Bytes> {
    [left.encode(), right.encode(), prover.to_vec()].map(Bytes::from).into()
}

/// A job's proof: its claim, then the vendor's proof. A final proof thus names its own prover and
/// children, which its checker has no other record of.
pub fn envelope(claim: &Claim, proof: &[u8]) -> Bytes {
    [&claim.encode(), proof].concat().into()
}

/// The inverse of [`envelope`]. The claim is only what the proof's sender says.
pub(crate) fn open(proof: &[u8]) -> Result<(Claim, &[u8]), CheckError> {
    let parts = proof.split_at_checked(Claim::BYTES);
    let parts = parts.and_then(|(claim, proof)| Some((Claim::decode(claim)?, proof)));
    parts.ok_or(CheckError::rejected("the proof is too short"))
}
