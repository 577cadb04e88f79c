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
    BatchId, Cancelled, CheckError, Declaration, Digest, GuestProgram, Manifest, Profile, Proof,
    ProofId, ProofSystem, ProveError, State, SystemName, Task, Transactions,
};
use coppice_zkvm::{Limits, Prover, ZkvmSystem, envelope, leaf_inputs};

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
    fn forge(&self, task: &Task) -> Result<Bytes> {
        let (claim, prover) = (self.honest.claim(task)?, OpenVmProver::start()?);
        let attack = framing::encode(["publish the witness"]).into();
        let inputs = leaf_inputs(&claim, attack, claim.output().to_vec().into());
        Ok(envelope(&claim, &prover.prove_leaf(&prover.load(&self.elf)?.0, &inputs)?))
    }
}

impl ProofSystem for Forger {
    fn prove_leaf(
        &self,
        task: &Task,
        _: &[u8],
        _: &[u8],
        _: Option<&GuestProgram>,
        _: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        self.forge(task).map_err(|error| ProveError::Unable(error.to_string()))
    }

    /// The daemon sends no proof that its own backend rejects.
    fn check(&self, task: &Task, _: &[u8]) -> Result<ProofId, CheckError> {
        Ok(ProofId(Digest(self.honest.claim(task)?.id())))
    }

    fn merge(
        &self,
        _: &Task,
        _: &[Proof; 2],
        _: Option<&GuestProgram>,
        _: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        Err(ProveError::Unable("it forges only leaves".into()))
    }

    fn name(&self) -> SystemName {
        self.honest.name()
    }

    fn identity(&self) -> Digest {
        self.honest.identity()
    }

    fn validate(&self, profile: &Profile) -> Result<Declaration, CheckError> {
        self.honest.validate(profile)
    }

    fn describe(
        &self,
        profile: &Profile,
        start: State,
        transactions: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.honest.describe(profile, start, transactions)
    }

    fn check_final(
        &self,
        profile: &Profile,
        batch: BatchId,
        start: State,
        transactions: &Transactions,
        proof: &[u8],
    ) -> Result<State, CheckError> {
        self.honest.check_final(profile, batch, start, transactions, proof)
    }
}
