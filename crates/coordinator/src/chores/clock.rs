//! This node's part in majority time, which also tells it whether a majority can hear it.
//!
//! A reading carries the wall clock as it is at that moment, and the monotonic clock. Each is signed
//! only after the last has been applied here, so a leader cannot save readings up, and a node whose
//! readings stop coming back knows that it is cut off.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Haste;
use coppice_market::{MonotonicClock, Reading, Space, Span, Stagger, Timestamp, Workload};
use coppice_protocol::log::Record;
use tokio::time::{self, Instant, MissedTickBehavior};

use crate::arrivals::frontier;
use crate::log::{Identity, Log};
use crate::replica::{Replica, space};
use crate::storage::Storage;
use crate::strain::Strain;

/// How long a reading may stay uncommitted before clients are sent elsewhere. An election and the
/// backlog behind it fit with room to spare, or the loss of a leader would hang up on every prover.
const LEAST_PATIENCE: Duration = Duration::from_millis(2_500);
const MOST_PATIENCE: Duration = Duration::from_secs(10);
/// A full line loses packets, and TCP takes about this long to get over three losses in a row. A silent leader
/// has so long from this node's last reading, while the lines are busy.
const SILENCE_IN_A_JAM: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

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
    pub(crate) storage: Arc<Storage>,
    pub(crate) strain: Arc<Strain>,
    pub(crate) reading_interval: Span,
    /// See [`Workload::generation`].
    pub(crate) generation: u64,
}

impl Timekeeper {
    /// Commits readings for ever.
    pub(crate) async fn run(self) {
        let (mut clock, mut patience) = (MonotonicClock::default(), Patience::default());
        let (booted, mut stagger) = (Instant::now(), Stagger::default());
        let mut ticks = time::interval(self.reading_interval.into());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let started = Instant::now();
            if let Some(delay) = delay_to_align(self.replica.wall_time(), self.reading_interval) {
                ticks.reset_after((self.reading_interval + delay).into());
            }
            let mut committed = pin!(self.commit_reading(&mut clock, booted));
            // A sole coordinator cannot be cut off, and its clients have nowhere else to go.
            let limit = if self.is_alone() { MOST_PATIENCE } else { patience.limit() };
            if time::timeout(limit, &mut committed).await.is_err() {
                self.replica.set_in_service(false);
                committed.await;
            }
            let lease_time = self.replica.market().lease_time();
            self.replica.holdings.lock().in_step = Some((started, lease_time));
            patience.learn(started.elapsed());
            self.replica.activity.note_commit(started.elapsed());
            self.strain.note_commit(started.elapsed());
            if self.replica.market().are_lines_busy() {
                self.log.consensus.bear_with_silence(SILENCE_IN_A_JAM);
            }
            let has_time = self.replica.market().now() > Timestamp::default();
            if has_time {
                // A reading is short, and may pass where no batch or proof would.
                self.replica.set_in_service(self.log.reaches_leader());
            }
            let (round, own) = (started.elapsed().into(), self.replica.own);
            let pause = stagger.pause(round, own, &self.replica.market());
            if pause > Span::ZERO {
                ticks.reset_after(pause.into());
            }
        }
    }

    fn is_alone(&self) -> bool {
        self.replica.market().membership().quorum().is_met(|member| member == self.replica.own)
    }

    async fn commit_reading(&self, clock: &mut MonotonicClock, booted: Instant) {
        loop {
            // Readings would let leases expire on a fork, or while the bridge bars service: no prover can deliver.
            self.replica.until_no_change_is_lacked().await;
            self.replica.until_unbarred().await;
            let reading = self.read(clock, booted);
            let record = Record::Reading(self.identity.sign(reading));
            if self.log.commit_one(&record, Haste::Urgent).await.is_ok_and(|it| it.response.is_ok())
            {
                return frontier::note_logged(&self.replica, reading.workload);
            }
            time::sleep(RETRY_PAUSE).await;
        }
    }

    fn read(&self, clock: &mut MonotonicClock, booted: Instant) -> Reading {
        let (coordinator, market) = (self.replica.own, self.replica.market());
        let last = market.coordinator(coordinator).unwrap_or_default();
        let provers = self.replica.switchboard.lock().provers();
        self.strain.note_pulls(self.storage.workers.pull_delay());
        let (delay, bearable) =
            self.strain.assess(&market, provers, self.replica.activity.offers_and_endings());
        let space = space(&self.storage.workers, &market);
        // A proof that cannot be stored cannot be accepted, so its job had better not be offered.
        let bearable = if space == Space::Full { 0 } else { bearable };
        let synced = self.log.consensus.synced_in_this_run().end;
        let workload = Workload {
            checks_per_second: self
                .storage
                .workers
                .checks_per_second(None, market.rules())
                .min(bearable),
            bytes_per_second: self.strain.bytes_per_second(&market, last.workload.bytes_per_second),
            delay: delay.into(),
            space,
            generation: self.generation,
            ..frontier::report(&self.replica, &market, synced)
        };
        Reading {
            coordinator,
            boot: self.identity.boot,
            serial: last.next_serial,
            time: self.replica.wall_time(),
            market_time: market.now(),
            monotonic: clock.read(booted.elapsed().into(), &market),
            workload,
        }
    }
}

/// Readings fall on multiples of the `interval` by the wall clock. So the members' readings reach the
/// leader together, and share their appends and syncs, which are most of an idle node's work.
///
/// Gives the delay of the next reading, if this one is off. A reading is never brought forward, because
/// hindsight dates requests by counting readings as a whole interval each.
fn delay_to_align(now: Timestamp, Span(interval): Span) -> Option<Span> {
    let lateness = now.0 % interval;
    (lateness > interval / 20).then(|| Span((interval - lateness).min(interval / 4)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_soon_meet_on_multiples_of_the_interval_in_small_steps() {
        for mut now in 1_000..1_100 {
            for _ in 0..4 {
                let Span(delay) = delay_to_align(Timestamp(now), Span(100)).unwrap_or_default();
                assert!(delay <= 25);
                now += 100 + delay;
            }
            assert!(now % 100 <= 5, "{now}");
        }
    }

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
}
