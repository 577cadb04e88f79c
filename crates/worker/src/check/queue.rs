//! One first-in, first-out queue of checks, in front of one pool of threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::Pool;

/// One check runs on each thread and one more is ready, so that no thread waits for a wake-up.
const TURNS_PER_THREAD: usize = 2;
/// About how many checks the moving average covers. One that lost its core barely moves it.
const AVERAGED_CHECKS: u32 = 256;
/// Handing a check to another thread and back costs a good part of this.
const TRIVIAL_CHECK: Duration = Duration::from_micros(100);

pub(super) struct Queue {
    pub(super) pool: Pool,
    turns: Arc<Semaphore>,
    meter: Mutex<Meter>,
}

#[derive(Default)]
struct Meter {
    /// When each waiting check was queued, by its ticket.
    waiting: BTreeMap<u64, Instant>,
    next_ticket: u64,
    average: Duration,
    checks: u64,
    failures: u64,
}

/// A queue's figures at one moment.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub(super) backlog: u64,
    /// How long the oldest check has waited.
    pub(super) delay: Duration,
    pub(super) checks: u64,
    pub(super) failures: u64,
}

struct Ticket<'a>(&'a Queue, u64);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.meter.lock().waiting.remove(&self.1);
    }
}

impl Queue {
    pub(super) fn new(pool: Pool) -> Arc<Queue> {
        let turns = Arc::new(Semaphore::new(pool.threads() * TURNS_PER_THREAD));
        Arc::new(Queue { pool, turns, meter: Mutex::default() })
    }

    /// Waits for the right to use the pool. Dropping the future leaves the queue.
    pub(super) async fn turn(&self) -> OwnedSemaphorePermit {
        let _ticket = {
            let meter = &mut *self.meter.lock();
            meter.next_ticket += 1;
            meter.waiting.insert(meter.next_ticket, Instant::now());
            Ticket(self, meter.next_ticket)
        };
        self.turns.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Whether proofs have lately been so quick to check that they need no thread of their own.
    pub(super) fn has_trivial_checks(&self) -> bool {
        let meter = self.meter.lock();
        meter.checks >= AVERAGED_CHECKS.into() && meter.average < TRIVIAL_CHECK
    }

    /// Does one proof's `check`, and learns from how long it took unless it failed.
    pub(super) fn time<T, E>(&self, check: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let (result, took) = self.pool.time(check);
        let meter = &mut *self.meter.lock();
        if result.is_ok() {
            meter.checks += 1;
            let samples = meter.checks.min(AVERAGED_CHECKS.into()) as u32;
            meter.average = (meter.average * (samples - 1) + took) / samples;
        } else {
            meter.failures += 1;
        }
        result
    }

    pub(super) fn load(&self) -> Load {
        let Meter { ref waiting, checks, failures, .. } = *self.meter.lock();
        let delay = waiting.values().next().map_or(Duration::ZERO, Instant::elapsed);
        Load { backlog: waiting.len() as u64, delay, checks, failures }
    }
}
