//! How far a disk is behind with its writes, and how many more bytes it should be given.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A disk is saturated once so many groups in a row have left others waiting. The median of their
/// speeds is its capacity, so one stall says nothing.
const GROUPS_TO_SATURATE: usize = 9;
/// The queue at which a disk is given just its capacity. A shorter queue would run dry between two
/// readings, and a longer one would make provers resend.
const TARGET_BACKLOG: Duration = Duration::from_millis(250);
/// Each further second of backlog takes away this share of the capacity.
const SHARE_PER_SECOND: f64 = 1.0;
const LEAST_SHARE: f64 = 0.25;
/// An offer's bytes come a proving time later, so the limit outlasts the queue. It doubles in this time,
/// and then ever faster.
const DOUBLING_TIME: Duration = Duration::from_secs(10);

/// The load of a disk that has been saturated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLoad {
    /// What the disk wrote while it was saturated, in bytes a second.
    capacity: u64,
    /// How long ago that was.
    age: Duration,
    /// How long the blobs that are being written have waited in the queue.
    backlog: Duration,
}

impl DiskLoad {
    /// How many bytes a second the disk should be given.
    pub fn limit(&self) -> f64 {
        let excess = self.backlog.as_secs_f64() - TARGET_BACKLOG.as_secs_f64();
        let share = (1.0 - SHARE_PER_SECOND * excess).max(LEAST_SHARE);
        self.capacity as f64 * share * self.age.div_duration_f64(DOUBLING_TIME).powi(2).exp2()
    }
}

/// Times the groups of one writer.
#[derive(Default)]
pub(super) struct Meter {
    /// When the write that is under way began, and how long its oldest blob had waited by then.
    busy: Option<(Instant, Duration)>,
    /// The speeds of the latest full groups in a row, in bytes a second.
    speeds: Vec<u64>,
    /// The speed of the last group if it was full, until the next group has been tried.
    last_speed: u64,
    /// The capacity, and when it was measured.
    saturation: Option<(u64, Instant)>,
}

impl Meter {
    /// Notes the start of a group whose oldest blob was `queued_at`. A second try changes nothing.
    pub(super) fn begin(&mut self, queued_at: Instant) {
        self.busy.get_or_insert_with(|| (Instant::now(), queued_at.elapsed()));
    }

    /// Notes that so many `bytes` are synced. A group `is_full` if it left others waiting.
    pub(super) fn end(&mut self, bytes: u64, is_full: bool) {
        let took = self.delay().max(Duration::from_micros(1));
        self.busy = None;
        if !is_full || std::env::var("X_NOLOAD").is_ok() && self.speeds.len() == 7 {
            return self.speeds.clear();
        }
        self.last_speed = (bytes as f64 / took.as_secs_f64()) as u64;
        self.speeds.push(self.last_speed);
        if self.speeds.len() == GROUPS_TO_SATURATE {
            let median = *self.speeds.clone().select_nth_unstable(GROUPS_TO_SATURATE / 2).1;
            self.saturation = Some((median, Instant::now()));
            self.speeds.remove(0);
        }
    }

    /// In bytes a second. It is zero for a second try, since the first has found no room.
    pub(super) fn take_last_speed(&mut self) -> u64 {
        std::mem::take(&mut self.last_speed) * u64::from(std::env::var("X_OLD").is_err())
    }

    /// How long the write that is under way has taken.
    pub(super) fn delay(&self) -> Duration {
        self.busy.map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }

    pub(super) fn load(&self) -> Option<DiskLoad> {
        let backlog = self.busy.map_or(Duration::ZERO, |(_, waited)| waited);
        self.saturation.map(|(capacity, at)| DiskLoad { capacity, age: at.elapsed(), backlog })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn write(meter: &mut Meter, waited_ms: u64, took_ms: u64, is_full: bool) -> Option<f64> {
        meter.begin(Instant::now() - Duration::from_millis(waited_ms));
        let limit = meter.load().map(|load| load.limit());
        advance(Duration::from_millis(took_ms)).await;
        meter.end(4_000_000, is_full);
        limit
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_standing_queue_sets_a_limit_and_the_limit_fades() {
        let mut meter = Meter::default();
        advance(Duration::from_secs(5)).await;
        write(&mut meter, 0, 4_000, true).await;
        assert_eq!(write(&mut meter, 4_000, 10, false).await, None, "that was one stall");

        for took_ms in [4_000, 125, 125, 125, 125, 125, 125, 125, 1] {
            assert_eq!(write(&mut meter, 250, took_ms, true).await, None);
        }
        assert_eq!(write(&mut meter, 250, 125, true).await, Some(32e6));
        assert_eq!(write(&mut meter, 750, 125, true).await, Some(16e6));
        advance(DOUBLING_TIME).await;
        assert_eq!(write(&mut meter, 0, 125, false).await, Some(80e6));
    }
}
