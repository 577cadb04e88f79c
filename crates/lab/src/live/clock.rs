//! Scenario time, as every process of a run reads it.

use std::time::{Duration, SystemTime};

use coppice_market::{Span, Timestamp};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::history::Timeline;

/// A [`Timeline`] against this machine's wall clock, which all its processes share, or against a
/// simulated one.
#[derive(Clone, Copy, Debug)]
pub struct Clock(pub Timeline, Source);

#[derive(Clone, Copy, Debug)]
enum Source {
    Wall,
    /// Tokio's paused clock, which read this at time zero.
    Simulated(Instant),
}

impl Clock {
    /// The clock of a run that another process has begun.
    pub(crate) fn of(timeline: Timeline) -> Self {
        Self(timeline, Source::Wall)
    }

    /// A clock that starts now, and follows the paused clock of the present runtime.
    pub fn simulated(timeline: Timeline) -> Self {
        Self(timeline, Source::Simulated(Instant::now()))
    }

    /// A clock whose time zero is `delay` from now, in real time.
    pub(crate) fn starting_in(delay: Duration, speedup: u32) -> Self {
        let epoch = Timestamp(0) + Span::from(wall_clock() + delay);
        Self::of(Timeline { epoch, speedup })
    }

    /// Scenario time, which stands at zero until the run begins.
    pub fn now(self) -> Duration {
        self.time_of_day().saturating_sub(self.epoch()) * self.0.speedup
    }

    /// How long `length` of scenario time really takes.
    pub fn real(self, length: Duration) -> Duration {
        length / self.0.speedup
    }

    /// Waits until `moment` of scenario time.
    pub async fn sleep_until(self, moment: Duration) {
        if let Some(left) = (self.epoch() + self.real(moment)).checked_sub(self.time_of_day()) {
            tokio::time::sleep(left).await;
        }
    }

    /// Does work that hogs a core: on a thread of its own, unless that would spoil a replay.
    pub(crate) async fn compute<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.1 {
            Source::Wall => spawn_blocking(work).await.expect("the lab's own work does not panic"),
            Source::Simulated(_) => work(),
        }
    }

    pub(crate) fn is_simulated(self) -> bool {
        matches!(self.1, Source::Simulated(_))
    }

    fn time_of_day(self) -> Duration {
        match self.1 {
            Source::Wall => wall_clock(),
            Source::Simulated(zero) => self.epoch() + zero.elapsed(),
        }
    }

    fn epoch(self) -> Duration {
        Duration::from_millis(self.0.epoch.0)
    }
}

fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970")
}
