//! A backend's failures come out as "unavailable", are contained, and end when it is mended.

use std::fs;
use std::time::Duration;

use coppice_backend::{Backend, Deadlines, Pin, Process, Program, Purpose, checking_threads};
use coppice_lab::conformance::Example;
use coppice_proof::*;
use coppice_proof::{LeafInput, Tree};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::user::eventually;

const NEVER: Cancelled<'static> = &|| false;
const ADA: Address = Address([1; 20]);
const MALLORY: Address = Address([2; 20]);

/// A folder for the example's flaw, and for a line from each time that it starts.
struct Bench(TempDir);

impl Bench {
    fn new(flaw: &str) -> Self {
        let bench = Self(TempDir::new().unwrap());
        bench.set(flaw);
        bench
    }

    fn set(&self, flaw: &str) {
        fs::write(self.0.path().join("flaw"), flaw).unwrap();
    }

    /// Behind a shell, which does not pass a signal on.
    fn program(&self) -> Program {
        let script = r#"cd "$1" && sh -c 'echo $$ >> starts; exec "$0" backend example --flaw-file flaw' "$0"; exit"#;
        let folder = self.0.path().to_str().unwrap();
        Program::new("sh", ["-c", script, env!("CARGO_BIN_EXE_coppice"), folder])
    }

    fn starts(&self) -> Vec<Pid> {
        let lines = fs::read_to_string(self.0.path().join("starts")).unwrap_or_default();
        lines.lines().map(|line| Pid::from_raw(line.parse().unwrap())).collect()
    }

    /// The id of a process that has ended may by now belong to another program, which is spared.
    fn kill_all(&self) {
        let folder = self.0.path().canonicalize().unwrap();
        for process in self.starts() {
            if !fs::read_link(format!("/proc/{process}/cwd")).is_ok_and(|it| it != folder) {
                _ = kill(process, nix::sys::signal::SIGKILL);
            }
        }
    }

    fn backend(&self, purpose: Purpose) -> Backend {
        self.backend_with(purpose, deadlines())
    }

    /// For a test in which no deadline is meant to pass, however slow the machine.
    fn patient_backend(&self, purpose: Purpose) -> Backend {
        self.backend_with(purpose, Deadlines { check: Duration::from_hours(1), ..deadlines() })
    }

    fn backend_with(&self, purpose: Purpose, deadlines: Deadlines) -> Backend {
        let pin = Pin { identity: example().identity(), seal_bytes: example().seal_bytes() };
        let backend = Backend::start(example().name(), pin, self.program(), purpose, deadlines);
        backend.wait_until_started();
        backend
    }
}

fn deadlines() -> Deadlines {
    Deadlines { check: Duration::from_secs(3), cancel: Duration::ZERO, ..Deadlines::default() }
}

fn example() -> Example {
    Example::new(None)
}

fn leaf(prover: Address) -> (Task, LeafInput) {
    let depth = Depth::new(0).unwrap();
    let profile = Profile { system: example().name(), depth, settings: Settings::default() };
    let transactions = Transactions::new(["pay"]).unwrap();
    let manifest = example()
        .describe(&profile, profile.depth.tree(), State(Digest::ZERO), &transactions)
        .unwrap();
    let statement = manifest.leaf_statement("demo/0".parse().unwrap(), 0);
    (Task { profile, statement, children: None, prover }, transactions.bytes().clone().into())
}

fn proved(prover: Address) -> Proof {
    let (task, input) = leaf(prover);
    Proof { bytes: example().prove_leaf(&task, &input, NEVER).unwrap(), task }
}

fn is_unavailable<T>(answer: Result<T, CheckError>) -> bool {
    matches!(answer, Err(CheckError::Unavailable(_)))
}

/// An orphan may linger as a zombie, which uses nothing.
pub(super) fn is_running(process: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    kill(process, None).is_ok() && !status.contains("zombie")
}

#[test]
fn a_program_with_other_keys_is_never_asked() {
    let bench = Bench::new("impostor");
    let (backend, Proof { task, bytes }) = (bench.backend(Purpose::Check), proved(ADA));
    assert!(backend.outage().unwrap().contains("not the pinned"));
    assert!(is_unavailable(backend.check(&task, &bytes)));
    assert!(is_unavailable(backend.check(&task, b"garbage")), "not even to reject");

    bench.set("");
    eventually("it checks", || backend.check(&task, &bytes).is_ok());
    assert!(matches!(backend.check(&task, b"garbage"), Err(CheckError::Rejected(_))));
}

