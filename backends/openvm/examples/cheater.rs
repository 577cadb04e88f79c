//! A backend for a dishonest prover, which the scripts put on a network.
//!
//! - `cheater forge ELF` proves each leaf with `tests/hostile-guest`, which publishes the required
//!   claim and runs no transaction. The proof is a real one, of another program.
//! - `cheater stall` takes any job, and never finishes it.

use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, bail};
use bytes::Bytes;
use coppice_guest::framing;
use coppice_openvm::{OpenVm, OpenVmProver};
use coppice_proof::{
    BatchId, Cancelled, CheckError, Digest, LeafInput, Manifest, Profile, Proof, ProofId,
    ProofSystem, ProveError, State, SystemName, Task, Transactions, Tree,
};
use coppice_zkvm::{Coverage, Envelope, Limits, Prover, ZkvmSystem, leaf_inputs};

fn main() -> Result<()> {
    let cheat = match (env::args().nth(1).as_deref(), env::args().nth(2)) {
        (Some("forge"), Some(file)) => Cheat::Forge { elf: fs::read(file)? },
        (Some("stall"), None) => Cheat::Stall,
        _ => bail!("the arguments are `forge ELF` or `stall`"),
    };
    let honest = ZkvmSystem::new(Limits::new::<OpenVm>()?);
    Ok(coppice_backend::serve("cheater", |_| Cheater { honest, cheat })?)
}

#[derive(Debug)]
enum Cheat {
    Forge { elf: Vec<u8> },
    Stall,
}

#[derive(Debug)]
struct Cheater {
    honest: ZkvmSystem<OpenVm>,
    cheat: Cheat,
}

impl Cheater {
    fn forge(&self, elf: &[u8], task: &Task, coverage: Coverage) -> Result<Bytes> {
        let (claim, prover) = (self.honest.claim(task, &coverage)?, OpenVmProver::start()?);
        let attack = framing::encode(["publish the witness"]).into();
        let inputs = leaf_inputs(&claim, attack, claim.output().to_vec().into());
        let proof = prover.prove_leaf(&prover.load(elf)?.0, &inputs)?;
        Ok(Envelope { claim, cuts: coverage.cuts, proof: &proof }.encode())
    }
}

fn stall(cancelled: Cancelled<'_>) -> ProveError {
    while !cancelled() {
        thread::sleep(Duration::from_millis(100));
    }
    ProveError::Cancelled
}

fn unsupported() -> CheckError {
    CheckError::rejected("this cheater does not do that")
}

impl ProofSystem for Cheater {
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let Cheat::Forge { elf } = &self.cheat else { return Err(stall(cancelled)) };
        let forged = self.forge(elf, task, Coverage::leaf(&input.transactions));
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

    fn merge(
        &self,
        _: &Task,
        _: &[Proof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        match self.cheat {
            Cheat::Forge { .. } => Err(unsupported().into()),
            Cheat::Stall => Err(stall(cancelled)),
        }
    }

    fn describe(
        &self,
        _: &Profile,
        _: Tree,
        _: State,
        _: &Transactions,
    ) -> Result<Manifest, CheckError> {
        Err(unsupported())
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
        Err(unsupported())
    }
}
