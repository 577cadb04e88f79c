//! The batcher's tests' backend: the real zkVM adapter, over a "zkVM" that runs the transition
//! natively. Its proofs are hashes that anybody can make, so it is for nothing else.
//!
//! While the file that `EVM_TEST_HOLD` names exists, no merge is finished. `EVM_TEST_LEAF_CYCLES` lowers
//! the limit on a leaf, which takes a cycle for each byte of its blocks.

use std::path::Path;
use std::time::Duration;
use std::{env, process::ExitCode, thread};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use coppice_guest::{Claim, Hash, keccak256, leaf_claim, merge_claim};
use coppice_proof::{Cancelled, Digest, Work};
use coppice_zkvm::{ChildProof, Costs, Execution, Prover, Verifier, Zkvm};

const MERGE_KEY: Hash = [1; 32];

struct Native;

fn main() -> ExitCode {
    coppice_zkvm::main::<Native>()
}

fn seal(key: &Hash, output: &[u8]) -> Vec<u8> {
    keccak256(&[key, output].concat()).into()
}

impl Zkvm for Native {
    const NAME: &str = "native";
    const VERSION: &str = "0";
    const COSTS: Costs = Costs {
        leaf_work: Work(30_000),
        work_per_million_cycles: Work(0),
        merge_work: Work(30_000),
        max_leaf_cycles: 1 << 30,
        proof_bytes: 400,
        max_proof_bytes: 1_000,
        check_micros: 100,
        memory_gib: 4,
    };
    const SAMPLE_ELF: &[u8] = b"a program that keeps its state";

    type Verifier = Self;
    type Prover = Self;

    fn derive_keys() -> Result<Vec<u8>> {
        bail!("it has no keys")
    }
}

impl Verifier for Native {
    fn load() -> Self {
        Self
    }

    fn identity(&self) -> Digest {
        Digest::ZERO
    }

    fn vm_key(&self) -> Hash {
        Hash::default()
    }

    fn merge_key(&self) -> Hash {
        MERGE_KEY
    }

    fn is_program_key(&self, _: &Hash) -> bool {
        true
    }

    fn verify(&self, key: &Hash, output: &[u8], proof: &[u8]) -> Result<()> {
        ensure!(proof == seal(key, output), "it proves another claim");
        Ok(())
    }
}

impl Prover for Native {
    type Program = Hash;

    fn start() -> Result<Self> {
        Ok(Self)
    }

    fn warm_up(&self) -> Result<()> {
        Ok(())
    }

    fn load(&self, elf: &[u8]) -> Result<(Hash, Hash)> {
        Ok((keccak256(elf), keccak256(elf)))
    }

    fn execute(&self, key: &Hash, inputs: &[Bytes], _: u64) -> Result<Execution> {
        if let Ok(most) = env::var("EVM_TEST_LEAF_CYCLES") {
            ensure!(inputs[1].len() <= most.parse()?, "the leaf takes over {most} cycles");
        }
        let task = Claim::decode(&inputs[0]).context("no claim")?;
        let claim =
            leaf_claim(task, &inputs[1], &inputs[2], |before, blocks: &[&[u8]], witness: &[u8]| {
                if *key == keccak256(Self::SAMPLE_ELF) {
                    return before;
                }
                coppice_evm::run(before, blocks, witness).expect("the blocks are valid")
            });
        Ok(Execution { output: claim.output().into(), cycles: inputs[1].len() as u64 })
    }

    fn prove_leaf(&self, key: &Hash, inputs: &[Bytes], _: Cancelled<'_>) -> Result<Vec<u8>> {
        Ok(seal(key, &self.execute(key, inputs, u64::MAX)?.output))
    }

    fn prove_merge(
        &self,
        inputs: &[Bytes],
        _: &[ChildProof; 2],
        _: Cancelled<'_>,
    ) -> Result<Vec<u8>> {
        while env::var_os("EVM_TEST_HOLD").is_some_and(|file| Path::new(&file).exists()) {
            thread::sleep(Duration::from_millis(20));
        }
        let [left, right] = [0, 1].map(|child| Claim::decode(&inputs[child]).context("no claim"));
        let claim = merge_claim(&left?, &right?, inputs[2][..].try_into()?).ok();
        Ok(seal(&MERGE_KEY, &claim.context("not one merge's children")?.output()))
    }
}