#[test]
fn a_checker_that_greets_but_cannot_check_is_out_until_it_can() {
    for flaw in ["crashes-checking", "hangs-checking"] {
        let bench = Bench::new("");
        let (backend, Proof { task, bytes }) = (bench.backend(Purpose::Check), proved(ADA));
        backend.check(&task, &bytes).unwrap();

        bench.set(flaw);
        assert!(is_unavailable(backend.check(&task, &bytes)));
        eventually("it fails its test", || backend.outage().unwrap().contains("failed a test"));
        bench.set("");
        eventually("it is back", || backend.outage().is_none());
        eventually("it checks", || backend.check(&task, &bytes).is_ok());
    }
}

#[test]
fn poison_kills_the_main_checker_only_once() {
    let bench = Bench::new("dies-of-poison");
    let (backend, honest) = (bench.patient_backend(Purpose::Check), proved(ADA));
    let (task, _) = leaf(MALLORY);
    assert!(is_unavailable(backend.check(&task, b"poison")));
    eventually("it is back", || backend.outage().is_none());

    let starts_before = bench.starts().len();
    eventually("the poison has killed twice more", || {
        assert!(is_unavailable(backend.check(&task, b"poison")));
        backend.check(&honest.task, &honest.bytes).expect("others are served throughout");
        bench.starts().len() >= starts_before + 3
    });
}

#[test]
fn others_are_checked_while_poison_hangs() {
    let bench = Bench::new("hangs-on-poison");
    let (backend, honest) = (bench.patient_backend(Purpose::Check), proved(ADA));
    std::thread::scope(|scope| {
        let poisoned = scope.spawn(|| backend.check(&leaf(MALLORY).0, b"poison"));
        for _ in 0..3 {
            eventually("it checks", || backend.check(&honest.task, &honest.bytes).is_ok());
        }
        let has_hung = !poisoned.is_finished();
        bench.set("dies-of-poison");
        bench.kill_all();
        assert!(has_hung);
        assert!(is_unavailable(poisoned.join().unwrap()));
    });
}

#[test]
fn a_job_whose_cancel_is_ignored_is_killed_with_all_that_it_started() {
    let bench = Bench::new("ignores-cancel");
    let (backend, (task, input)) = (bench.backend(Purpose::Prove), leaf(ADA));
    assert_eq!(backend.prove_leaf(&task, &input, &|| true), Err(ProveError::Cancelled));
    assert!(backend.outage().is_some() || backend.starts() > 1, "the call did not wait for it");
    eventually("it is killed", || !is_running(bench.starts()[0]));
    eventually("another proves", || backend.prove_leaf(&task, &input, NEVER).is_ok());
}

#[test]
fn a_job_that_heeds_its_cancel_keeps_its_process() {
    let (bench, (task, input)) = (Bench::new(""), leaf(ADA));
    let process = Process::start(&bench.program(), Purpose::Prove, Deadlines::default(), NEVER);
    let process = process.unwrap();
    assert_eq!(process.prove_leaf(&task, &input, &|| true), Err(ProveError::Cancelled));
    assert!(process.is_idle(), "the call returned before the job had stopped");
    assert_eq!(process.death(), None);
}

#[test]
fn a_frozen_program_is_replaced_and_a_dropped_backend_leaves_none() {
    let bench = Bench::new("");
    let backend = bench.backend(Purpose::Prove);
    kill(bench.starts()[0], nix::sys::signal::SIGSTOP).unwrap();
    eventually("another is fit", || bench.starts().len() > 1 && backend.outage().is_none());
    drop(backend);
    eventually("all have ended", || !bench.starts().into_iter().any(is_running));
}

#[cfg(target_os = "linux")]
#[test]
fn the_kernel_kills_a_backend_before_its_host_when_memory_runs_out() {
    let score = |process: Pid| -> i32 {
        let text = fs::read_to_string(format!("/proc/{process}/oom_score_adj")).unwrap();
        text.trim().parse().unwrap()
    };
    let bench = Bench::new("");
    let _backend = bench.patient_backend(Purpose::Prove);
    assert_eq!(score(bench.starts()[0]), (score(Pid::this()) + 500).min(1_000));
}

#[test]
fn a_job_that_failed_is_not_the_test_of_its_backend() {
    let (bench, (mut task, _)) = (Bench::new("out-of-memory"), leaf(ADA));
    let (backend, poison) = (bench.backend(Purpose::Prove), Transactions::new(["poison"]).unwrap());
    let manifest = example()
        .describe(&task.profile, task.profile.depth.tree(), State(Digest::ZERO), &poison)
        .unwrap();
    task.statement = manifest.leaf_statement(task.statement.job.batch, 0);
    let failure = ProveError::Unable("out of memory".into());
    assert_eq!(backend.prove_leaf(&task, &poison.bytes().clone().into(), NEVER), Err(failure));
    backend.doubt();
    eventually("it is fit again", || backend.outage().is_none());
    assert_eq!(bench.starts().len(), 1);
}

