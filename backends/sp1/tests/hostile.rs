//! Programs that attack their prover's host, and bytes that are no proof. Nothing here is proved.

#![cfg(test)]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;

use bytes::Bytes;
use coppice_guest::{Claim, framing};
use coppice_sp1::{Sp1Prover, Sp1Verifier};
use coppice_zkvm::{Prover, Verifier, leaf_inputs};

const BACKEND: &str = env!("CARGO_BIN_EXE_coppice-sp1");
const SCRATCH: &str = env!("CARGO_TARGET_TMPDIR");

static GUEST: LazyLock<PathBuf> = LazyLock::new(|| {
    let (elf, mut build) = (Path::new(SCRATCH).join("hostile.elf"), Command::new(BACKEND));
    build.env("CARGO_TARGET_DIR", Path::new(SCRATCH).join("guests"));
    assert!(
        build.args(["build", "tests/hostile-guest", "--out"]).arg(&elf).status().unwrap().success()
    );
    elf
});

/// Executes one transaction in a worker, under the limits that a prover has.
fn execute(attack: &str) -> Output {
    let chunk = Path::new(SCRATCH).join(attack);
    fs::write(&chunk, attack).unwrap();
    let mut prepare = Command::new(BACKEND);
    prepare.args(["--memory-gib", "4", "prepare", "--guest"]).arg(&*GUEST);
    prepare.arg("--out").arg(chunk.with_extension("batch")).arg(&chunk).output().unwrap()
}

#[track_caller]
fn assert_stopped(attack: &str, reason: &str) {
    let output = execute(attack);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(reason), "{said}");
}

#[test]
fn a_program_that_panics_is_rejected() {
    assert!(execute("behave").status.success());
    assert_stopped("panic", "exit code 1");
}

#[test]
fn a_program_that_takes_the_hosts_memory_is_killed() {
    assert_stopped("touch memory", "out of memory");
}

/// SP1 counts instructions only when its buffer of memory accesses is full, so not in this loop.
#[test]
fn a_program_that_loops_is_killed() {
    assert_stopped("loop", "ran for over");
}

#[test]
fn understated_cycles_are_rejected() {
    let prover = Sp1Prover::start().unwrap();
    let (program, _) = prover.load(&fs::read(&*GUEST).unwrap()).unwrap();
    let inputs = leaf_inputs(&Claim::default(), framing::encode(["behave"]).into(), Bytes::new());
    let cycles = prover.execute(&program, &inputs, u64::MAX).unwrap().cycles;
    assert!(prover.execute(&program, &inputs, cycles).is_ok());
    for fewer in [cycles - 1, 10] {
        assert!(prover.execute(&program, &inputs, fewer).is_err());
    }
}

#[test]
fn the_pinned_key_is_the_merge_programs() {
    let (_, key) = Sp1Prover::start().unwrap().load(coppice_sp1::MERGE_ELF).unwrap();
    let verifier = Sp1Verifier::load();
    assert!(key == verifier.merge_key() && verifier.is_program_key(&key));
    assert!(!verifier.is_program_key(&[0xff; 32]));
}

#[test]
fn bytes_that_are_no_proof_are_rejected() {
    let verifier = Sp1Verifier::load();
    for bytes in [vec![], vec![0; 5_000], vec![0xff; 5_000], vec![1; 5_000]] {
        assert!(verifier.verify(&verifier.merge_key(), &[0; 64], &bytes).is_err());
    }
}
