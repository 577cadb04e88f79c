//! Operators who lie, and programs that attack their prover's host. Nothing here is proved.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppice_openvm::OpenVm;
use coppice_proof::{CheckError, GuestProgram, ProofSystem, ProveError};
use coppice_zkvm::{Zkvm, ZkvmSystem};

use crate::rollup::*;

const LARGEST_BUDGET: u64 = OpenVm::COSTS.max_leaf_cycles;

/// What a prover does before it claims a leaf.
fn execute(guest: &Guest, leaf: Stated) -> Result<(), ProveError> {
    let rollup = Rollup::new(guest, &[leaf]);
    SYSTEM.execute_leaf(&rollup.task(0, 0), &rollup.input(0), NEVER)
}

/// The leaf is rejected for `reason`, and the same system then executes an honest leaf.
#[track_caller]
fn assert_rejected(guest: &Guest, leaf: Stated, reason: &str) {
    match execute(guest, leaf) {
        Err(ProveError::Failed(CheckError::Rejected(why))) if why.contains(reason) => {}
        other => panic!("expected a rejection for `{reason}`, and got {other:?}"),
    }
    assert_eq!(execute(&HOSTILE, stated("behave", START)), Ok(()));
}

#[test]
fn a_false_end_state_is_rejected_with_the_true_one() {
    assert_rejected(&COUNTER, stated("1", sum(2)), &format!("the transactions end in {}", sum(1)));
}

#[test]
fn a_low_budget_is_rejected() {
    let with = |budget| Stated { budget, ..stated("1", sum(1)) };
    assert_rejected(&COUNTER, with(1_000), "does not end within its budget of 1000 cycles");
    assert_rejected(&COUNTER, with(100_000), "and its budget is 100000");
}

/// Its instructions are within the budget, and the proof of its memory is far beyond it.
#[test]
fn scattered_writes_count_as_cycles() {
    assert_rejected(&HOSTILE, stated("scatter writes", START), "and its budget is 1000000");
}

#[test]
fn a_segment_that_would_not_fit_the_provers_memory_is_rejected() {
    let leaf = Stated { budget: LARGEST_BUDGET, ..stated("read hints fast", START) };
    assert_rejected(&HOSTILE, leaf, "would not fit a prover's memory");
}

#[test]
fn what_only_the_provers_own_execution_refuses_is_rejected() {
    assert_rejected(&HOSTILE, stated("store out of line", START), "not aligned");
}

#[test]
fn a_program_that_panics_loops_or_fills_its_heap_is_rejected() {
    assert_rejected(&COUNTER, stated("one", sum(1)), "the program panicked");
    assert_rejected(&HOSTILE, stated("fill the heap", START), "or ran out of memory");
    let endless = Stated { budget: LARGEST_BUDGET, ..stated("loop", START) };
    assert_rejected(&HOSTILE, endless, "does not end within its budget");
}

#[test]
fn a_program_that_runs_only_for_a_friend_is_rejected_by_other_provers() {
    let own = stated("run for 0x7e5f4552091a69125d5dfcb7b8c2659029395bdf", START);
    assert_eq!(execute(&HOSTILE, own), Ok(()));
    let other = stated("run for 0x0202020202020202020202020202020202020202", START);
    assert_rejected(&HOSTILE, other, "the program panicked");
}

#[test]
fn a_program_that_publishes_no_claim_is_rejected() {
    assert_rejected(&HOSTILE, stated("publish the witness", START), "publishes no claim");
}

#[test]
fn a_registration_whose_program_and_key_disagree_is_rejected() {
    let programs = [
        (HOSTILE.program.bytes().clone(), "another program's key"),
        (Bytes::from("not an ELF file"), "cannot be loaded"),
        (COUNTER.program.bytes().slice(..5_000), "cannot be loaded"),
    ];
    for (bytes, reason) in programs {
        let guest = Guest { program: GuestProgram::new(bytes), key: COUNTER.key };
        assert_rejected(&guest, stated("1", sum(1)), reason);
    }
}

#[test]
fn a_program_that_takes_the_hosts_memory_is_killed() {
    assert_rejected(&HOSTILE, stated("ask for hints", START), "of its host's memory");
}

#[test]
fn a_program_that_takes_the_hosts_time_is_killed() {
    assert_rejected(&HOSTILE, stated("print", START), "of CPU time");
}

#[test]
#[cfg_attr(feature = "cuda", ignore = "a GPU's prover outlives a cancel")]
fn a_cancel_ends_the_process_that_proves() {
    // Each thread has its own list of children, and the shared system's runner may be on this one's.
    let list = fs::canonicalize("/proc/thread-self").unwrap().join("children");
    let children =
        || Vec::from_iter(fs::read_to_string(&list).unwrap().split(' ').map(String::from));
    let (rollup, system) = (Rollup::counter(1), ZkvmSystem::<OpenVm>::new(limits()));
    let (is_cancelled, was_running) = (AtomicBool::new(false), AtomicBool::new(false));
    let others = children();
    system.warm_up().unwrap();
    let runner = children().into_iter().find(|child| !others.contains(child)).unwrap();
    let answer = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            was_running.store(children().contains(&runner), Ordering::Relaxed);
            is_cancelled.store(true, Ordering::Relaxed);
        });
        system.prove_leaf(&rollup.task(0, 0), &rollup.input(0), &|| {
            is_cancelled.load(Ordering::Relaxed)
        })
    });
    assert_eq!(answer, Err(ProveError::Cancelled));
    assert!(was_running.into_inner());
    assert!(!children().contains(&runner));
}

#[test]
#[cfg_attr(not(feature = "cuda"), ignore = "a CPU's prover is killed")]
fn a_gpu_proves_again_wherever_its_last_job_was_cancelled() {
    let (rollup, system) = (Rollup::counter(1), ZkvmSystem::<OpenVm>::new(limits()));
    let (task, input) = (rollup.task(0, 0), rollup.input(0));
    system.prove_leaf(&task, &input, NEVER).unwrap();
    for milliseconds in [0, 50, 200, 400, 600] {
        let began = Instant::now();
        let is_over = || began.elapsed() > Duration::from_millis(milliseconds);
        assert!(matches!(
            system.prove_leaf(&task, &input, &is_over),
            Ok(_) | Err(ProveError::Cancelled)
        ));
        system.prove_leaf(&task, &input, NEVER).unwrap();
    }
}