#[test]
fn a_process_is_replaced_on_request_with_no_test() {
    let bench = Bench::new("");
    let backend = bench.patient_backend(Purpose::Prove);
    assert_eq!((backend.outage(), backend.starts()), (None, 1));

    // With this flaw the next process would fail any test.
    bench.set("garbles");
    backend.restart();
    eventually("another is fit", || backend.starts() == 2 && backend.outage().is_none());
    assert_eq!(bench.starts().len(), 2);
}

#[test]
fn a_job_whose_proof_was_bad_is_not_the_test_of_its_backend() {
    let (bench, (mut task, _)) = (Bench::new("garbles-poison"), leaf(ADA));
    let (backend, poison) =
        (bench.patient_backend(Purpose::Prove), Transactions::new(["poison"]).unwrap());
    let manifest = example()
        .describe(&task.profile, task.profile.depth.tree(), State(Digest::ZERO), &poison)
        .unwrap();
    task.statement = manifest.leaf_statement(task.statement.job.batch, 0);
    let proof = backend.prove_leaf(&task, &poison.bytes().clone().into(), NEVER).unwrap();
    assert!(matches!(backend.check(&task, &proof), Err(CheckError::Rejected(_))));

    backend.doubt();
    eventually("its test is over", || backend.outage().is_none() || bench.starts().len() > 1);
    assert_eq!((backend.outage(), bench.starts().len()), (None, 1));
}

#[test]
fn new_accounts_cannot_keep_the_main_checker_restarting() {
    let bench = Bench::new("dies-of-poison");
    let (backend, honest) = (bench.patient_backend(Purpose::Check), proved(ADA));
    backend.check(&honest.task, &honest.bytes).unwrap();
    let poison = |account| backend.check(&leaf(Address([account; 20])).0, b"poison");
    for account in [2, 3] {
        let starts = bench.starts().len();
        eventually("it has killed the second process too", || {
            assert!(is_unavailable(poison(account)));
            bench.starts().len() >= starts + 3
        });
        eventually("it is back", || backend.outage().is_none());
    }
    let running = Vec::from_iter(bench.starts().into_iter().filter(|&it| is_running(it)));
    for account in 4..8 {
        assert!(is_unavailable(poison(account)));
        backend.check(&honest.task, &honest.bytes).expect("others are served throughout");
    }
    assert!(running.into_iter().any(is_running), "the main checker was killed again");
    let newcomer = proved(Address([9; 20]));
    eventually("a newcomer is served", || backend.check(&newcomer.task, &newcomer.bytes).is_ok());
}

#[test]
fn accounts_with_one_good_proof_each_cannot_keep_the_main_checker_restarting() {
    poison_after_good_proofs(1);
}

#[test]
fn accounts_with_long_records_cannot_keep_the_main_checker_restarting() {
    poison_after_good_proofs(256);
}

/// Six accounts each have so many proofs checked, and then send poison in turn.
fn poison_after_good_proofs(count: usize) {
    let bench = Bench::new("dies-of-poison");
    let backend = bench.patient_backend(Purpose::Check);
    for account in 2..8 {
        let good = proved(Address([account; 20]));
        (0..count).for_each(|_| _ = backend.check(&good.task, &good.bytes).unwrap());
    }
    let poison = |account| backend.check(&leaf(Address([account; 20])).0, b"poison");
    for account in [2, 3] {
        let starts = bench.starts().len();
        eventually("it has killed the second process too", || {
            assert!(is_unavailable(poison(account)));
            bench.starts().len() >= starts + 3
        });
        eventually("it is back", || backend.outage().is_none());
    }
    let running = Vec::from_iter(bench.starts().into_iter().filter(|&it| is_running(it)));
    (4..8).for_each(|account| assert!(is_unavailable(poison(account))));
    assert!(running.into_iter().any(is_running), "the main checker was killed again");
    let honest = proved(Address([9; 20]));
    eventually("a newcomer is served", || backend.check(&honest.task, &honest.bytes).is_ok());
}

