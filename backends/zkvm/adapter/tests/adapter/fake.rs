//! A "zkVM" that does what its program's bytes say. Its proofs are their key and public values.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::Write;
use std::time::Duration;
use std::{process, thread};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use coppice_guest::{Claim, Hash, State, keccak256, leaf_claim, merge_claim};
use coppice_proof::{Cancelled, Digest, Work};
use coppice_zkvm::{ChildProof, Costs, Execution, Gpu, ListGpus, Prover, Verifier, Zkvm};
use nix::sys::signal::{Signal, raise};

pub(crate) const FLOOD_BYTES: usize = 8 << 20;
const MERGE_KEY: Hash = [1; 32];
/// OpenVM's panic when a GPU is full.
const OUT_OF_MEMORY: &str =
    "GPU allocation failed: OutOfMemory { requested: 2097152, available: 0 }";

pub(crate) struct Fake;

/// Every program's transition.
pub(crate) fn chain(before: State, transactions: &[&[u8]], _: &[u8]) -> State {
    transactions.iter().fold(before, |state, next| keccak256(&[&state, *next].concat()))
}

/// The program `STEP SIGNAL FILE` gets that signal at that step if the file exists, and so only once.
fn strike_once(step: &str, program: &[u8]) -> Result<()> {
    if let [at, signal, file] = Vec::from_iter(str::from_utf8(program)?.splitn(3, ' '))[..]
        && at == step
        && fs::remove_file(file).is_ok()
    {
        raise(signal.parse()?)?;
    }
    Ok(())
}

/// The program `watched FOLDER` adds each step and its process to the file `log` there. Its proof of the
/// first leaf lasts while the file `hold` exists, and ignores a cancel if `hang` does too.
fn watch(step: &str, program: &[u8], inputs: &[Bytes], cancelled: Cancelled<'_>) -> Result<()> {
    let Some(folder) = str::from_utf8(program)?.strip_prefix("watched ") else { return Ok(()) };
    let mut log = File::options().append(true).create(true).open(format!("{folder}/log"))?;
    log.write_all(format!("{step} {}\n", process::id()).as_bytes())?;
    let has = |file| fs::exists(format!("{folder}/{file}")).unwrap();
    while step == "prove" && Claim::decode(&inputs[0]).unwrap().index == 0 && has("hold") {
        ensure!(has("hang") || !cancelled(), "it is cancelled");
        thread::sleep(Duration::from_millis(5));
    }
    ensure!(step != "prove" || fs::remove_file(format!("{folder}/fail")).is_err(), "it has leaked");
    Ok(())
}

fn output(inputs: &[Bytes]) -> Result<Vec<u8>> {
    let task = Claim::decode(&inputs[0]).context("no claim")?;
    Ok(leaf_claim(task, &inputs[1], &inputs[2], chain).output().to_vec())
}

impl Zkvm for Fake {
    const NAME: &str = "fake";
    const VERSION: &str = "0";
    const COSTS: Costs = Costs {
        leaf_work: Work(1_000),
        work_per_million_cycles: Work(10),
        merge_work: Work(2_000),
        max_leaf_cycles: 5_000_000,
        proof_bytes: 500,
        max_proof_bytes: 5_000,
        check_micros: 1,
        memory_gib: 1,
    };
    const SAMPLE_ELF: &[u8] = b"behave";

    type Verifier = Self;
    type Prover = Self;

    fn derive_keys() -> Result<Vec<u8>> {
        bail!("it has no keys")
    }
}

/// The same system, built for a GPU. Its runners are [`Fake`]'s.
pub(crate) struct FakeOnGpu;

impl Zkvm for FakeOnGpu {
    const NAME: &str = Fake::NAME;
    const VERSION: &str = Fake::VERSION;
    const COSTS: Costs = Fake::COSTS;
    const SAMPLE_ELF: &[u8] = Fake::SAMPLE_ELF;
    const GPUS: Option<ListGpus> = Some(|| {
        let card =
            |jobs| Gpu { id: format!("GPU-{jobs}"), name: "Card".into(), memory_mib: 9, jobs };
        Ok(vec![card(2), card(5)])
    });

    type Verifier = Fake;
    type Prover = Fake;

    fn derive_keys() -> Result<Vec<u8>> {
        Fake::derive_keys()
    }
}

impl Verifier for Fake {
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
        let (is_valid, ()) = rayon_core::join(|| proof == [key, output].concat(), || ());
        ensure!(is_valid, "it proves another claim");
        Ok(())
    }
}

impl Prover for Fake {
    type Program = Vec<u8>;

    fn start() -> Result<Self> {
        Ok(Self)
    }

    fn warm_up(&self) -> Result<()> {
        Ok(())
    }

    fn load(&self, elf: &[u8]) -> Result<(Vec<u8>, Hash)> {
        strike_once("load", elf)?;
        match elf {
            b"run out early" => panic!("{OUT_OF_MEMORY}"),
            b"abort early" => process::abort(),
            b"spoil the key" => Ok((elf.into(), Hash::default())),
            _ => Ok((elf.into(), self.key_on_cpu(elf)?)),
        }
    }

    fn key_on_cpu(&self, elf: &[u8]) -> Result<Hash> {
        ensure!(elf != b"be no program", "it is no ELF file");
        Ok(keccak256(elf))
    }

    fn execute(&self, program: &Vec<u8>, inputs: &[Bytes], _: u64) -> Result<Execution> {
        strike_once("execute", program)?;
        watch("execute", program, inputs, &|| false)?;
        let mut output = output(inputs)?;
        match &program[..] {
            b"print" => eprintln!("{}", "x".repeat(FLOOD_BYTES)),
            b"publish" => output.resize(FLOOD_BYTES, 0),
            b"spin" => while black_box(true) {},
            b"allocate" => {
                let _held = black_box(vec![1_u8; 256 << 20]);
                loop {
                    thread::park();
                }
            }
            b"be killed" => raise(Signal::SIGKILL)?,
            _ => {}
        }
        Ok(Execution { output, cycles: 1 })
    }

    fn prove_leaf(
        &self,
        program: &Vec<u8>,
        inputs: &[Bytes],
        cancelled: Cancelled<'_>,
    ) -> Result<Vec<u8>> {
        strike_once("prove", program)?;
        watch("prove", program, inputs, cancelled)?;
        match &program[..] {
            b"fail late" => panic!("a constraint does not hold"),
            b"run out late" => panic!("{OUT_OF_MEMORY}"),
            b"abort late" => process::abort(),
            b"spoil the proof" => Ok(Vec::new()),
            _ => Ok([&keccak256(program), &output(inputs)?[..]].concat()),
        }
    }

    fn prove_merge(
        &self,
        inputs: &[Bytes],
        children: &[ChildProof; 2],
        _: Cancelled<'_>,
    ) -> Result<Vec<u8>> {
        let claims = [0, 1].map(|side| Claim::decode(&inputs[side]).unwrap());
        for (claim, child) in claims.iter().zip(children) {
            self.verify(&child.key, &claim.output(), &child.proof)?;
        }
        let claim = merge_claim(&claims[0], &claims[1], inputs[2][..].try_into()?).unwrap();
        Ok([&MERGE_KEY[..], &claim.output()].concat())
    }
}
