//! Checking a proof.

use std::borrow::Borrow;

use anyhow::{Context, Result, ensure};
use bincode::Options;
use coppice_guest::Hash;
use coppice_proof::Digest;
use coppice_zkvm::Verifier;
use sha2::{Digest as _, Sha256};
use slop_algebra::{AbstractField, PrimeField32};
use sp1_hypercube::{SP1PcsProofInner, SP1RecursionProof};
use sp1_primitives::{SP1Field, SP1GlobalContext};
use sp1_recursion_executor::RecursionPublicValues;
use sp1_sdk::SP1_CIRCUIT_VERSION;
use sp1_verifier::VK_ROOT_BYTES;
use sp1_verifier::compressed::SP1CompressedVerifier;

use crate::MERGE_KEY;

/// What `prove(..).compressed()` makes, and what SP1's wrap takes.
pub type Compressed = SP1RecursionProof<SP1GlobalContext, SP1PcsProofInner>;

/// Checks proofs against the keys in SP1's packages.
pub struct Sp1Verifier(SP1CompressedVerifier);

impl Verifier for Sp1Verifier {
    fn load() -> Self {
        Self(SP1CompressedVerifier::new())
    }

    fn identity(&self) -> Digest {
        Digest::of(SP1_CIRCUIT_VERSION.trim().as_bytes())
    }

    /// The root of the tree of the recursion's keys, as SP1's verifier contracts have it.
    fn vm_key(&self) -> Hash {
        *VK_ROOT_BYTES
    }

    fn merge_key(&self) -> Hash {
        *MERGE_KEY
    }

    fn is_program_key(&self, key: &Hash) -> bool {
        elements(key).is_some()
    }

    fn verify(&self, key: &Hash, output: &[u8], bytes: &[u8]) -> Result<()> {
        let (proof, key) = (decode(bytes)?, elements(key).context("the key is malformed")?);
        // This covers the program, the recursion's keys and completeness.
        self.0.verify_compressed(&proof, &key)?;
        let public: &RecursionPublicValues<SP1Field> =
            proof.proof.public_values.as_slice().borrow();
        // The vendor leaves this out if any crate in the build enables its feature `experimental`.
        ensure!(public.exit_code == SP1Field::zero(), "the program failed");
        // The vendor's own comparison would also pass a BLAKE3 digest, and elements that equal these
        // bytes modulo 256. The merge program can verify neither.
        let expected = Sha256::digest(output).into_iter().map(SP1Field::from_canonical_u8);
        let committed = public.committed_value_digest.into_iter().flatten();
        ensure!(committed.eq(expected), "it proves another claim");
        Ok(())
    }
}

/// A proof from its one encoding, which is `bincode`'s.
pub fn decode(bytes: &[u8]) -> Result<Compressed> {
    let format = bincode::options().with_fixint_encoding().with_limit(bytes.len() as u64);
    let proof: Compressed = format.deserialize(bytes)?;
    // The vendor's verifier takes these vectors as tensors of any shape.
    let mut vectors = proof.proof.evaluation_proof.pcs_proof.batch_evaluations.iter();
    let are_flat = vectors.all(|vector| vector.evaluations().sizes().len() == 1);
    ensure!(are_flat && format.serialize(&proof)? == bytes, "its encoding is not canonical");
    Ok(proof)
}

/// A program's key is eight elements of the field, each big-endian.
fn elements(key: &Hash) -> Option<[SP1Field; 8]> {
    let words = key.as_chunks().0;
    let words: [u32; 8] = std::array::from_fn(|index| u32::from_be_bytes(words[index]));
    let is_reduced = words.iter().all(|word| *word < SP1Field::ORDER_U32);
    is_reduced.then(|| words.map(SP1Field::from_canonical_u32))
}