#[test]
fn nobody_s_check_fails_while_accounts_with_and_without_records_send_poison() {
    let bench = Bench::new("dies-of-poison");
    let backend = bench.patient_backend(Purpose::Check);
    // Each of the first four has more good proofs than all before it, and so reaches any process.
    for (account, count) in (2..).zip([1, 2, 4, 8]) {
        let good = proved(Address([account; 20]));
        (0..count).for_each(|_| _ = backend.check(&good.task, &good.bytes).unwrap());
    }
    let poison = |account| backend.check(&leaf(Address([account; 20])).0, b"poison");
    std::thread::scope(|scope| {
        let attack = scope.spawn(|| (2..10).all(|account| is_unavailable(poison(account))));
        for prover in (100..=u8::MAX).cycle().take_while(|_| !attack.is_finished()) {
            let honest = proved(Address([prover; 20]));
            backend.check(&honest.task, &honest.bytes).expect("it has done no harm");
        }
        assert!(attack.join().unwrap());
    });
}

#[test]
fn a_known_prover_is_served_while_poison_hangs_in_every_other_process() {
    let bench = Bench::new("hangs-on-poison");
    let (backend, known) = (&bench.patient_backend(Purpose::Check), proved(ADA));
    backend.check(&known.task, &known.bytes).unwrap();
    let others = checking_threads().min(8) - 1;
    std::thread::scope(|scope| {
        let poison = |account| move || backend.check(&leaf(Address([account; 20])).0, b"poison");
        let hung = Vec::from_iter((2..).take(others).map(|account| scope.spawn(poison(account))));
        eventually("more processes are started", || bench.starts().len() > others);
        let answer = backend.check(&known.task, &known.bytes);

        bench.set("dies-of-poison");
        bench.kill_all();
        assert!(hung.into_iter().all(|it| is_unavailable(it.join().unwrap())));
        answer.expect("it has a process of its own");
    });
}

#[test]
fn a_batch_that_kills_a_checker_holds_up_no_rollup_with_the_same_profile_and_state() {
    let bench = Bench::new("dies-of-poison");
    let (backend, profile) = (bench.patient_backend(Purpose::Check), leaf(ADA).0.profile);
    let describe = |rollup: &str, transaction| {
        let batch = Transactions::new([transaction]).unwrap();
        backend.describe_for(
            rollup.parse().unwrap(),
            &profile,
            profile.depth.tree(),
            State(Digest::ZERO),
            &batch,
        )
    };
    for _ in 0..3 {
        assert!(is_unavailable(describe("copycat", "kill the checker")));
        describe("honest", "pay").expect("it has done no harm");
    }
}

#[test]
fn a_made_up_profile_that_hangs_a_checker_holds_up_no_rollup_s_first_batch() {
    let bench = Bench::new("hangs-on-poison");
    // A call gives up after so long a wait for a process.
    let (start, check) = (Duration::from_mins(1), Duration::from_hours(1));
    let backend = bench.backend_with(Purpose::Check, Deadlines { start, check, ..deadlines() });
    let (profile, batch) = (leaf(ADA).0.profile, Transactions::new(["pay"]).unwrap());
    let made_up = Profile { settings: Settings::new(b"poison").unwrap(), ..profile.clone() };
    std::thread::scope(|scope| {
        let hung = scope.spawn(|| backend.validate(&made_up));
        std::thread::sleep(Duration::from_millis(200));
        let rollup = "honest".parse().unwrap();
        let answer = backend.describe_for(
            rollup,
            &profile,
            profile.depth.tree(),
            State(Digest::ZERO),
            &batch,
        );

        bench.set("");
        bench.kill_all();
        assert!(hung.join().unwrap().is_err());
        answer.expect("it needs no process that anybody can take for nothing");
    });
}

#[test]
fn a_backend_that_knows_only_full_trees_has_any_other_batch_refused_by_name() {
    let (registered, batch) = (leaf(ADA).0.profile, Transactions::new(["pay"]).unwrap());
    for (flaw, takes_uneven_trees) in [("", true), ("full-trees-only", false)] {
        let bench = Bench::new(flaw);
        let backend = bench.patient_backend(Purpose::Check);
        for tree in [4, 3, 512].map(|leaves| Tree::new(leaves).unwrap()) {
            let (rollup, profile) = ("demo".parse().unwrap(), registered.for_tree(tree));
            let described =
                backend.describe_for(rollup, &profile, tree, State(Digest::ZERO), &batch);
            let refusal =
                CheckError::rejected("example proves only trees of 1, 2, 4, ... 256 leaves");
            let expected =
                if takes_uneven_trees || tree.leaves() == 4 { Ok(tree) } else { Err(refusal) };
            assert_eq!(described.map(|manifest| manifest.tree()), expected);
        }
    }
}
