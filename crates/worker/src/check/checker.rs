//! Runs checks, and measures how many this node can take on.

use std::collections::BTreeMap;
use std::process;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Rules, Workload};
use coppice_proof::SystemName;
use coppice_telemetry::Scrape;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::turns::{Customer, Turns};
use crate::ThreadPool;

/// About how many checks the mean looks back over. One that lost its core barely moves it.
const MEMORY: u32 = 256;
/// It is not worth risking a delay to spare checks that are cheaper than this.
const COSTLY: Duration = Duration::from_millis(2);
/// Handing a check to another thread and back costs a good part of this.
const TRIVIAL: Duration = Duration::from_micros(100);
/// A node that has queued no check for this long has time for one more.
const LULL: Duration = Duration::from_millis(100);
/// How long a node that stands by waits for those on duty: when all is quick, and at the most.
const LEAST_STANDBY: Duration = Duration::from_millis(500);
const MOST_STANDBY: Duration = Duration::from_secs(10);

/// How busy one checker is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckLoad {
    /// The backend that it serves, or nothing for the built-in proof systems.
    pub backend: Option<SystemName>,
    /// The time for one proof, divided by the threads.
    pub each: Duration,
    /// How long the oldest check has waited for a thread.
    pub backlog: Duration,
    /// See [`Checker::is_pressed`].
    pub is_pressed: bool,
}

impl CheckLoad {
    /// Whether its backlog is [long](Checker::LONG_BACKLOG).
    pub fn is_behind(&self) -> bool {
        self.backlog >= Checker::LONG_BACKLOG
    }

    /// See [`coppice_market::Workload::checks_per_second`].
    pub fn checks_per_second(&self, rules: &Rules) -> u32 {
        Workload::rate(self.each, self.backlog, rules.check_backlog_limit().into())
    }
}

#[derive(Clone)]
/// The threads that check proofs, and a measure of their load.
pub struct Checker {
    pool: ThreadPool,
    meter: Arc<Mutex<Meter>>,
}

/// Does some work, and gives what tells its caller.
type Job = Box<dyn FnOnce() -> Box<dyn FnOnce() + Send> + Send>;

#[derive(Default)]
struct Meter {
    /// When each check that waits for a thread was queued, by its ticket.
    waiting: BTreeMap<u64, Instant>,
    next_ticket: u64,
    turns: Turns<(u64, Job)>,
    last_queued: Option<Instant>,
    /// What a proof costs this node, counting those that it is spared.
    mean: Duration,
    samples: u32,
    checked: u64,
    spared: u64,
    abstentions: u64,
}

impl Checker {
    /// Behind such a queue, a spare check would add to the load and seldom come first.
    pub const LONG_BACKLOG: Duration = Duration::from_millis(100);

    /// A checker that runs on `pool`.
    pub fn new(pool: ThreadPool) -> Checker {
        Checker { pool, meter: Arc::default() }
    }

    /// Does `work` when its `customer`'s [turn](super::turns) comes, even if the caller has given up by then.
    pub async fn run<T: Send + 'static>(
        &self,
        customer: Customer,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let ((sender, done), meter) = (oneshot::channel(), self.meter.clone());
        let job: Job = Box::new(|| {
            let result = work();
            Box::new(|| _ = sender.send(result))
        });
        meter.lock().enqueue(customer, job);
        // A thread chooses its job only when it is free, so it never waits for another thread to hand it one.
        self.pool.spawn(move || {
            let job = meter.lock().next_job();
            job()
        });
        // Only a panic drops a job.
        done.await.unwrap_or_else(|_| process::abort())
    }

    /// Whether proofs have lately been so quick to check that they need no thread of their own.
    pub fn has_trivial_checks(&self) -> bool {
        let meter = self.meter.lock();
        meter.samples == MEMORY && meter.mean < TRIVIAL
    }

    /// Does one proof's `check`, and learns from how long it took unless it failed.
    pub fn time<T, E>(&self, check: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let (result, took) = self.pool.time(check);
        result.inspect(|_| {
            let mut meter = self.meter.lock();
            meter.learn(took);
            meter.checked += 1;
        })
    }

    /// Learns that others' checks of a proof were enough.
    pub fn note_spared(&self) {
        let mut meter = self.meter.lock();
        meter.learn(Duration::ZERO);
        meter.spared += 1;
    }

    /// Gives those on duty time to have a proof `accepted`, and says whether they did.
    ///
    /// To step in whenever they are slow would add to the work just when there is too much of it.
    /// So the longer its own queue, the longer this node waits. How long earlier proofs took must
    /// not count: they may have been waiting for this very node. `elsewhere` gives the backlog of the
    /// worker process that would do the check, or zero.
    pub async fn stand_by(
        &self,
        accepted: &CancellationToken,
        elsewhere: impl Fn() -> Duration,
    ) -> bool {
        let since = Instant::now();
        let until = || {
            let backlog = elsewhere().max(self.meter.lock().backlog());
            since + (LEAST_STANDBY + 2 * backlog).min(MOST_STANDBY)
        };
        while until() > Instant::now() && timeout_at(until(), accepted.cancelled()).await.is_err() {
        }
        let is_spared = accepted.is_cancelled();
        if is_spared {
            self.note_spared();
        } else {
            tracing::debug!("queueing a check in place of a coordinator on duty");
        }
        is_spared
    }

    /// Counts a check that came to no opinion.
    pub fn note_abstention(&self) {
        self.meter.lock().abstentions += 1;
    }

    /// How many checks have ended with no verdict.
    pub fn abstentions(&self) -> u64 {
        self.meter.lock().abstentions
    }

    /// Whether this node is kept busy by costly checks, and would rather leave some to others.
    pub fn is_pressed(&self) -> bool {
        self.meter.lock().is_pressed()
    }

    /// See [`coppice_market::Workload::checks_per_second`].
    pub fn checks_per_second(&self, rules: &Rules) -> u32 {
        self.meter.lock().rate(self.pool.threads(), rules.check_backlog_limit().into())
    }

    pub(super) fn load(&self, backend: Option<SystemName>) -> CheckLoad {
        let meter = self.meter.lock();
        let each = meter.mean / self.pool.threads() as u32;
        CheckLoad { backend, each, backlog: meter.backlog(), is_pressed: meter.is_pressed() }
    }

    /// Adds the metrics of this checker to `scrape`.
    pub fn measure(&self, rules: &Rules, scrape: &mut Scrape) {
        let rate = self.checks_per_second(rules).into();
        scrape.gauge("coppice_check_capacity", "The proofs a second that it can take on", rate);
        let meter = self.meter.lock();
        let (backlog, checked, spared) = (meter.backlog(), meter.checked, meter.spared);
        let help = "How long its oldest check has waited";
        scrape.gauge("coppice_check_backlog_seconds", help, backlog.as_secs_f64());
        scrape.counter("coppice_checks", "Proofs that it has checked", checked as f64);
        scrape.counter("coppice_checks_spared", "Proofs that it left to others", spared as f64);
    }
}

