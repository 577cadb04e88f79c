//! Scenario time, as every process of a run reads it.

use std::time::{Duration, SystemTime};

use coppice_market::{Span, Timestamp};

use crate::observation::Timeline;

/// A [`Timeline`] against this machine's wall clock, which all its processes share.
#[derive(Clone, Copy, Debug)]
pub struct Clock(pub Timeline);

impl Clock {
    /// A clock whose time zero is `delay` from now, in real time.
    pub fn starting_in(delay: Duration, speedup: u32) -> Self {
        let epoch = Timestamp(0) + Span::from(wall_clock() + delay);
        Self(Timeline { epoch, speedup })
    }

    /// Scenario time, which stands at zero until the run begins.
    pub fn now(self) -> Duration {
        wall_clock().saturating_sub(self.epoch()) * self.0.speedup
    }

    /// How long `length` of scenario time really takes.
    pub fn real(self, length: Duration) -> Duration {
        length / self.0.speedup
    }

    /// Waits until `moment` of scenario time.
    pub async fn sleep_until(self, moment: Duration) {
        if let Some(left) = (self.epoch() + self.real(moment)).checked_sub(wall_clock()) {
            tokio::time::sleep(left).await;
        }
    }

    fn epoch(self) -> Duration {
        Duration::from_millis(self.0.epoch.0)
    }
}

fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970")
}
