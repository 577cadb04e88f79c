//! Which failed jobs make a backend test itself. There is no I/O here.
//!
//! A self-test proves a leaf and a merge, and so takes a real backend out of service for minutes.
//! Any operator can submit a job that fails, and the market offers that job again and again. So a
//! failure starts a test only if the failure is new evidence against the backend:
//!
//! | the failure | starts a test |
//! |---|---|
//! | came too late for a free give-back, or the job outlasted the latest proved job of its kind | once for each job |
//! | a crash, a `failed` reply or a bad proof | once for each batch |
//! | the lease was shorter than the latest proved job | once for each batch, directly after another job's failure |
//! | a `rejected` reply | once for each batch, directly after another rollup's failure |
//!
//! The first row protects the stake. The market holds one bond for each prover and job, so a
//! second failure of the same job adds no risk.

use std::collections::VecDeque;
use std::time::Duration;

use coppice_proof::JobId;

/// More jobs than the largest batch has, so one batch cannot make the policy forget its own jobs.
const MOST_TESTED_JOBS: usize = 2_048;

/// How a job ended without a proof.
#[derive(Clone, Copy, Debug)]
pub(super) enum Failure {
    /// The backend said that the inputs are bad.
    Rejected,
    /// The lease ran out after the backend had worked for this long.
    OutOfTime(Duration),
    /// The backend crashed, answered `failed` or made a bad proof.
    Fault,
}

/// What one backend has proved and failed.
#[derive(Debug, Default)]
pub(super) struct SelfTestPolicy {
    /// How long the latest proved merge and leaf took, in that order.
    proving_times: [Duration; 2],
    /// The latest job that failed, unless a job was proved since.
    latest_failure: Option<JobId>,
    /// The jobs whose failures started a test, newest first.
    tested: VecDeque<JobId>,
    /// Whether a test is called for, and has not begun. The backend gets no new job meanwhile.
    pub(super) is_due: bool,
    /// How many jobs are having a second try with no time for a test before it. A test waits for them.
    pub(super) pressed_jobs: usize,
    /// How many jobs the backend is working on. A restart would fail them.
    pub(super) jobs_at_work: usize,
}

impl SelfTestPolicy {
    pub(super) fn proved(&mut self, job: JobId, took: Duration) {
        self.proving_times[usize::from(job.position.is_leaf())] = took;
        self.latest_failure = None;
    }

    /// Whether the backend has failed a job, and proved none since.
    pub(super) fn is_suspect(&self) -> bool {
        self.latest_failure.is_some()
    }

    pub(super) fn time_for_a_test(&self) -> Duration {
        self.proving_times.iter().sum()
    }

    /// Records a failure, and says whether it starts a test.
    pub(super) fn failed(&mut self, job: JobId, failure: Failure) -> bool {
        let previous = self.latest_failure.replace(job);
        let usual = self.proving_times[usize::from(job.position.is_leaf())];
        let is_evidence = match failure {
            Failure::OutOfTime(worked) if worked > usual => return self.risked_bond(job),
            Failure::OutOfTime(_) => previous.is_some_and(|previous| previous != job),
            Failure::Rejected => previous.is_some_and(|it| it.batch.rollup != job.batch.rollup),
            Failure::Fault => true,
        };
        let is_new_batch = self.tested.iter().all(|tested| tested.batch != job.batch);
        is_evidence && is_new_batch && self.test_once(job)
    }

    /// Says whether a failure that may cost the job's bond starts a test.
    pub(super) fn risked_bond(&mut self, job: JobId) -> bool {
        self.test_once(job)
    }

    fn test_once(&mut self, job: JobId) -> bool {
        let is_new = !self.tested.contains(&job);
        if is_new {
            self.tested.push_front(job);
            self.tested.truncate(MOST_TESTED_JOBS);
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaf(batch: &str, index: u16) -> JobId {
        format!("{batch}/0.{index}/0").parse::<coppice_market::LeaseId>().unwrap().job
    }

    fn out_of_time(seconds: u64) -> Failure {
        Failure::OutOfTime(Duration::from_secs(seconds))
    }

    /// A backend whose leaves take 72 s.
    fn policy() -> SelfTestPolicy {
        let mut policy = SelfTestPolicy::default();
        policy.proved(leaf("good/0", 0), Duration::from_secs(72));
        policy
    }

    /// How many tests start if each of so many `leaves` fails ten times.
    fn tests_for(leaves: u16, failure: Failure) -> usize {
        let mut policy = policy();
        (0..10 * leaves).filter(|turn| policy.failed(leaf("bad/0", turn % leaves), failure)).count()
    }

    #[test]
    fn one_bad_batch_starts_at_most_one_test() {
        let failures = [Failure::Rejected, out_of_time(58), Failure::Fault];
        assert_eq!(failures.map(|failure| tests_for(1, failure)), [0, 0, 1]);
        assert_eq!(failures.map(|failure| tests_for(256, failure)), [0, 1, 1]);
    }

    #[test]
    fn a_backend_that_rejects_every_rollup_is_tested_and_one_that_still_proves_is_not() {
        let mut policy = policy();
        assert!(!policy.failed(leaf("first/0", 0), Failure::Rejected));
        policy.proved(leaf("good/1", 0), Duration::from_secs(72));
        assert!(!policy.failed(leaf("second/0", 0), Failure::Rejected));
        assert!(policy.failed(leaf("good/1", 1), Failure::Rejected));
    }

    #[test]
    fn a_backend_that_breaks_during_a_tested_batch_is_tested_before_it_risks_a_second_bond() {
        let mut policy = policy();
        assert!(policy.failed(leaf("good/1", 0), Failure::Fault));
        assert!(policy.failed(leaf("good/1", 1), out_of_time(200)), "a hang");
        assert!(policy.risked_bond(leaf("good/1", 2)), "a late failure");
        assert!(!policy.risked_bond(leaf("good/1", 2)), "the same bond");
    }
}