impl Meter {
    fn enqueue(&mut self, customer: Customer, job: Job) {
        self.next_ticket += 1;
        self.last_queued = Some(Instant::now());
        self.waiting.insert(self.next_ticket, Instant::now());
        self.turns.push(customer, (self.next_ticket, job));
    }

    fn next_job(&mut self) -> Job {
        let (ticket, job) = self.turns.pop().expect("each job asks for one turn");
        self.waiting.remove(&ticket);
        job
    }

    fn learn(&mut self, took: Duration) {
        self.samples = MEMORY.min(self.samples + 1);
        self.mean = (self.mean * (self.samples - 1) + took) / self.samples;
    }

    fn is_pressed(&self) -> bool {
        self.mean >= COSTLY && self.last_queued.is_some_and(|at| at.elapsed() < LULL)
    }

    /// How long the oldest check has waited for a thread.
    fn backlog(&self) -> Duration {
        self.waiting.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn rate(&self, threads: usize, backlog_limit: Duration) -> u32 {
        Workload::rate(self.mean / threads as u32, self.backlog(), backlog_limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(4);

    fn enqueue(meter: &mut Meter) {
        meter.enqueue(Customer { rollup: None, is_tight: false }, Box::new(|| Box::new(|| {})));
    }

    #[tokio::test(start_paused = true)]
    async fn one_rollup_s_backlog_holds_up_no_other_and_still_counts() {
        let checker = Checker::new(ThreadPool::simulated(LIMIT));
        let check = |rollup: &str| {
            let meter = checker.clone();
            let customer = Customer { rollup: rollup.parse().ok(), is_tight: false };
            checker.run(customer, move || meter.time(|| Ok::<(), ()>(())))
        };
        let neighbour = async {
            tokio::time::sleep(LIMIT / 2).await;
            tokio::time::timeout(3 * LIMIT, check("light"))
                .await
                .expect("it passes the backlog")
                .unwrap();
            assert!(checker.load(None).backlog >= 3 * LIMIT);
        };
        futures::join!(futures::future::join_all((0..20).map(|_| check("heavy"))), neighbour);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stream_of_costly_checks_is_pressing() {
        let mut meter = Meter::default();
        enqueue(&mut meter);
        meter.learn(COSTLY / 2);
        assert!(!meter.is_pressed());
        meter.learn(COSTLY * 2);
        assert!(meter.is_pressed());
        tokio::time::advance(LULL).await;
        assert!(!meter.is_pressed());
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_follows_the_checks_and_falls_to_zero_with_a_backlog() {
        let mut meter = Meter::default();
        assert_eq!(meter.rate(8, LIMIT), u32::MAX);
        [50, 150].map(Duration::from_millis).into_iter().for_each(|took| meter.learn(took));
        enqueue(&mut meter);
        assert_eq!(meter.rate(8, LIMIT), 100);

        tokio::time::advance(LIMIT * 3 / 4).await;
        assert_eq!(meter.rate(8, LIMIT), 25);
        tokio::time::advance(LIMIT).await;
        assert_eq!(meter.rate(8, LIMIT), 0);
        drop(meter.next_job());
        meter.learn(Duration::from_secs(3_600));
        assert_eq!(meter.rate(8, LIMIT), 1);
    }
}
