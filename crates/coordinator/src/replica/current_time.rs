//! Whether the market's time is *current*: no older than the request that is to be judged by it.
//!
//! The time comes from readings in the log. After a pause, an outage or a correction of the clocks
//! it is wrong for some rounds of them. The market knows that from the first fresh reading on, but
//! other entries may come first, and no node can notice every pause. So a node holds the market's
//! time against its own wall clock before it signs a verdict, proposes verdicts or an order, or answers
//! a read, and waits while the two differ. Every majority of verdicts includes a right clock, so no
//! batch is admitted or made final by a stale time. A wrong clock can only make its own node wait.
//!
//! It does not wait for long. If many rounds of fresh readings have not brought the time to its
//! clock, then the clock is the wrong one, and the node allows for that *error* from then on. A log that
//! stays slow passes for such an error. That dates no write wrongly, since writes queue behind the readings.
//! But a read is quicker, and so also waits for the late marks that it would show.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{LEAST_OUTAGE, MAX_CLOCK_SKEW, Market, ROUNDS_TO_STEP, Timestamp};
use coppice_proof::{Address, RollupName};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Replica;
use crate::machine::WallClock;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// This node's wall clock, and how far the others have shown it to be wrong.
pub(super) struct OwnClock {
    wall: Arc<dyn WallClock>,
    error: Mutex<ClockError>,
}

#[derive(Clone, Copy, Default)]
struct ClockError {
    /// By how much the clock is ahead of a current time.
    ahead_ms: i128,
    /// How often that has been measured.
    measurements: u64,
}

impl OwnClock {
    pub(super) fn new(wall: Arc<dyn WallClock>) -> OwnClock {
        OwnClock { wall, error: Mutex::default() }
    }
}

impl Replica {
    /// What this node's wall clock says.
    pub(crate) fn wall_time(&self) -> Timestamp {
        self.own_clock.wall.now()
    }

    /// Whether this node's wall clock shows the `market`'s time, and so can date what happens in it.
    pub(super) fn is_level_with(&self, market: &Market) -> bool {
        lead_ms(self.wall_time(), market).abs() <= tolerance_ms(market)
    }

    /// Waits until the market's time is current for a request that came at the [`Self::wall_time`]
    /// `asked_at`. That is never, while the log stands still.
    pub(crate) async fn until_time_is_current(&self, asked_at: Timestamp) {
        // The second measurement from now begins after the request, so it ends on a current time.
        let enough = self.own_clock.error.lock().measurements + 2;
        loop {
            let error = *self.own_clock.error.lock();
            let agrees = |market: &Market| {
                let (now, tolerance) = (self.wall_time(), tolerance_ms(market));
                [0, error.ahead_ms].into_iter().any(|allowed| {
                    lead_ms(asked_at.min(now), market) - allowed <= tolerance
                        && lead_ms(now, market) - allowed >= -tolerance
                })
            };
            if error.measurements >= enough || self.look(agrees).await {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The earliest `asked_at` for work that ends now. By an earlier one, an outage in the middle of the
    /// work would go unnoticed. By a later one, a slow log would be waited for twice.
    pub(crate) fn since_any_outage(&self) -> Timestamp {
        self.wall_time().before(LEAST_OUTAGE)
    }

    /// Waits until each open batch that was due before `asked_at` is marked late, in one `rollup` or all.
    /// A clock that is ahead is not waited for. The market's measure of that allows for a slow log.
    pub(crate) async fn until_late_marks_are_made(
        &self,
        rollup: Option<RollupName>,
        asked_at: Timestamp,
    ) {
        let lacks_one = |market: &Market| {
            let asked_at = asked_at.min(self.wall_time());
            let skew_ms = market.coordinator(self.own).map_or(i64::MAX, |it| it.skew_ms);
            lead_ms(asked_at, market).min(skew_ms.into()) <= tolerance_ms(market)
                && market.turns_late_by(rollup, asked_at)
        };
        while self.look(lacks_one).await {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until a majority's readings from after this call have been applied. The lease clock
    /// has then made up all that it ever will of a pause before the call.
    pub(crate) async fn until_lease_clock_is_current(&self) {
        self.fresh_rounds(1, |_| {}).await;
    }

    /// Measures the error of this node's clock, for ever. It takes the least that it sees over many
    /// rounds, because a pause or a step of the time makes a right clock seem wrong in some of them.
    pub(crate) async fn measure_own_clock(self: Arc<Self>) {
        loop {
            // Until then it may be replaying readings from its last run, which would seem fresh.
            self.until_in_service_is(true).await;
            let mut least = i128::MAX;
            let sample = |market: &Market| {
                let lead = lead_ms(self.wall_time(), market);
                let error = if lead.abs() <= tolerance_ms(market) { 0 } else { lead };
                least = std::cmp::min_by_key(least, error, |it| it.abs());
            };
            self.fresh_rounds(ROUNDS_TO_STEP, sample).await;
            let mut error = self.own_clock.error.lock();
            *error = ClockError { ahead_ms: least, measurements: error.measurements + 1 };
        }
    }

    /// Watches the market until each of a majority has had so many readings applied that it signed
    /// after this call. A reading is signed only once the one before it has been applied, so of any
    /// two the second is fresh. This node's own show that it has caught up with the log.
    async fn fresh_rounds(&self, rounds: u64, mut watch: impl FnMut(&Market)) {
        let serial = |market: &Market, member: Address| {
            market.coordinator(member).unwrap_or_default().next_serial
        };
        let (own, interval) =
            self.look(|market| (serial(market, self.own), market.rules().reading_interval)).await;
        let mut serials = None;
        loop {
            let is_done = |market: &Market| {
                watch(market);
                if serial(market, self.own) < own + 2 {
                    return false;
                }
                let quorum = market.membership().quorum();
                let serials: &Vec<_> = serials.get_or_insert_with(|| {
                    quorum.members().into_iter().map(|it| (it, serial(market, it))).collect()
                });
                let first = |member| serials.iter().find(|it| it.0 == member).map_or(0, |it| it.1);
                quorum.is_met(|member| serial(market, member) > first(member) + rounds)
            };
            if self.look(is_done).await {
                return;
            }
            sleep(interval.into()).await;
        }
    }
}

/// By how much a wall clock's `time` is ahead of the market's.
fn lead_ms(time: Timestamp, market: &Market) -> i128 {
    i128::from(time.0) - i128::from(market.now().0)
}

/// How far a right clock and a current time may be apart.
fn tolerance_ms(market: &Market) -> i128 {
    (MAX_CLOCK_SKEW + market.rules().reading_interval.scaled(2, 1)).0.into()
}
