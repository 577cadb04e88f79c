//! `coppice backend test` passes a sound backend, and names what is wrong with a bad one.

use serde_json::Value;

use crate::user::{FAILED, User};

const TEST: &str = "coppice backend test --json";
const EXAMPLE: &str = "coppice backend example --flaw-file flaw";

/// The tests that a backend fails, each with the reason.
fn failures(flaw: &str, flags: &str, program: &str) -> String {
    let user = User::new();
    user.write("flaw", flaw);
    let output = user.attempt(&format!("{TEST} {flags} {program}"));
    assert_eq!(output.status.code(), Some(FAILED), "{flaw}{program} passed");
    let findings = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let failed = findings.map(Result::unwrap).filter(|finding| !finding["failure"].is_null());
    failed.map(|finding| format!("{}: {}\n", finding["test"], finding["failure"])).collect()
}

#[test]
fn the_example_passes_every_test() {
    let report = User::new().run("coppice backend test coppice backend example");
    assert!(report.ends_with("All 32 tests passed."), "{report}");
    assert_eq!(report.matches("rejects the forgery").count(), 14);
}

/// Its sample's program prints on standard output in every leaf.
#[test]
fn a_zkvm_is_tested_with_its_own_program_and_plan() {
    let report = User::new().run("coppice backend test coppice backend example --vm");
    assert!(report.ends_with("All 37 tests passed."), "{report}");
}

#[test]
fn one_test_runs_alone_and_proves_nothing_that_it_does_not_need() {
    let run = |only| format!("coppice backend test --only '{only}' coppice backend example --vm");
    let report = User::new().run(&run("false plan"));
    assert!(report.ends_with("All 2 tests passed.") && !report.contains("proves"), "{report}");
    assert!(User::new().run(&run("forgery stolen")).ends_with("All 3 tests passed."));
    assert!(!User::new().attempt(&run("no such test")).status.success());
}

#[test]
fn the_example_also_serves_a_coordinator_that_the_lab_has_started() {
    User::new().run("COPPICE_LAB_PARENT=1 coppice backend example");
}

#[test]
fn each_flaw_is_found_by_the_test_that_is_there_for_it() {
    let (hasty, patient) = ("--check-within 2s --cancel-within 1s", "");
    let cases = [
        ("chatty", patient, "does it print on standard output?"),
        ("crashes-checking", patient, "fails its check: the proof system is unavailable: it ended"),
        ("hangs-checking", hasty, "it did not answer for 2.0s"),
        ("crashes-proving", patient, "cannot be proved"),
        ("garbles", patient, "fails its check"),
        ("credulous", patient, "forgery garbage"),
        ("ignores-prover", patient, "forgery stolen"),
        ("ignores-children", patient, "forgery unaccepted_child"),
        ("feigns-recursion", "--only child", "it accepted a merge of a damaged child"),
        ("panics", patient, "no verdict on a proof of 0 times 0x0: the backend panicked"),
        ("fickle", patient, "describes a batch alike"),
        ("declares-short-proofs", patient, "but 1 are declared"),
        ("ignores-cancel", "--cancel-within 1s", "it ignored a cancel"),
        ("feigns-cancel", "--cancel-within 20s", "still uses the CPU"),
    ];
    std::thread::scope(|scope| {
        for (flaw, flags, expected) in cases {
            scope.spawn(move || {
                let failures = failures(flaw, flags, EXAMPLE);
                assert!(failures.contains(expected), "{flaw}:\n{failures}");
            });
        }
    });
}

#[test]
fn a_program_that_is_no_backend_fails_at_its_greeting() {
    assert!(failures("", "", "./nowhere").contains("cannot run ./nowhere"));
    assert!(failures("", "", "true").contains("it ended"));
    assert!(failures("", "", "cat").contains("did not start"));
    assert!(failures("", "", "yes").contains("over the limit"));
}
