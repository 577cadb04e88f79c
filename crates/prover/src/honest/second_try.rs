//! The second try at a job whose bond is at stake.
//!
//! It is wasted on a process that is still broken. A self-test rules that out: it fails until a passing
//! fault is over, and each failure replaces the process. A job with no time for a test does the same
//! with its own tries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::ProofSystem;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::{AtEnd, HonestExecutor, deadlines, until, until_fit_or_pressed};
use crate::{GaveUp, Job};

/// The pause before a try with no test. It doubles, so a fault of a minute takes six tries.
const FIRST_PAUSE: Duration = Duration::from_secs(1);

impl HonestExecutor {
    /// The `job` has failed once, after so long a `first_try`.
    pub(super) async fn try_again(
        &self,
        system: &Arc<dyn ProofSystem>,
        job: &Job,
        first_try: Duration,
    ) -> Result<Bytes, GaveUp> {
        let goes_first = time_to_spare(job).await < self.policy(system.name()).time_for_a_test();
        self.policy(system.name()).pressed_jobs += usize::from(goes_first);
        let _ended = AtEnd(|| self.policy(system.name()).pressed_jobs -= usize::from(goes_first));
        self.begin_any_test(&**system);
        let _turn = self.turn_for_second_try(job).await;
        let mut pause = FIRST_PAUSE;
        loop {
            if goes_first {
                sleep(pause.min(time_to_spare(job).await)).await;
                self.restart_if_suspect(&**system, job).await;
            }
            until_fit_or_pressed(&**system, job).await;
            let began = Instant::now();
            let setback = match self.try_once(system, job).await? {
                Ok(proof) => return Ok(proof),
                Err(setback) => setback,
            };
            // A job that is itself to blame fails about as late each time. An objection costs no bond.
            let is_still_broken =
                goes_first && !job.runs_program() && began.elapsed() < first_try / 10;
            if !is_still_broken || time_to_spare(job).await.is_zero() {
                return Err(setback.into());
            }
            pause *= 2;
        }
    }

    /// Many slots could not all have a turn before their leases expire, so the wait is bounded.
    pub(super) async fn turn_for_second_try(&self, job: &Job) -> Option<MutexGuard<'_, ()>> {
        let patience = Duration::from(job.assignment().time_allowed) / 4;
        timeout(patience, self.second_try.lock()).await.ok()
    }

    /// Any operator can submit a job that fails, so the restart must fail no other. It waits for
    /// those that are at work, and is left out if one of them is proved.
    async fn restart_if_suspect(&self, system: &dyn ProofSystem, job: &Job) {
        let is_decided = || {
            let policy = self.policy(system.name());
            policy.jobs_at_work == 0 || !policy.is_suspect()
        };
        _ = timeout(time_to_spare(job).await, until(is_decided)).await;
        let spare = time_to_spare(job).await;
        let policy = self.policy(system.name());
        if policy.jobs_at_work == 0 && policy.is_suspect() {
            system.restart_within(spare);
        }
    }
}

async fn time_to_spare(job: &Job) -> Duration {
    deadlines::time_to_spare(job, job.times().await)
}
