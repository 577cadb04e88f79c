//! A backend for a dishonest prover, which `tests/network` puts on a network.
//!
//! It proves each leaf with `tests/hostile-guest`, which publishes the required claim and runs no
//! transaction. The proof is a real one, of another program.

use std::{env, fs};

use anyhow::Result;
use bytes::Bytes;
use coppice_guest::framing;
use coppice_openvm::{OpenVm, OpenVmProver};
use coppice_proof::{
    BatchId, Cancelled, CheckError, Digest, LeafInput, Manifest, Profile, Proof, ProofId,
    ProofSystem, ProveError, State, SystemName, Task, Transactions, Tree,
};
use coppice_zkvm::{Coverage, Envelope, Limits, Prover, ZkvmSystem, leaf_inputs};

fn main() -> Result<()> {
    let elf = fs::read(env::args().nth(1).expect("the argument is the hostile guest's ELF file"))?;
    let honest = ZkvmSystem::new(Limits::new::<OpenVm>()?);
    Ok(coppice_backend::serve("forger", |_| Forger { honest, elf })?)
}

#[derive(Debug)]
struct Forger {
    honest: ZkvmSystem<OpenVm>,
    elf: Vec<u8>,
}

impl Forger {
    fn forge(&self, task: &Task, coverage: Coverage) -> Result<Bytes> {
        let (claim, prover) = (self.honest.claim(task, &coverage)?, OpenVmProver::start()?);
        let attack = framing::encode(["publish the witness"]).into();
        let inputs = leaf_inputs(&claim, attack, claim.output().to_vec().into());
        let proof = prover.prove_leaf(&prover.load(&self.elf)?.0, &inputs)?;
        Ok(Envelope { claim, cuts: coverage.cuts, proof: &proof }.encode())
    }
}

fn only_leaves() -> CheckError {
    CheckError::rejected("it only forges leaves")
}

impl ProofSystem for Forger {
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        _: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let forged = self.forge(task, Coverage::leaf(&input.transactions));
        forged.map_err(|error| ProveError::Unable(error.to_string()))
    }

    /// The daemon sends no proof that its own backend rejects.
    fn check(&self, _: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        Ok(ProofId(Digest(Envelope::decode(proof)?.claim.id())))
    }

    fn name(&self) -> SystemName {
        self.honest.name()
    }

    fn identity(&self) -> Digest {
        self.honest.identity()
    }

    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        self.honest.validate(profile)
    }

    fn takes_plans(&self) -> bool {
        true
    }

    fn takes_uneven_trees(&self) -> bool {
        true
    }

    fn merge(&self, _: &Task, _: &[Proof; 2], _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        Err(only_leaves().into())
    }

    fn describe(
        &self,
        _: &Profile,
        _: Tree,
        _: State,
        _: &Transactions,
    ) -> Result<Manifest, CheckError> {
        Err(only_leaves())
    }

    fn check_final(
        &self,
        _: &Profile,
        _: Tree,
        _: BatchId,
        _: State,
        _: &Transactions,
        _: &[u8],
    ) -> Result<State, CheckError> {
        Err(only_leaves())
    }
}
