//! The two files from which a batch is settled. Neither needs the network any more.

use std::fs;
use std::path::Path;

use alloy_primitives::Bytes;
use anyhow::{Context, Result};
use coppice_client::VerifiedProof;
use coppice_guest::Claim;
use coppice_proof::{BatchId, Transactions};
use coppice_zkvm::Envelope;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// `NAME.batch`: a batch whose proof the batcher has verified against its own blocks and its own guest.
/// The sequencer settles only these, so nobody can have it settle other blocks that are also valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvedBatch {
    /// The rollup's name.
    pub rollup: String,
    /// The batch's number.
    pub sequence: u64,
    /// Its epoch.
    pub epoch: u64,
    /// The proof system's name.
    pub system: String,
    /// The rollup's settings.
    pub settings: Bytes,
    /// The root job's claim, encoded.
    pub claim: Bytes,
    /// The list of each leaf's blocks.
    pub leaves: Vec<Bytes>,
}

/// `NAME.wrapped`, from `coppice-wrap`. Anybody may have made it.
#[derive(Clone, Debug, Deserialize)]
pub struct WrappedProof {
    /// What the contract verifies.
    pub proof: Bytes,
    /// Whether it was made with parameters whose secret is public.
    pub test_parameters: bool,
}

impl ProvedBatch {
    pub(crate) fn new(id: BatchId, proof: &VerifiedProof, data: &Transactions) -> Result<Self> {
        let (Envelope { claim, cuts, .. }, mut rest) =
            (Envelope::decode(&proof.bytes)?, &data.bytes()[..]);
        let leaf = |length| rest.split_off(..length as usize).map(Bytes::copy_from_slice);
        let leaves = cuts.into_iter().map(leaf).collect::<Option<_>>();
        Ok(Self {
            rollup: id.rollup.to_string(),
            sequence: id.sequence.0,
            epoch: id.epoch.0.into(),
            system: proof.profile.system.to_string(),
            settings: Bytes::copy_from_slice(proof.profile.settings.as_bytes()),
            claim: claim.encode().into(),
            leaves: leaves.context("the proof is of other blocks")?,
        })
    }

    /// Reads the file.
    pub fn read(file: &Path) -> Result<Self> {
        read(file)
    }

    /// What the final proof says.
    pub fn claim(&self) -> Result<Claim> {
        Claim::decode(&self.claim).with_context(|| format!("{self} has no claim"))
    }
}

impl std::fmt::Display for ProvedBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.rollup, self.sequence)
    }
}

impl WrappedProof {
    /// Reads the file.
    pub fn read(file: &Path) -> Result<Self> {
        read(file)
    }
}

fn read<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(file)?)?);
    read().with_context(|| format!("cannot read {}", file.display()))
}
