//! A circuit breaker (Nygard, "Release It!") for a backend that has no self-test yet.
//!
//! A backend tests itself on the latest job of each kind that it proved. Until it has proved one,
//! a failure may be the job's or the backend's. One failed job changes nothing. Each further
//! *different* job opens the breaker, for twice as long as the last time, and the first success
//! closes it for good. So unprovable jobs cannot stop a backend that is known to work.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::{JobId, SystemName};
use tokio::time::Instant;

use crate::timeouts::{MAX_BREAKER_OPEN, MIN_BREAKER_OPEN};

/// One state for each proof system's leaves, and one for its merges.
#[derive(Debug, Default)]
pub(super) struct Breaker(BTreeMap<(SystemName, bool), State>);

#[derive(Debug)]
enum State {
    HasProved,
    Failing { latest: JobId, open_until: Instant, next_open: Duration },
}

impl Breaker {
    pub(super) fn proved(&mut self, system: SystemName, job: JobId) {
        self.0.insert((system, job.position.is_leaf()), State::HasProved);
    }

    pub(super) fn failed(&mut self, system: SystemName, job: JobId, now: Instant) {
        let first = State::Failing { latest: job, open_until: now, next_open: MIN_BREAKER_OPEN };
        if let State::Failing { latest, open_until, next_open } =
            self.0.entry((system, job.position.is_leaf())).or_insert(first)
            && *latest != job
            && *open_until <= now
        {
            tracing::warn!(
                %system,
                "the backend has failed several jobs and proved none of their kind; \
                 no offers are taken for {next_open:?}"
            );
            (*latest, *open_until) = (job, now + *next_open);
            *next_open = MAX_BREAKER_OPEN.min(2 * *next_open);
        }
    }

    pub(super) fn is_open(&self, system: SystemName, now: Instant) -> bool {
        let mut states = self.0.range((system, false)..=(system, true)).map(|(_, state)| state);
        states.any(|state| matches!(state, State::Failing { open_until, .. } if now < *open_until))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(position: &str) -> JobId {
        format!("kestrel/0/{position}/0").parse::<coppice_market::LeaseId>().unwrap().job
    }

    #[test]
    fn it_opens_for_different_jobs_of_a_kind_that_was_never_proved() {
        let (system, mut now) = ("example".parse().unwrap(), Instant::now());
        let mut breaker = Breaker::default();
        breaker.proved(system, job("0.0"));
        for position in ["0.1", "0.2", "0.3", "1.0", "1.0"] {
            breaker.failed(system, job(position), now);
            assert!(!breaker.is_open(system, now));
        }
        for (position, seconds) in [("1.1", 10), ("1.2", 20), ("1.3", 40)] {
            breaker.failed(system, job(position), now);
            now += Duration::from_secs(seconds);
            assert!(breaker.is_open(system, now - Duration::from_millis(1)));
            assert!(!breaker.is_open(system, now));
        }
    }
}
