//! Checking a proof.

use anyhow::{Context, Result, ensure};
use coppice_guest::Hash;
use coppice_proof::Digest;
use coppice_zkvm::Verifier;
use openvm_sdk::F;
use openvm_stark_backend::p3_field::{PrimeCharacteristicRing, PrimeField32};
use openvm_verify_stark_host::pvs::{DEF_PVS_AIR_ID, DeferralPvs};
use openvm_verify_stark_host::{VmStarkProof, verify_vm_stark_proof_decoded};

use crate::encoding;
use crate::keys::{self, Keys};

/// Checks proofs against the pinned keys.
pub struct OpenVmVerifier(Keys);

impl Verifier for OpenVmVerifier {
    fn load() -> Self {
        Self(Keys::pinned())
    }

    fn identity(&self) -> Digest {
        Digest::of(keys::PINNED)
    }

    fn vm_key(&self) -> Hash {
        keys::to_bytes(self.0.vm)
    }

    fn merge_key(&self) -> Hash {
        keys::to_bytes(self.0.merge.baseline.app_exe_commit)
    }

    fn is_program_key(&self, key: &Hash) -> bool {
        keys::from_bytes(key).is_some()
    }

    fn verify(&self, key: &Hash, output: &[u8], bytes: &[u8]) -> Result<()> {
        let proof = encoding::decode(bytes, self.0.merge.mvk.inner.per_air.len())?;
        // This covers the program, the circuits, termination, the exit code and the deferrals.
        verify_vm_stark_proof_decoded(&self.0.for_program(key)?, &proof)?;
        let published = proof.user_pvs_proof.public_values.iter().copied();
        ensure!(published.eq(output.iter().copied().map(F::from_u8)), "it proves another claim");
        check_skipped_siblings(&proof)
    }
}

/// The first `depth` siblings of the deferrals' two Merkle paths are not part of any hash. OpenVM's
/// verifier accepts any value there, so a prover could alter a valid proof before its merge.
fn check_skipped_siblings(proof: &VmStarkProof) -> Result<()> {
    let deferrals: &DeferralPvs<F> =
        std::borrow::Borrow::borrow(&proof.inner.public_values[DEF_PVS_AIR_ID][..]);
    let paths = proof.deferral_merkle_proofs.as_ref().context("it has no deferral paths")?;
    let depth = deferrals.depth.as_canonical_u32() as usize;
    let paths = [&paths.initial_merkle_proof, &paths.final_merkle_proof];
    let mut skipped = paths.into_iter().flat_map(|path| path.iter().take(depth).flatten());
    ensure!(skipped.all(|&element| element == F::ZERO), "a skipped sibling is not zero");
    Ok(())
}
