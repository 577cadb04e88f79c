//! The adapter over a stand-in for a zkVM: trees, false statements, hostile programs and a failing host.
//!
//! This executable is also its own runner, and the prover whose log is read, so it has its own `main`.

#![cfg(test)]

mod fake;
mod gpu;
mod lanes;
mod rollup;

use std::env;
use std::fmt::Debug;
use std::process::{Command, ExitCode};

use coppice_proof::{
    CheckError, Digest, Proof, ProofSystem, ProveError, State, Transactions, Work,
};
use coppice_zkvm::{Envelope, Zkvm};

use crate::fake::{FLOOD_BYTES, Fake, FakeOnGpu};
use crate::rollup::Rollup;

const TESTS: &[fn()] = &[
    a_tree_of_any_size_has_a_final_proof_that_needs_no_plan,
    a_final_proof_covers_exactly_its_transactions,
    a_prover_cannot_alter_the_cuts,
    the_operator_states_end_states_and_budgets_but_no_commitment,
    a_false_end_state_is_rejected_before_the_claim,
    a_program_beyond_its_allowance_is_rejected,
    a_runner_that_its_host_kills_blames_no_program,
    one_death_of_a_runner_fails_no_job,
    a_program_that_fails_only_when_proved_is_rejected,
    a_crash_while_proving_names_the_host_as_a_possible_cause,
    a_program_cannot_fill_its_provers_log,
    a_checker_that_cannot_start_threads_gives_no_verdict,
    the_sample_can_be_proved,
];

fn main() -> ExitCode {
    let arguments: Vec<_> = env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["runner"] => return coppice_zkvm::main::<Fake>(),
        ["gpus"] | ["--jobs", ..] => return coppice_zkvm::main::<FakeOnGpu>(),
        ["--prove-a-flood"] => drop(Rollup::new("print", 1).final_proof().unwrap()),
        ["--check", proof] => {
            let rollup = Rollup::new("behave", 1);
            let verdict =
                rollup.check_final(&rollup.batch.transactions, &hex::decode(proof).unwrap());
            println!("{}", verdict.map_or("invalid", |_| "valid"));
        }
        _ => {
            let tests = [TESTS, gpu::TESTS, lanes::TESTS].concat();
            tests.iter().for_each(|test| test());
            println!("{} tests passed", tests.len());
        }
    }
    ExitCode::SUCCESS
}

fn a_tree_of_any_size_has_a_final_proof_that_needs_no_plan() {
    for leaves in (1..=13).chain([513]) {
        let rollup = Rollup::new("behave", leaves);
        let end = rollup.check_final(&rollup.batch.transactions, &rollup.final_proof().unwrap());
        assert_eq!(end, Ok(rollup.manifest().unwrap().end()), "{leaves} leaves");
    }
}

fn a_final_proof_covers_exactly_its_transactions() {
    let rollup = Rollup::new("behave", 3);
    let proof = rollup.final_proof().unwrap();
    let check =
        |text: &str| rollup.check_final(&Transactions::new(text.split(' ')).unwrap(), &proof);
    check("0 1 2 3 4 5").unwrap();
    for other in ["0 1 2 3 4", "0 1 2 3 4 5 6", "0 1 2 3 4 6", "0 2 1 3 4 5"] {
        assert_rejected(check(other), "other transactions");
    }
    for at in 0..proof.len() {
        let mut flipped = proof.to_vec();
        flipped[at] ^= 1;
        assert_rejected(rollup.check_final(&rollup.batch.transactions, &flipped), "");
    }
}

/// Otherwise the root's prover would be paid for a proof that nobody can verify.
fn a_prover_cannot_alter_the_cuts() {
    let rollup = Rollup::new("behave", 3);
    let Proof { task, bytes } = rollup.root().unwrap();
    let mut envelope = Envelope::decode(&bytes).unwrap();
    rollup.system.check(&task, &envelope.encode()).unwrap();
    envelope.cuts.swap(0, 1);
    assert_rejected(rollup.system.check(&task, &envelope.encode()), "not the job's transactions");
}

