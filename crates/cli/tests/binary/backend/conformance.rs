//! `coppice backend test` passes a sound backend, and names what is wrong with a bad one.

use coppice_lab::conformance::Example;
use coppice_proof::{Blob, Transactions};
use serde_json::Value;

use crate::user::{FAILED, User};

const TEST: &str = "coppice backend test --json";
const EXAMPLE: &str = "coppice backend example --flaw-file flaw";

/// The tests that a backend fails, each with the reason.
fn failures(flaw: &str, flags: &str, program: &str) -> String {
    failures_of(&User::new(), flaw, flags, program)
}

fn failures_of(user: &User, flaw: &str, flags: &str, program: &str) -> String {
    user.write("flaw", flaw);
    let output = user.attempt(&format!("{TEST} {flags} {program}"));
    assert_eq!(output.status.code(), Some(FAILED), "{flaw}{program} passed");
    let findings = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let failed = findings.map(Result::unwrap).filter(|finding| !finding["failure"].is_null());
    failed.map(|finding| format!("{}: {}\n", finding["test"], finding["failure"])).collect()
}

#[test]
fn the_example_passes_every_test() {
    let report =
        User::new().run("coppice backend test --thorough --jobs 4 coppice backend example");
    assert!(report.ends_with("All 34 tests passed."), "{report}");
    assert_eq!(report.matches("rejects the forgery").count(), 14);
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
        ("panics", patient, "no verdict on a proof of 0 times 0x0: the backend panicked"),
        ("understates-size", patient, "has 348 bytes, and it declares 347"),
        ("fickle", patient, "describes a batch alike"),
        ("ignores-cancel", "--cancel-within 1s", "it ignored a cancel"),
        ("feigns-cancel", "--cancel-within 1s", "still uses the CPU"),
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
fn witnesses_and_a_guest_program_are_needed_and_tested() {
    let (user, witnesses) = (User::new(), ["first witness", "second witness"]);
    let names = witnesses.map(|witness| Some(Blob::of(witness.as_bytes())));
    let batch = Transactions::new(["a", "b", "c"]).unwrap().with_witnesses(&names).unwrap();
    let hex = |it: &[u8]| it.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n";
    user.write("batch", batch.iter().map(hex).collect::<String>());
    [("guest", "a guest"), ("0", witnesses[0]), ("1", witnesses[1])]
        .into_iter()
        .for_each(|(name, text)| user.write(name, text));
    let settings = Example::settings(Blob::of(b"a guest"));
    let some =
        format!("--depth 1 --transactions batch --format hex --settings {settings:?} --witness 1");
    let all = format!("{some} --guest guest --witness 0");

    let report = user.run(&format!("coppice backend test {all} coppice backend example"));
    assert!(report.ends_with("All 34 tests passed."), "{report}");
    for (flaw, flags, expected) in [
        ("", &some, "--guest is None"),
        ("", &format!("{some} --guest guest"), "no --witness has the digest"),
        ("ignores-witness", &all, "it accepted half a witness"),
        ("ignores-program", &all, "it accepted no program"),
    ] {
        let failures = failures_of(&user, flaw, flags, EXAMPLE);
        assert!(failures.contains(expected), "{flaw}:\n{failures}");
    }
}

#[test]
fn a_program_that_is_no_backend_fails_at_its_greeting() {
    assert!(failures("", "", "./nowhere").contains("cannot run ./nowhere"));
    assert!(failures("", "", "true").contains("it ended"));
    assert!(failures("", "", "cat").contains("did not start"));
    assert!(failures("", "", "yes").contains("over the limit"));
}
