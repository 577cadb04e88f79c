//! Wraps a batch's final proof for Ethereum, with SP1's own steps and keys.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use coppice_guest::Claim;
use sp1_prover::build::{build_constraints_and_witness, try_install_circuit_artifacts};
use sp1_prover::worker::{SP1LocalNodeBuilder, cpu_worker_builder};
use sp1_recursion_gnark_ffi::Groth16Bn254Prover;
use sp1_sdk::{SP1_CIRCUIT_VERSION, SP1Proof, SP1ProofWithPublicValues, SP1PublicValues};

/// Wraps a final proof in Groth16, and prints the arguments of `ISP1Verifier.verifyProof`.
///
/// The last step downloads SP1's circuit files, and runs its gnark prover in Docker.
#[derive(Parser)]
struct Arguments {
    /// The batch's final proof
    proof: PathBuf,
    /// Stop after SP1's two STARK steps, shrink and wrap, which need no download
    #[arg(long)]
    stark_only: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { proof, stark_only } = Arguments::parse();
    let bytes = fs::read(&proof).with_context(|| format!("cannot read {}", proof.display()))?;
    let (claim, proof) = bytes.split_at_checked(Claim::BYTES).context("the proof is too short")?;
    let claim = Claim::decode(claim).context("the proof has no claim")?;
    let compressed = SP1Proof::Compressed(Box::new(coppice_sp1::decode(proof)?));

    let node =
        SP1LocalNodeBuilder::from_worker_client_builder(cpu_worker_builder()).build().await?;
    // This verifies the result of each step.
    let wrapped = node.shrink_wrap(&compressed).await?;
    println!("claim:        0x{}", hex::encode(claim.encode()));
    println!("publicValues: 0x{}", hex::encode(claim.output()));
    if stark_only {
        return Ok(());
    }

    let (_, witness) = build_constraints_and_witness(&wrapped.vk, &wrapped.proof)?;
    let circuit = try_install_circuit_artifacts("groth16").await?;
    let groth16 = Groth16Bn254Prover::new().prove(witness, &circuit);
    println!("programVKey:  bytes32(uint256({}))", groth16.public_inputs[0]);
    let (output, version) = (SP1PublicValues::from(&claim.output()), SP1_CIRCUIT_VERSION.into());
    let proof = SP1ProofWithPublicValues::new(SP1Proof::Groth16(groth16), output, version);
    println!("proofBytes:   0x{}", hex::encode(proof.bytes()));
    Ok(())
}
