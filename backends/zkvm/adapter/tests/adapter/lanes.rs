//! Which process does what: a leaf is executed once, and one process makes all of a GPU's proofs.

use std::num::NonZeroUsize;
use std::time::Duration;
use std::{fs, thread};

use coppice_proof::{LeafInput, ProofSystem, ProveError, Task};
use coppice_zkvm::Limits;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::fake::{Fake, FakeOnGpu};
use crate::rollup::Rollup;

pub(crate) const TESTS: &[fn()] = &[
    a_leaf_is_executed_again_only_if_something_differs,
    a_gpu_s_jobs_share_a_process_that_executes_nothing_and_outlives_a_failure,
    a_cancel_ends_no_process_and_frees_its_lane,
    a_process_that_ignores_a_cancel_is_replaced,
    a_job_that_fails_alone_gets_a_new_process_next,
    one_death_of_the_gpu_s_prover_fails_no_job,
];

struct Watched {
    rollup: Rollup,
    folder: TempDir,
}

impl Watched {
    fn new(limits: Limits) -> Self {
        let folder = TempDir::new().unwrap();
        let program = format!("watched {}", folder.path().display()).leak();
        Self { rollup: Rollup::within(limits, program, 2), folder }
    }

    fn on_gpu(jobs: usize, cancel_time: Duration) -> Self {
        let jobs = NonZeroUsize::new(jobs).unwrap();
        Self::new(Limits { jobs, cancel_time, ..Limits::new::<FakeOnGpu>().unwrap() })
    }

    fn make(&self, file: &str) {
        fs::write(self.folder.path().join(file), "").unwrap();
    }

    fn release(&self) {
        fs::remove_file(self.folder.path().join("hold")).unwrap();
    }

    /// The process of each such step so far.
    fn processes(&self, step: &str) -> Vec<i32> {
        let log = fs::read_to_string(self.folder.path().join("log")).unwrap_or_default();
        log.lines().filter_map(|line| line.strip_prefix(step)?.trim().parse().ok()).collect()
    }

    /// Does the `work` while the first leaf is being proved.
    fn beside_a_proof(&self, work: impl FnOnce()) {
        self.make("hold");
        thread::scope(|scope| {
            let first = scope.spawn(|| self.rollup.prove_leaf(0, &|| false));
            while self.processes("prove").is_empty() {
                thread::sleep(Duration::from_millis(5));
            }
            work();
            self.release();
            first.join().unwrap().unwrap();
        });
    }

    /// Cancels the first leaf once its proof has begun, and proves the second. Gives their processes.
    fn cancel_and_go_on(&self) -> Vec<i32> {
        self.make("hold");
        let answer = self.rollup.prove_leaf(0, &|| !self.processes("prove").is_empty());
        assert_eq!(answer, Err(ProveError::Cancelled));
        self.rollup.prove_leaf(1, &|| false).unwrap();
        self.processes("prove")
    }
}

fn a_leaf_is_executed_again_only_if_something_differs() {
    for limits in [Limits::new::<Fake>(), Limits::new::<FakeOnGpu>()] {
        let watched = Watched::new(limits.unwrap());
        let (system, (task, input)) = (&watched.rollup.system, watched.rollup.leaf(0));
        system.execute_leaf(&task, &input, &|| false).unwrap();
        system.prove_leaf(&task, &input, &|| false).unwrap();
        assert_eq!(watched.processes("execute").len(), 1);

        let mut false_end = task.clone();
        false_end.statement.after = task.statement.before;
        let others = [
            (task.clone(), LeafInput { budget: 2, ..input.clone() }),
            (task.clone(), LeafInput { witness: "other".into(), ..input.clone() }),
            (Task { prover: coppice_proof::Address([1; 20]), ..task }, input.clone()),
            (false_end.clone(), input.clone()),
            (false_end, input),
        ];
        let passed =
            others.map(|(task, input)| system.prove_leaf(&task, &input, &|| false).is_ok());
        assert_eq!(passed, [true, true, true, false, false]);
        assert_eq!(watched.processes("execute").len(), 6);
    }
}

fn a_gpu_s_jobs_share_a_process_that_executes_nothing_and_outlives_a_failure() {
    let watched = Watched::on_gpu(2, Duration::MAX);
    watched.beside_a_proof(|| {
        watched.make("fail");
        assert!(matches!(watched.rollup.prove_leaf(1, &|| false), Err(ProveError::Unable(_))));
        watched.rollup.prove_leaf(1, &|| false).unwrap();
    });
    let provers = watched.processes("prove");
    assert_eq!(provers, [provers[0]; 3]);
    assert!(!watched.processes("execute").contains(&provers[0]));
}

fn a_cancel_ends_no_process_and_frees_its_lane() {
    let provers = Watched::on_gpu(1, Duration::MAX).cancel_and_go_on();
    assert_eq!(provers, [provers[0]; 2]);
}

fn a_process_that_ignores_a_cancel_is_replaced() {
    let watched = Watched::on_gpu(1, Duration::ZERO);
    watched.make("hang");
    let provers = watched.cancel_and_go_on();
    assert_ne!(provers[0], provers[1]);
}

fn a_job_that_fails_alone_gets_a_new_process_next() {
    let watched = Watched::on_gpu(2, Duration::MAX);
    watched.make("fail");
    watched.rollup.prove_leaf(0, &|| false).unwrap_err();
    watched.rollup.prove_leaf(0, &|| false).unwrap();
    let provers = watched.processes("prove");
    assert_ne!(provers[0], provers[1]);
}

fn one_death_of_the_gpu_s_prover_fails_no_job() {
    let watched = Watched::on_gpu(2, Duration::MAX);
    watched.beside_a_proof(|| {
        kill(Pid::from_raw(watched.processes("prove")[0]), Signal::SIGKILL).unwrap();
        watched.rollup.prove_leaf(1, &|| false).unwrap();
    });
    assert_eq!(watched.processes("prove").len(), 3);
}