fn the_operator_states_end_states_and_budgets_but_no_commitment() {
    let rollup = || Rollup::new("behave", 5);
    let honest = rollup().manifest().unwrap();
    let zero = State(Digest::ZERO);
    let restated = rollup().restated(|leaf| (leaf.after, leaf.budget) = (Some(zero), 3_000_000));
    let restated = restated.manifest().unwrap();
    assert_eq!((restated.leaves[0].after, restated.leaves[0].work), (zero, Work(1_030)));
    assert_eq!(restated.merges, honest.merges);

    let greedy = rollup().restated(|leaf| leaf.budget = Fake::COSTS.max_leaf_cycles + 1);
    assert_rejected(greedy.manifest(), "a leaf's budget is at most");
    assert_rejected(rollup().restated(|leaf| leaf.after = None).manifest(), "end state");
}

fn a_false_end_state_is_rejected_before_the_claim() {
    let honest = Rollup::new("behave", 1);
    honest.execute().unwrap();
    let end = honest.manifest().unwrap().end();
    let false_end = honest.restated(|leaf| leaf.after = Some(State(Digest::ZERO)));
    assert_rejected(false_end.execute(), &format!("the transactions end in {end}"));
}

fn a_program_beyond_its_allowance_is_rejected() {
    assert_rejected(Rollup::new("spin", 1).execute(), "of CPU time");
    assert_rejected(Rollup::new("allocate", 1).execute(), "128 MiB of its host's memory");
    assert_rejected(Rollup::new("publish", 1).execute(), "publishes 8388608 bytes");
}

fn a_runner_that_its_host_kills_blames_no_program() {
    assert!(matches!(Rollup::new("be killed", 1).execute(), Err(ProveError::Unable(_))));
}

fn one_death_of_a_runner_fails_no_job() {
    let file = env::temp_dir().join(format!("coppice-zkvm-strike-{}", std::process::id()));
    for step in ["load", "execute", "prove"] {
        for signal in ["SIGKILL", "SIGTERM", "SIGABRT"] {
            let rollup = Rollup::new(format!("{step} {signal} {}", file.display()).leak(), 1);
            std::fs::write(&file, "").unwrap();
            rollup.check_final(&rollup.batch.transactions, &rollup.final_proof().unwrap()).unwrap();
            assert!(!file.exists(), "no runner got {signal} at its {step}");
        }
    }
}

/// Any other answer would have the daemon doubt its backend, and test it for minutes.
fn a_program_that_fails_only_when_proved_is_rejected() {
    for program in ["fail late", "spoil the proof"] {
        let rollup = Rollup::new(program, 1);
        rollup.execute().unwrap();
        assert_rejected(rollup.final_proof(), "the zkVM cannot prove it");
    }
}

fn a_crash_while_proving_names_the_host_as_a_possible_cause() {
    assert_rejected(Rollup::new("abort late", 1).final_proof(), "the leaf may be sound");
}

fn a_program_cannot_fill_its_provers_log() {
    let output = this().arg("--prove-a-flood").output().unwrap();
    assert!(output.status.success());
    assert!((1..FLOOD_BYTES / 64).contains(&output.stderr.len()), "{}", output.stderr.len());
}

fn a_checker_that_cannot_start_threads_gives_no_verdict() {
    let mut check = this();
    check.arg("--check").arg(hex::encode(Rollup::new("behave", 1).final_proof().unwrap()));
    assert_eq!(check.output().unwrap().stdout, b"valid\n");
    let no_such_stack = (1_u64 << 60).to_string();
    assert_eq!(check.env("RUST_MIN_STACK", no_such_stack).output().unwrap().stdout, b"");
}

fn the_sample_can_be_proved() {
    let mut rollup = Rollup::new("behave", 4);
    rollup.batch = rollup.system.sample(4).unwrap().unwrap();
    rollup.check_final(&rollup.batch.transactions, &rollup.final_proof().unwrap()).unwrap();
}

fn this() -> Command {
    Command::new(env::current_exe().unwrap())
}

#[track_caller]
fn assert_rejected(answer: Result<impl Debug, impl Into<ProveError>>, reason: &str) {
    match answer.map_err(Into::into) {
        Err(ProveError::Failed(CheckError::Rejected(why))) if why.contains(reason) => {}
        other => panic!("expected a rejection for `{reason}`, and got {other:?}"),
    }
}
