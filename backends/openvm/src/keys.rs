//! The verifying keys, which are pinned in `keys.bin` so that a checker builds no circuit.

use anyhow::{Context, Result};
use coppice_guest::Hash;
use openvm_sdk::prover::DeferralAggProver;
use openvm_sdk::{F, Sdk};
use openvm_stark_backend::p3_field::PrimeField32;
use openvm_stark_backend::p3_field::integers::QuotientMap;
use openvm_stark_sdk::config::baby_bear_poseidon2::Digest;
use openvm_verify_stark_host::vk::VmStarkVerifyingKey;
use serde::{Deserialize, Serialize};

use crate::MERGE_ELF;
use crate::vm::{self, DeferralCommitments};

pub(crate) const PINNED: &[u8] = include_bytes!("../keys.bin");

#[derive(Serialize, Deserialize)]
pub(crate) struct Keys {
    /// The key of the merge program. Any other program's differs in one commitment.
    pub(crate) merge: VmStarkVerifyingKey,
    /// The commitment to the VM's circuits, as the deferral circuit reports it to a merge.
    pub(crate) vm: Digest,
    pub(crate) deferral: DeferralCommitments,
}

impl Keys {
    pub(crate) fn pinned() -> Self {
        bitcode::deserialize(PINNED).expect("keys.bin is the output of `derive-keys`")
    }

    pub(crate) fn derive() -> Result<Self> {
        let deferral = vm::deferral_prover();
        Self::of(&vm::sdk(&DeferralCommitments::of(&deferral))?, &deferral)
    }

    /// The keys of circuits that have really been built.
    pub(crate) fn of(sdk: &Sdk, deferral: &DeferralAggProver) -> Result<Self> {
        let prover = sdk.prover(MERGE_ELF)?;
        let (mvk, baseline) = (sdk.agg_vk().as_ref().clone(), prover.generate_baseline());
        Ok(Self {
            merge: VmStarkVerifyingKey { mvk, baseline },
            vm: prover.app_vm_commit(),
            deferral: DeferralCommitments::of(deferral),
        })
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        Ok(bitcode::serialize(self)?)
    }

    pub(crate) fn for_program(&self, key: &Hash) -> Result<VmStarkVerifyingKey> {
        let mut verifying_key = self.merge.clone();
        verifying_key.baseline.app_exe_commit = from_bytes(key).context("that is not a key")?;
        Ok(verifying_key)
    }
}

/// Eight field elements, each as four little-endian bytes, which is how a guest sees a commitment.
pub(crate) fn to_bytes(commitment: Digest) -> Hash {
    let words = commitment.map(|element| element.as_canonical_u32().to_le_bytes());
    words.as_flattened().try_into().expect("eight words are 32 bytes")
}

/// The inverse of [`to_bytes`]. A word that is not below the field's order is refused.
pub(crate) fn from_bytes(key: &Hash) -> Option<Digest> {
    let words = key.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
    words.map(F::from_canonical_checked).collect::<Option<Vec<_>>>()?.try_into().ok()
}
