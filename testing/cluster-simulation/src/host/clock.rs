//! A machine's wall clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use coppice_coordinator::machine::WallClock;
use coppice_market::{Span, Timestamp};
use tokio::time::Instant;

/// A wall clock, which was set as the machine started.
pub(super) struct MachineClock {
    pub(super) said: Timestamp,
    pub(super) at: Instant,
    pub(super) skew: Arc<AtomicI64>,
}

impl WallClock for MachineClock {
    fn now(&self) -> Timestamp {
        let time = self.said + Span::from(self.at.elapsed());
        Timestamp(time.0.saturating_add_signed(self.skew.load(Ordering::Relaxed)))
    }
}
