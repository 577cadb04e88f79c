//! Wraps a final proof in a Halo2 proof over BN254, which a contract can verify.
//!
//! The wrapped proof shows the same execution as the STARK: the VM, the program and its output are its
//! public inputs. One verifier therefore serves every rollup, and whoever wraps needs no trust.

mod parameters;

use anyhow::{Result, ensure};
use coppice_guest::Claim;
use coppice_zkvm::{Envelope, Verifier};
use openvm_sdk::Sdk;
use openvm_sdk::prover::{Halo2Prover, InternalLayerMetadata};
use openvm_stark_backend::codec::Decode;
use openvm_verify_stark_host::VmStarkProof;
use snark_verifier_sdk::SHPLONK;
use snark_verifier_sdk::evm::gen_evm_verifier_sol_code;
use snark_verifier_sdk::halo2::aggregation::AggregationCircuit;

pub use parameters::Parameters;

use crate::keys::Keys;
use crate::vm::{self, report};
use crate::{MERGE_ELF, OpenVmVerifier};

/// As in OpenVM.
const MOST_RECURSIONS: usize = 8;
/// The generator names an old compiler, and every contract here has the one in `contracts/package.json`.
const PRAGMAS: [&str; 2] = ["pragma solidity 0.8.19;", "pragma solidity ^0.8.19;"];
const CONTRACT: &str = "contract Halo2Verifier {";
/// It is in the constructor, since the deployed code has few bytes to spare.
const LOCAL_ONLY: &str = r#"
    /// Anybody can forge a proof for this verifier.
    constructor() {
        require(block.chainid == 31337, "test parameters are only for a local chain");
    }
"#;

/// A final proof that is valid for its own claim.
pub struct FinalProof {
    claim: Claim,
    stark: VmStarkProof,
}

impl FinalProof {
    /// Checks it, since OpenVM's provers answer a bad proof with a panic or with another bad proof.
    pub fn open(bytes: &[u8]) -> Result<Self> {
        let Envelope { claim, proof, .. } = Envelope::decode(bytes)?;
        OpenVmVerifier::load().verify(&claim.program_key(), &claim.output(), proof)?;
        Ok(Self { claim, stark: VmStarkProof::decode_from_bytes(proof)? })
    }
}

/// The proving keys of the wrap's three circuits.
pub struct Wrapper {
    sdk: Sdk,
    halo2: Halo2Prover,
    are_test_parameters: bool,
}

impl Wrapper {
    /// Derives the keys, which takes minutes.
    pub fn new(parameters: &Parameters) -> Result<Self> {
        let keys = Keys::pinned();
        let builder = vm::sdk_builder(&keys.deferral)?;
        let sdk = builder.halo2_params_dir(parameters.folder()).build()?;
        ensure!(
            sdk.prover(MERGE_ELF)?.app_vm_commit() == keys.vm,
            "the VM is not that of keys.bin"
        );
        Ok(Self { halo2: sdk.halo2_prover(), sdk, are_test_parameters: parameters.are_for_tests() })
    }

    /// The Solidity source of the contract that verifies wrapped proofs.
    pub fn verifier(&self) -> Result<String> {
        let pinning = &self.halo2.pk().wrapper.pinning;
        let srs = self.sdk.halo2_params_reader().read_params(pinning.metadata.config_params.k);
        let (key, inputs) = (pinning.pk.get_vk(), pinning.metadata.num_pvs.clone());
        let source = gen_evm_verifier_sol_code::<AggregationCircuit, SHPLONK>(&srs, key, inputs);
        ensure!(source.contains(CONTRACT), "the verifier's source has an unknown form");
        let guard = if self.are_test_parameters { LOCAL_ONLY } else { "" };
        Ok(source.replace(PRAGMAS[0], PRAGMAS[1]).replace(CONTRACT, &[CONTRACT, guard].concat()))
    }

    /// The KZG accumulator, and then the Halo2 proof.
    pub fn wrap(&self, FinalProof { claim, stark }: FinalProof) -> Result<Vec<u8>> {
        // OpenVM adds recursion until the STARK has the root circuit's size. For that it must know whether
        // there are deferrals, which is the last byte. The two numbers before it only label its logs.
        let kind = if claim.level == 0 { 0 } else { 3 };
        let mut layer = InternalLayerMetadata::decode(&mut &[0, 0, 0, 0, 0, 0, 0, 0, kind][..])?;
        let (root, aggregator) = (self.sdk.root_prover(), self.sdk.agg_prover());
        let recurse = |proof| aggregator.wrap_proof(proof, &mut layer);
        let proof = root.prove(stark, &root.create_engine(), MOST_RECURSIONS, recurse);
        let wrapped = self.halo2.prove_for_evm(&proof.map_err(report)?)?;
        ensure!(wrapped.user_public_values == claim.output(), "the wrap is of another claim");
        Ok([wrapped.proof_data.accumulator, wrapped.proof_data.proof].concat())
    }
}
