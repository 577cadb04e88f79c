//! This node's part in majority time, which also tells it whether a majority can hear it.
//!
//! A reading carries the wall clock as it is at that moment, and the monotonic clock. Each is made
//! only after the last has been applied here, so a leader cannot save readings up, and a node whose
//! readings stop coming back knows that it is cut off.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Haste;
use coppice_market::{MAX_CLOCK_SKEW, MonotonicClock, Reading, Span, Timestamp, Workload};
use coppice_protocol::log::Record;
use tokio::time::{self, Instant, MissedTickBehavior};

use super::cleared_time::{ClearedTime, Condition};
use crate::log::{Identity, Log, Watchdog};
use crate::machine::WallClock;
use crate::replica::{Replica, space};
use crate::storage::Storage;
use crate::strain::Strain;
use crate::timeouts::{
    CLOCK_STEP_TIMEOUT, MAX_SERVICE_TIMEOUT, MIN_SERVICE_TIMEOUT, READING_RETRY,
};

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
        (self.slowest_lately * 4).clamp(MIN_SERVICE_TIMEOUT, MAX_SERVICE_TIMEOUT)
    }

    /// An outage counts for no more than the limit, and is forgotten within seconds.
    fn learn(&mut self, took: Duration) {
        self.slowest_lately = took.min(self.limit()).max(self.slowest_lately * 7 / 8);
    }
}

type Clocks = (MonotonicClock, ClearedTime);

/// Makes the readings, each of which also says how much work this node can take on.
pub(crate) struct Timekeeper {
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) watchdog: Arc<Watchdog>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) strain: Arc<Strain>,
    pub(crate) wall_clock: Arc<dyn WallClock>,
    pub(crate) reading_interval: Span,
}

impl Timekeeper {
    /// Commits readings for ever.
    pub(crate) async fn run(self) {
        let (mut clocks, mut patience) = (Default::default(), Patience::default());
        let (booted, mut back_since) = (Instant::now(), None);
        self.log.consensus.ready().await;
        let mut ticks = time::interval(self.reading_interval.into());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let started = Instant::now();
            let mut committed = pin!(self.commit_reading(&mut clocks, booted));
            let is_late = time::timeout(patience.limit(), &mut committed).await.is_err();
            if is_late {
                self.replica.set_in_service(false);
                back_since = None;
                committed.await;
            }
            patience.learn(started.elapsed());
            self.replica.activity.note_commit(started.elapsed());
            self.strain.note_commit(started.elapsed());
            // A reading that sat out an outage does not show that this node has caught up since.
            if is_late {
                continue;
            }
            let waited = back_since.get_or_insert_with(Instant::now).elapsed();
            if self.market_has_time(waited) {
                self.replica.set_in_service(true);
            }
        }
    }

    fn market_has_time(&self, waited: Duration) -> bool {
        let market = self.replica.market();
        let own = market.coordinator(self.replica.own).unwrap_or_default().time;
        market.now() > Timestamp::default()
            && (own - market.now() <= MAX_CLOCK_SKEW || waited >= CLOCK_STEP_TIMEOUT)
    }

    async fn commit_reading(&self, clocks: &mut Clocks, booted: Instant) {
        loop {
            let reading = self.read(clocks, booted);
            let outcome = self.log.commit(&Record::Reading(reading), Haste::Urgent).await;
            if matches!(outcome, Ok(Ok(_))) {
                return;
            }
            time::sleep(READING_RETRY).await;
        }
    }

    fn read(&self, (clock, cleared): &mut Clocks, booted: Instant) -> Reading {
        let (coordinator, market) = (self.replica.own, self.replica.market());
        let serial = market.coordinator(coordinator).unwrap_or_default().next_serial;
        let provers = self.replica.switchboard.lock().provers();
        self.strain.note_workers(self.storage.workers.queue_delay());
        let (delay, bearable) = self.strain.assess(&market, provers);
        let space = space(&self.storage, &market);
        let condition = Condition {
            is_in_service: self.replica.is_in_service(),
            queue_delay: delay.into(),
            unlogged_since: self.watchdog.unlogged_since(),
        };
        let workload = Workload {
            cleared_until: cleared.advance(market.lease_time(), condition, market.rules()),
            offers_per_second: bearable,
            delay: delay.into(),
            space,
        };
        Reading {
            coordinator,
            boot: self.identity.boot,
            serial,
            time: self.wall_clock.now(),
            market_time: market.now(),
            monotonic: clock.read(booted.elapsed().into(), &market),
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
        assert_eq!(patience.limit(), MAX_SERVICE_TIMEOUT);
        (0..25).for_each(|_| patience.learn(Duration::from_millis(5)));
        assert_eq!(patience.limit(), MIN_SERVICE_TIMEOUT);
    }
}
