//! A proof's bytes.
//!
//! ```text
//! prover (20)   left child's id (32)   right child's id (32)   Plonky2's proof
//! ```
//!
//! The header is the part of the claim that someone who holds only the batch cannot work out. So a
//! root's proof is a final proof as it stands. The rest of the claim is never read from a proof.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use coppice_proof::{Address, CheckError, Digest, ProofId, Task};
use plonky2::util::serialization::{Buffer, Read, Write};

use crate::circuit::{Claim, Snark};
use crate::keys::key;

/// No proof is longer. Every count in Plonky2's encoding comes from the key or is a single byte,
/// so no proof can ask for much memory either.
pub(crate) const MOST_BYTES: usize = 140_000;

pub(crate) fn wrap(task: &Task, proof: &[u8]) -> Bytes {
    let [left, right] = task.children.unwrap_or([ProofId(Digest::ZERO); 2]);
    [&task.prover.0[..], left.0.as_bytes(), right.0.as_bytes(), proof].concat().into()
}

/// The prover and the children that `bytes` name.
pub(crate) fn header(bytes: &[u8]) -> Option<(Address, [ProofId; 2])> {
    let (prover, rest) = bytes.split_first_chunk()?;
    let (left, rest) = rest.split_first_chunk()?;
    let right = rest.first_chunk()?;
    Some((Address(*prover), [*left, *right].map(|id| ProofId(Digest(id)))))
}

/// Decodes `bytes`, if they are a valid proof of `task`, whose position must be in its tree.
pub(crate) fn open(task: &Task, bytes: &[u8]) -> Result<Snark, CheckError> {
    let public_inputs = Claim::of(task)?.to_vec();
    let key = key(task.statement.job.position.level);
    let malformed = || CheckError::rejected("these bytes are not a proof of this level");
    if bytes.len() > MOST_BYTES {
        return Err(malformed());
    }
    let body = bytes.strip_prefix(&wrap(task, &[])[..]);
    let body =
        body.ok_or(CheckError::rejected("the proof names another prover, or other children"))?;

    // Malformed proofs have made this verifier panic before. Every checker would, so it is a verdict.
    let verify = AssertUnwindSafe(|| {
        let proof = Buffer::new(body).read_proof(&key.common).map_err(|_| malformed())?;
        // The decoder allows bytes after the end, and words that are not below the modulus.
        let mut canonical = Vec::with_capacity(body.len());
        if canonical.write_proof(&proof).is_err() || canonical != body {
            return Err(malformed());
        }
        let snark = Snark { proof, public_inputs };
        let verdict = key.verify(snark.clone());
        verdict.map(|()| snark).map_err(|_| CheckError::rejected("the proof does not verify"))
    });
    catch_unwind(verify).unwrap_or_else(|_| Err(malformed()))
}
