//! Operators who lie, and programs that attack their prover's host. Nothing here is proved.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::{CheckError, GuestProgram, ProveError};
use coppice_zkvm::{Chunk, Limits, ProgramSettings, ZkvmSystem};

use crate::rollup::*;

#[track_caller]
fn assert_rejected(guest: &Guest, chunk: Chunk, reason: &str) {
    match Rollup::new(guest, &[chunk]).try_first_leaf(&SYSTEM, NEVER) {
        Err(ProveError::Failed(CheckError::Rejected(why))) if why.contains(reason) => {}
        other => panic!("expected a rejection for `{reason}`, and got {other:?}"),
    }
}

#[test]
fn a_false_end_state_is_rejected_without_proving() {
    assert_rejected(&COUNTER, chunk("1", sum(2)), "do not end in the stated state");
}

#[test]
fn understated_cycles_are_rejected_without_proving() {
    assert_rejected(
        &COUNTER,
        Chunk { cycles: 1_000, ..chunk("1", sum(1)) },
        "more than 1000 cycles",
    );
}

/// Its instructions are within the stated cycles, and its proof would take 82 segments.
#[test]
fn scattered_writes_count_as_cycles() {
    let chunk = Chunk { cycles: 1_000_000, ..chunk("scatter writes", sum(1)) };
    assert_rejected(&HOSTILE, chunk, "memory takes more than 1000000 cycles");
}

#[test]
fn a_program_that_panics_loops_or_fills_its_heap_is_rejected() {
    assert_rejected(&COUNTER, chunk("one", sum(1)), "the program failed");
    assert_rejected(&HOSTILE, chunk("loop", START), "more than 100000 cycles");
    assert_rejected(&HOSTILE, chunk("fill the heap", START), "the program failed");
}

#[test]
fn a_program_that_publishes_no_claim_is_rejected() {
    assert_rejected(&HOSTILE, chunk("publish the witness", START), "does not publish");
}

#[test]
fn a_registration_whose_program_and_key_disagree_is_rejected() {
    let key = COUNTER.key();
    let cut = COUNTER.program.bytes().slice(..5_000);
    let programs = [
        (HOSTILE.program.bytes().clone(), "another program's key"),
        (Bytes::from("not an ELF file"), "cannot be loaded"),
        (cut, "cannot be loaded"),
    ];
    for (bytes, reason) in programs {
        let program = GuestProgram::new(bytes);
        let settings = ProgramSettings { program: program.blob(), key }.encode();
        assert_rejected(&Guest { program, settings }, chunk("1", sum(1)), reason);
    }
}

/// The system answers the attack with `failure`, and then executes the next job.
fn survives(limits: Limits, attack: &str, failure: &str) {
    let system = ZkvmSystem::new(limits);
    match Rollup::new(&HOSTILE, &[chunk(attack, START)]).try_first_leaf(&system, NEVER) {
        Err(ProveError::Failed(CheckError::Rejected(why))) if why.contains(failure) => {}
        other => panic!("expected `{failure}`, and got {other:?}"),
    }
    let next = Rollup::new(&HOSTILE, &[chunk("behave", sum(1))]).try_first_leaf(&system, NEVER);
    assert!(next.unwrap_err().to_string().contains("do not end in the stated state"));
}

#[test]
fn a_program_that_takes_the_hosts_memory_is_killed() {
    survives(Limits { memory_bytes: 3 << 30, ..limits() }, "ask for hints", "out of memory");
}

#[test]
fn a_program_that_takes_the_hosts_time_is_killed() {
    survives(Limits { execution_timeout: Duration::from_secs(10), ..limits() }, "print", "ran for");
}

#[test]
fn a_cancel_ends_the_process_that_proves() {
    // Each thread has its own list of children, and this thread's starts empty.
    let list = fs::canonicalize("/proc/thread-self").unwrap().join("children");
    let children = || fs::read_to_string(&list).unwrap();
    let (rollup, system) = (Rollup::counter(), ZkvmSystem::new(limits()));
    let (is_cancelled, was_running) = (AtomicBool::new(false), AtomicBool::new(false));
    system.warm_up().unwrap();
    let answer = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            was_running.store(!children().is_empty(), Ordering::Relaxed);
            is_cancelled.store(true, Ordering::Relaxed);
        });
        rollup.try_first_leaf(&system, &|| is_cancelled.load(Ordering::Relaxed))
    });
    assert_eq!(answer, Err(ProveError::Cancelled));
    assert!(was_running.into_inner());
    assert_eq!(children(), "");
}
