//! What the adapter does about hostile programs and a failing host, whichever the vendor.
//!
//! The "zkVM" here does what its program's bytes say, and its proofs are their public values. This
//! executable is also its worker, and the prover whose log is read, so it has its own `main`.

#![cfg(test)]

use std::env;
use std::process::{Command, ExitCode, Output};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use coppice_guest::{Claim, Hash, keccak256};
use coppice_proof::{
    Address, CheckError, Depth, Digest, GuestProgram, Profile, Proof, ProofId, ProofSystem,
    ProveError, State, Task, Transactions, Work,
};
use coppice_zkvm::{
    ChildProof, Chunk, Costs, Execution, GuestTarget, Limits, ProgramSettings, Prover, Verifier,
    Zkvm, ZkvmSystem, envelope,
};

const FLOOD_BYTES: usize = 8 << 20;

fn main() -> ExitCode {
    match env::args().nth(1).as_deref() {
        Some("worker") => return coppice_zkvm::main::<Fake>(),
        Some("--prove-a-flood") => drop(Rollup::new("print", "print").prove_leaf().unwrap()),
        Some("--check-a-proof") => Rollup::new("behave", "behave").print_a_verdict(),
        _ => {
            a_program_cannot_fill_its_provers_log();
            long_public_values_stay_in_the_worker();
            a_merge_rejects_a_program_that_is_not_the_registered_keys();
            a_checker_that_cannot_start_threads_gives_no_verdict();
        }
    }
    ExitCode::SUCCESS
}

fn a_program_cannot_fill_its_provers_log() {
    let output = run(this().arg("--prove-a-flood"));
    assert!(output.status.success());
    assert!((1..FLOOD_BYTES / 64).contains(&output.stderr.len()), "{}", output.stderr.len());
}

fn long_public_values_stay_in_the_worker() {
    assert_rejected(Rollup::new("publish", "publish").prove_leaf(), "publishes 8388608 bytes");
}

/// The operator proves the leaves itself, with the program whose key it registered.
fn a_merge_rejects_a_program_that_is_not_the_registered_keys() {
    Rollup::new("behave", "behave").merge().unwrap();
    assert_rejected(Rollup::new("another", "behave").merge(), "another program's key");
}

fn a_checker_that_cannot_start_threads_gives_no_verdict() {
    assert_eq!(run(this().arg("--check-a-proof")).stdout, b"valid\n");
    let no_such_stack = (1_u64 << 60).to_string();
    assert_eq!(run(this().arg("--check-a-proof").env("RUST_MIN_STACK", no_such_stack)).stdout, b"");
}

fn this() -> Command {
    Command::new(env::current_exe().unwrap())
}

fn run(command: &mut Command) -> Output {
    command.output().unwrap()
}

#[track_caller]
fn assert_rejected(answer: Result<Bytes, ProveError>, reason: &str) {
    match answer {
        Err(ProveError::Failed(CheckError::Rejected(why))) if why.contains(reason) => {}
        other => panic!("expected a rejection for `{reason}`, and got {other:?}"),
    }
}

/// A rollup with one batch, of an empty leaf and a leaf of one chunk.
struct Rollup {
    system: ZkvmSystem<Fake>,
    program: GuestProgram,
    leaves: [Proof; 2],
    root: Task,
}

impl Rollup {
    /// It uploads `program`, and registers the key of `keyed`.
    fn new(program: &'static str, keyed: &str) -> Self {
        let system = ZkvmSystem::new(Limits::new::<Fake>().unwrap());
        let program = GuestProgram::new(program.into());
        let settings = ProgramSettings { program: program.blob(), key: keccak256(keyed.as_ref()) };
        let (depth, settings) = (Depth::new(1).unwrap(), settings.encode());
        let profile = Profile { system: system.name(), depth, settings };
        let (after, transactions) = (State(Digest::ZERO), Bytes::from_static(&[0; 4]));
        let chunk = Chunk { after, cycles: 1, witness: None, transactions };
        let chunks = Transactions::new([chunk.encode()]).unwrap();
        let manifest = system.describe(&profile, after, &chunks).unwrap();

        let prover = Address([1; 20]);
        let leaves = [0, 1].map(|index| {
            let statement = manifest.leaf_statement("test/0".parse().unwrap(), index);
            let task = Task { profile: profile.clone(), statement, children: None, prover };
            let claim = system.claim(&task).unwrap();
            Proof { task, bytes: envelope(&claim, &claim.output()) }
        });
        let [left, right] = leaves.each_ref().map(|leaf| &leaf.task);
        let statement = manifest.merge_statement(&left.statement, &right.statement).unwrap();
        let ids = [left, right].map(|task| ProofId(Digest(system.claim(task).unwrap().id())));
        let root = Task { profile, statement, children: Some(ids), prover };
        Self { system, program, leaves, root }
    }

    fn prove_leaf(&self) -> Result<Bytes, ProveError> {
        self.system.prove_leaf(&self.leaves[0].task, &[], &[], Some(&self.program), &|| false)
    }

    fn merge(&self) -> Result<Bytes, ProveError> {
        self.system.merge(&self.root, &self.leaves, Some(&self.program), &|| false)
    }

    fn print_a_verdict(&self) {
        let Proof { task, bytes } = &self.leaves[0];
        println!("{}", self.system.check(task, bytes).map_or("invalid", |_| "valid"));
    }
}

struct Fake;

impl Zkvm for Fake {
    const NAME: &str = "fake";
    const VERSION: &str = "0";
    const COSTS: Costs = Costs {
        leaf_work: Work(1),
        work_per_million_cycles: Work(1),
        merge_work: Work(1),
        max_leaf_cycles: 1 << 20,
        proof_bytes: 400,
        max_proof_bytes: 400,
        check_micros: 1,
        memory_gib: 1,
    };
    const TARGET: GuestTarget = GuestTarget { name: "none", specification: None, flags: &[] };
    const MERGE_LOADS_PROGRAM: bool = true;

    type Verifier = Self;
    type Prover = Self;

    fn derive_keys() -> Result<Vec<u8>> {
        bail!("it has no keys")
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
        Hash::default()
    }

    fn is_program_key(&self, _: &Hash) -> bool {
        true
    }

    fn verify(&self, _: &Hash, output: &[u8], proof: &[u8]) -> Result<()> {
        ensure!(rayon_core::join(|| proof == output, || ()).0, "it proves another claim");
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
        Ok((elf.into(), keccak256(elf)))
    }

    fn execute(&self, program: &Vec<u8>, inputs: &[Bytes], _: u64) -> Result<Execution> {
        let mut output = Claim::decode(&inputs[0]).context("no claim")?.output().to_vec();
        match &program[..] {
            b"print" => eprintln!("{}", "x".repeat(FLOOD_BYTES)),
            b"publish" => output.resize(FLOOD_BYTES, 0),
            _ => {}
        }
        Ok(Execution { output, cycles: 1 })
    }

    fn prove_leaf(&self, _: &Vec<u8>, _: &[Bytes]) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn prove_merge(&self, _: &[Bytes], _: &[ChildProof; 2]) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }
}
