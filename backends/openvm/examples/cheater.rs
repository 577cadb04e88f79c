//! A backend for a dishonest prover, which the scripts put on a network.
//!
//! - `cheater forge ELF` proves each job with `tests/hostile-guest`, which publishes the required
//!   claim and runs no transaction. The proof is a real one, of another program.
//! - `cheater stall` takes any job, and never finishes it.
//! - `cheater replay FOLDER` delivers the file that is named after a job's claim, or else stalls.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, bail};
use bytes::Bytes;
use coppice_guest::{Claim, framing};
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
        (Some("replay"), Some(folder)) => Cheat::Replay { folder: folder.into() },
        _ => bail!("the arguments are `forge ELF`, `stall` or `replay FOLDER`"),
    };
    let honest = ZkvmSystem::new(Limits::new::<OpenVm>()?);
    Ok(coppice_backend::serve("cheater", |_| Cheater { honest, cheat })?)
}

#[derive(Debug)]
enum Cheat {
    Forge { elf: Vec<u8> },
    Stall,
    Replay { folder: PathBuf },
}

#[derive(Debug)]
struct Cheater {
    honest: ZkvmSystem<OpenVm>,
    cheat: Cheat,
}

impl Cheater {
    fn cheat(
        &self,
        task: &Task,
        coverage: Coverage,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let claim = self.honest.claim(task, &coverage)?;
        let proof = match &self.cheat {
            Cheat::Forge { elf } => {
                forge(elf, &claim).map_err(|error| ProveError::Unable(error.to_string()))?
            }
            Cheat::Stall => return Err(stall(cancelled)),
            Cheat::Replay { folder } => {
                let file = folder.join(Digest(claim.id()).to_string());
                fs::read(file).map_err(|_| stall(cancelled))?
            }
        };
        Ok(Envelope { claim, cuts: coverage.cuts, proof: &proof }.encode())
    }
}

fn forge(elf: &[u8], claim: &Claim) -> Result<Vec<u8>> {
    let attack = framing::encode(["publish the witness"]).into();
    let inputs = leaf_inputs(claim, attack, claim.output().to_vec().into());
    let prover = OpenVmProver::start()?;
    prover.prove_leaf(&prover.load(elf)?.0, &inputs, &|| false)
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
        self.cheat(task, Coverage::leaf(&input.transactions), cancelled)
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
        task: &Task,
        [left, right]: &[Proof; 2],
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let coverage = |child: &Proof| Envelope::decode(&child.bytes).map(|it| it.coverage());
        self.cheat(task, Coverage::merge(&coverage(left)?, &coverage(right)?), cancelled)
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
