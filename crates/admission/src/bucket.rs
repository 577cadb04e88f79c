//! A token bucket that can be overdrawn, which makes it a queue as well.

use std::time::Duration;

use tokio::time::Instant;

/// How fast a bucket fills, and how much it holds.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub(crate) per_second: u64,
    pub(crate) burst: u64,
}

pub(crate) struct Bucket {
    rate: Rate,
    full_at: Instant,
}

impl Bucket {
    pub(crate) fn new(rate: Rate) -> Bucket {
        Bucket { rate, full_at: Instant::now() }
    }

    pub(crate) fn empty(rate: Rate) -> Bucket {
        let mut bucket = Bucket::new(rate);
        bucket.full_at += bucket.time_for(rate.burst);
        bucket
    }

    /// How long after `now` the bucket would have `amount`, behind all that was taken before.
    pub(crate) fn wait_for(&self, amount: u64, now: Instant) -> Duration {
        let owed = self.full_at.saturating_duration_since(now) + self.time_for(amount);
        owed.saturating_sub(self.time_for(self.rate.burst))
    }

    /// Takes `amount`, and says when it may be used.
    pub(crate) fn take(&mut self, amount: u64, now: Instant) -> Instant {
        let ready_at = now + self.wait_for(amount, now);
        self.full_at = self.full_at.max(now) + self.time_for(amount);
        ready_at
    }

    /// Takes one if it is there.
    pub(crate) fn take_one(&mut self, now: Instant) -> bool {
        self.wait_for(1, now).is_zero() && self.take(1, now) == now
    }

    pub(crate) fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }

    fn time_for(&self, amount: u64) -> Duration {
        Duration::from_secs_f64(amount as f64 / self.rate.per_second as f64)
    }
}
