//! A circuit breaker (Nygard, "Release It!") for a backend that has no self-test yet.
//!
//! A backend tests itself on the latest job of each kind that it proved. Until it has proved one,
//! a failure may be the job's or the backend's. One failed job changes nothing. Each further
//! *different* job opens the breaker, and the first success closes it for good. So unprovable jobs
//! cannot stop a backend that is known to work.
//!
//! One bad batch must not stop a new backend either. So only a further *batch* doubles the time
//! for which the breaker opens, and all rejected jobs of one batch count as one job.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::FailureCause;
use coppice_proof::{BatchId, JobId, SystemName};
use tokio::time::Instant;

/// About one job's time, so that two unprovable jobs in a row cost a sound backend little.
const SHORTEST_OPEN: Duration = Duration::from_secs(10);
/// A broken backend then risks six bonds an hour for each slot.
const LONGEST_OPEN: Duration = Duration::from_mins(10);
/// Enough failed batches to reach [`LONGEST_OPEN`].
const MOST_BATCHES: usize = 8;

/// One state for each proof system's leaves, and one for its merges.
#[derive(Debug, Default)]
pub(super) struct Breaker(BTreeMap<(SystemName, bool), State>);

#[derive(Debug)]
enum State {
    HasProved,
    Failing { latest: JobId, batches: Vec<BatchId>, open_until: Instant },
}

impl Breaker {
    pub(super) fn proved(&mut self, system: SystemName, job: JobId) {
        self.0.insert((system, job.position.is_leaf()), State::HasProved);
    }

    pub(super) fn failed(
        &mut self,
        system: SystemName,
        job: JobId,
        cause: FailureCause,
        now: Instant,
    ) {
        let first = State::Failing { latest: job, batches: vec![job.batch], open_until: now };
        let state = self.0.entry((system, job.position.is_leaf())).or_insert(first);
        let State::Failing { latest, batches, open_until } = state else { return };
        let is_new_batch = !batches.contains(&job.batch);
        let is_new_job = *latest != job && cause != FailureCause::InvalidInput;
        if now < *open_until || !(is_new_batch || is_new_job) {
            return;
        }
        if is_new_batch {
            batches.insert(0, job.batch);
            batches.truncate(MOST_BATCHES);
        }
        let open_for = LONGEST_OPEN.min(SHORTEST_OPEN * (1 << batches.len().saturating_sub(2)));
        tracing::warn!(
            %system,
            "the backend has failed several jobs and proved none of their kind; \
             no offers are taken for {open_for:?}"
        );
        (*latest, *open_until) = (job, now + open_for);
    }

    pub(super) fn is_open(&self, system: SystemName, now: Instant) -> bool {
        let mut states = self.0.range((system, false)..=(system, true)).map(|(_, state)| state);
        states.any(|state| matches!(state, State::Failing { open_until, .. } if now < *open_until))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(name: &str) -> JobId {
        format!("kestrel/{name}/0").parse::<coppice_market::LeaseId>().unwrap().job
    }

    #[test]
    fn it_opens_for_different_jobs_of_a_kind_that_was_never_proved() {
        let (system, mut now) = ("example".parse().unwrap(), Instant::now());
        let mut breaker = Breaker::default();
        breaker.proved(system, job("0/0.0"));
        for name in ["0/0.1", "0/0.2", "0/0.3", "0/1.0", "0/1.0"] {
            breaker.failed(system, job(name), FailureCause::Other, now);
            assert!(!breaker.is_open(system, now));
        }
        let one_batch = [("0/1.1", 10), ("0/1.2", 10), ("0/1.3", 10)];
        let more_batches = [("1/1.0", 10), ("2/1.0", 20), ("3/1.0", 40)];
        for (name, seconds) in [one_batch, more_batches].concat() {
            breaker.failed(system, job(name), FailureCause::Other, now);
            now += Duration::from_secs(seconds);
            assert!(breaker.is_open(system, now - Duration::from_millis(1)));
            assert!(!breaker.is_open(system, now));
        }
    }

    #[test]
    fn the_rejected_jobs_of_one_batch_count_once() {
        let (system, now) = ("example".parse().unwrap(), Instant::now());
        let mut breaker = Breaker::default();
        for (name, opens) in [("0/0.0", false), ("0/0.1", false), ("0/0.2", false), ("1/0.0", true)]
        {
            breaker.failed(system, job(name), FailureCause::InvalidInput, now);
            assert_eq!(breaker.is_open(system, now), opens);
        }
    }
}
