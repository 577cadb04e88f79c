//! Runs checks, and measures how many this node can take on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Rules;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::machine::Workers;

/// About how many checks the mean looks back over. One that lost its core barely moves it.
const MEMORY: u32 = 256;
/// It is not worth risking a delay to spare checks that are cheaper than this.
const COSTLY: Duration = Duration::from_millis(2);
/// A node that has queued no check for this long has time for one more.
const LULL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Checker {
    workers: Workers,
    meter: Arc<Mutex<Meter>>,
}

#[derive(Default)]
struct Meter {
    /// When each check that waits for a thread was queued, by its ticket.
    waiting: BTreeMap<u64, Instant>,
    next_ticket: u64,
    last_queued: Option<Instant>,
    /// What a proof costs this node, counting those that it is spared.
    mean: Duration,
    samples: u32,
}

impl Checker {
    pub(crate) fn new(workers: Workers) -> Checker {
        Checker { workers, meter: Arc::default() }
    }

    /// Does `work` when its turn comes, even if the caller has given up by then.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (meter, ticket) = (self.meter.clone(), self.meter.lock().enqueue());
        let in_turn = move || {
            meter.lock().waiting.remove(&ticket);
            work()
        };
        self.workers.run(in_turn).await
    }

    /// Does one proof's `check`, and learns from how long it took.
    pub(super) fn time<T>(&self, check: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = check();
        self.meter.lock().learn(started.elapsed());
        result
    }

    /// Learns that others' checks of a proof were enough.
    pub(super) fn note_spared(&self) {
        self.meter.lock().learn(Duration::ZERO);
    }

    /// Whether this node is kept busy by costly checks, and would rather leave some to others.
    pub(super) fn is_pressed(&self) -> bool {
        self.meter.lock().is_pressed()
    }

    /// See [`coppice_market::Workload::checks_per_second`].
    pub(crate) fn checks_per_second(&self, rules: &Rules) -> u32 {
        self.meter.lock().rate(self.workers.threads(), rules.check_backlog_limit().into())
    }
}

impl Meter {
    fn enqueue(&mut self) -> u64 {
        self.next_ticket += 1;
        self.last_queued = Some(Instant::now());
        self.waiting.insert(self.next_ticket, Instant::now());
        self.next_ticket
    }

    fn learn(&mut self, took: Duration) {
        self.samples = MEMORY.min(self.samples + 1);
        self.mean = (self.mean * (self.samples - 1) + took) / self.samples;
    }

    fn is_pressed(&self) -> bool {
        self.mean >= COSTLY && self.last_queued.is_some_and(|at| at.elapsed() < LULL)
    }

    fn rate(&self, threads: usize, backlog_limit: Duration) -> u32 {
        if self.waiting.values().next().is_some_and(|oldest| oldest.elapsed() > backlog_limit) {
            return 0;
        }
        // Never zero for slowness alone, or no check would come to correct the mean.
        let rate = Duration::from_secs(threads as u64).as_nanos().checked_div(self.mean.as_nanos());
        rate.and_then(|rate| rate.max(1).try_into().ok()).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(4);

    #[tokio::test(start_paused = true)]
    async fn only_a_stream_of_costly_checks_is_pressing() {
        let mut meter = Meter::default();
        meter.enqueue();
        meter.learn(COSTLY / 2);
        assert!(!meter.is_pressed());
        meter.learn(COSTLY * 2);
        assert!(meter.is_pressed());
        tokio::time::advance(LULL).await;
        assert!(!meter.is_pressed());
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_follows_the_checks_and_is_zero_during_a_backlog() {
        let mut meter = Meter::default();
        assert_eq!(meter.rate(8, LIMIT), u32::MAX);
        [50, 150].map(Duration::from_millis).into_iter().for_each(|took| meter.learn(took));
        let ticket = meter.enqueue();
        assert_eq!(meter.rate(8, LIMIT), 80);

        tokio::time::advance(2 * LIMIT).await;
        assert_eq!(meter.rate(8, LIMIT), 0);
        meter.waiting.remove(&ticket);
        meter.learn(Duration::from_secs(3_600));
        assert_eq!(meter.rate(8, LIMIT), 1);
    }
}
