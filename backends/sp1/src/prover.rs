//! Executing and proving.

use std::sync::{LazyLock, OnceLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coppice_guest::Hash;
use coppice_zkvm::{ChildProof, Execution, Prover};
use sp1_sdk::blocking::{CpuProver, LightProver, ProveRequest, Prover as _};
use sp1_sdk::{Elf, HashableKey, ProvingKey, SP1Proof, SP1ProvingKey, SP1Stdin};

use crate::{MERGE_ELF, MERGE_KEY, decode};

/// The executor, and on first use the prover, which takes 80 s of CPU time to build and 6.5 GiB.
pub struct Sp1Prover {
    executor: LightProver,
    prover: LazyLock<CpuProver>,
    merge: OnceLock<SP1ProvingKey>,
}

impl Sp1Prover {
    fn merge_program(&self) -> Result<&SP1ProvingKey> {
        if let Some(program) = self.merge.get() {
            return Ok(program);
        }
        let (program, key) = self.load(MERGE_ELF)?;
        ensure!(key == *MERGE_KEY, "merge.elf is not the program of keys.bin");
        Ok(self.merge.get_or_init(|| program))
    }

    fn prove(&self, program: &SP1ProvingKey, input: SP1Stdin) -> Result<Vec<u8>> {
        let proof = self.prover.prove(program, input).compressed().run()?.proof;
        let SP1Proof::Compressed(proof) = proof else { unreachable!("that mode was asked for") };
        Ok(bincode::serialize(&proof)?)
    }
}

impl Prover for Sp1Prover {
    type Program = SP1ProvingKey;

    fn start() -> Result<Self> {
        let (prover, merge) = (LazyLock::new(CpuProver::new as fn() -> _), OnceLock::new());
        Ok(Self { executor: LightProver::new(), prover, merge })
    }

    fn warm_up(&self) -> Result<()> {
        LazyLock::force(&self.prover);
        self.merge_program().map(drop)
    }

    fn load(&self, elf: &[u8]) -> Result<(SP1ProvingKey, Hash)> {
        let program = self.executor.setup(Elf::from(elf.to_vec()))?;
        let key = program.verifying_key().hash_bytes();
        Ok((program, key))
    }

    /// A *cycle* is a unit of SP1's prover gas, which counts the cells of the trace. An ordinary
    /// instruction takes about one.
    fn execute(
        &self,
        program: &SP1ProvingKey,
        inputs: &[Bytes],
        max_cycles: u64,
    ) -> Result<Execution> {
        let execution = self.executor.execute(program.elf().clone(), guest_input(inputs));
        // This limit is on instructions. It stops a loop, and the gas is compared afterwards.
        let outcome = execution.cycle_limit(max_cycles.saturating_mul(2)).run();
        let (output, report) = outcome.context("the program failed")?;
        ensure!(report.exit_code == 0, "the program failed with exit code {}", report.exit_code);
        let cycles = report.gas().context("the execution was not metered")?;
        ensure!(cycles <= max_cycles, "the program takes more than {max_cycles} cycles");
        Ok(Execution { output: output.to_vec(), cycles })
    }

    fn prove_leaf(&self, program: &SP1ProvingKey, inputs: &[Bytes]) -> Result<Vec<u8>> {
        self.prove(program, guest_input(inputs))
    }

    fn prove_merge(&self, inputs: &[Bytes], children: &[ChildProof; 2]) -> Result<Vec<u8>> {
        let (merge, mut input) = (self.merge_program()?, guest_input(inputs));
        // The children of one merge are on one level, and so are proofs of one program.
        let leaf = children[0].elf.as_ref().map(|elf| self.load(elf)).transpose()?;
        let key = &leaf.as_ref().map_or(merge, |(program, _)| program).verifying_key().vk;
        for child in children {
            input.write_proof(decode(&child.proof)?, key.clone());
        }
        self.prove(merge, input)
    }
}

fn guest_input(inputs: &[Bytes]) -> SP1Stdin {
    let mut input = SP1Stdin::new();
    inputs.iter().for_each(|bytes| input.write_slice(bytes));
    input
}
