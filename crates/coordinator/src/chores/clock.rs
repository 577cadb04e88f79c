//! This node's part in majority time, which also tells it whether a majority can hear it.
//!
//! A reading is the wall clock at boot plus the monotonic time since, so stepping the wall clock
//! moves nothing. Each is signed only after the last has been applied here, so a leader cannot
//! save readings up, and a node whose readings stop coming back knows that it is cut off.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Haste;
use coppice_market::{Reading, Span, Timestamp, Workload};
use coppice_protocol::log::Record;
use tokio::time::{self, Instant, MissedTickBehavior};

use crate::log::{Identity, Log};
use crate::replica::Replica;
use crate::strain::Strain;
use crate::vetting::Checkers;

/// How long a reading may stay uncommitted before clients are sent elsewhere. An election and the
/// backlog behind it fit with room to spare, or the loss of a leader would hang up on every prover.
const LEAST_PATIENCE: Duration = Duration::from_millis(2_500);
const MOST_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

struct Clock {
    said: Timestamp,
    at: Instant,
}

impl Clock {
    fn starting_at(time: Timestamp) -> Clock {
        Clock { said: time, at: Instant::now() }
    }

    /// A clock that is behind the market jumps forward to it. Otherwise, with a bare majority up,
    /// time would stand still until the slowest of them had caught up.
    fn read(&mut self, market_time: Timestamp) -> Timestamp {
        let time = self.said + Span::from(self.at.elapsed());
        if time < market_time {
            *self = Clock::starting_at(market_time);
        }
        time.max(market_time)
    }
}

/// Tells a log that has stopped from one that is slow, by how long readings have lately taken.
///
/// Going out of service throws away the work in hand, and has every prover reconnect and resend.
/// When load is what slowed the log, the other nodes are no better off, and that only adds to it.
#[derive(Default)]
struct Patience {
    slowest_lately: Duration,
}

impl Patience {
    fn limit(&self) -> Duration {
        (self.slowest_lately * 4).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    /// An outage counts for no more than the limit, and is forgotten within seconds.
    fn learn(&mut self, took: Duration) {
        self.slowest_lately = took.min(self.limit()).max(self.slowest_lately * 7 / 8);
    }
}

/// Signs the readings, each of which also says how much work this node can take on.
pub(crate) struct Timekeeper {
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) checkers: Arc<Checkers>,
    pub(crate) strain: Arc<Strain>,
    pub(crate) reading_interval: Span,
}

impl Timekeeper {
    /// Commits readings for ever, given what the wall clock says now.
    pub(crate) async fn run(self, wall_time: Timestamp) {
        let (mut clock, mut patience) = (Clock::starting_at(wall_time), Patience::default());
        let mut ticks = time::interval(self.reading_interval.into());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let started = Instant::now();
            let mut committed = pin!(self.commit_reading(&mut clock));
            if time::timeout(patience.limit(), &mut committed).await.is_err() {
                self.replica.set_in_service(false);
                committed.await;
            }
            patience.learn(started.elapsed());
            self.replica.activity.note_commit(started.elapsed());
            self.strain.note_commit(started.elapsed());
            let has_time = self.replica.market().now() > Timestamp::default();
            self.replica.set_in_service(has_time);
        }
    }

    async fn commit_reading(&self, clock: &mut Clock) {
        loop {
            let reading = self.read(clock);
            let record = Record::Reading(self.identity.seal(reading));
            if let Ok(Ok(_)) = self.log.commit_one(&record, Haste::Urgent).await {
                return;
            }
            time::sleep(RETRY_PAUSE).await;
        }
    }

    fn read(&self, clock: &mut Clock) -> Reading {
        let (coordinator, market) = (self.replica.own, self.replica.market());
        let serial = market.coordinator(coordinator).unwrap_or_default().next_serial;
        let provers = self.replica.switchboard.lock().provers();
        let (delay, bearable) = self.strain.assess(&market, provers);
        let workload = Workload {
            cleared_until: self.replica.holdings.lock().cleared_until(&market, coordinator),
            checks_per_second: self
                .checkers
                .built_in
                .checks_per_second(market.rules())
                .min(bearable),
            delay: delay.into(),
        };
        Reading {
            coordinator,
            boot: self.identity.boot,
            serial,
            time: clock.read(market.now()),
            workload,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_grows_with_a_slow_log_and_soon_forgets_an_outage() {
        let mut patience = Patience::default();
        for millis in [100, 300, 900, 2_500, 6_000] {
            assert!(Duration::from_millis(millis) < patience.limit());
            patience.learn(Duration::from_millis(millis));
        }
        patience.learn(Duration::from_hours(1));
        assert_eq!(patience.limit(), MOST_PATIENCE);
        (0..25).for_each(|_| patience.learn(Duration::from_millis(5)));
        assert_eq!(patience.limit(), LEAST_PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_clock_jumps_to_market_time_and_runs_on_from_there() {
        let mut clock = Clock::starting_at(Timestamp(1_000));
        assert_eq!(clock.read(Timestamp(60_000)), Timestamp(60_000));
        time::advance(Duration::from_millis(100)).await;
        assert_eq!(clock.read(Timestamp(60_000)), Timestamp(60_100));
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_clock_is_left_to_be_outvoted() {
        let mut clock = Clock::starting_at(Timestamp(90_000));
        assert_eq!(clock.read(Timestamp(60_000)), Timestamp(90_000));
    }
}
