//! The `[network]` table, and how long it makes one message take.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

/// Linux waits this much longer than a round trip before it retransmits.
const RETRANSMISSION_FLOOR: Duration = Duration::from_millis(200);
/// Linux never waits longer than this between two retransmissions.
const RETRANSMISSION_CEILING: Duration = Duration::from_mins(2);

/// The `[network]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The least round trip.
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    /// A round trip takes up to this much longer.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// The chance that a message has to be retransmitted.
    pub loss: f64,
}

impl Network {
    /// Draws one message's delay in one direction. Each loss costs a retransmission timeout.
    pub fn one_way(&self, draws: &mut impl Rng) -> Duration {
        let jitter = self.jitter.as_nanos() as f64 * draws.random::<f64>();
        let transit = (self.rtt + Duration::from_nanos(jitter as u64)) / 2;
        if self.loss == 0.0 {
            return transit;
        }
        transit + self.timeouts().take_while(|_| draws.random_bool(self.loss)).sum::<Duration>()
    }

    /// Draws how long a message waits behind an earlier, lost one, on a connection that carries a
    /// message every `interval`. TCP delivers in order.
    pub(crate) fn head_of_line_wait(&self, interval: Duration, draws: &mut impl Rng) -> Duration {
        if self.loss == 0.0 {
            return Duration::ZERO;
        }
        let since_last_loss =
            draws.sample::<f64, _>(rand_distr::Exp1) * interval.as_secs_f64() / self.loss;
        let timeout = (self.rtt + RETRANSMISSION_FLOOR).as_secs_f64();
        Duration::from_secs_f64((timeout - since_last_loss).max(0.0))
    }

    /// The delay from losses that only one message in a billion exceeds.
    pub(crate) fn worst_retransmissions(&self) -> Duration {
        self.timeouts().take(1e-9_f64.log(self.loss).ceil() as usize).sum()
    }

    /// The wait after each loss in a row, which doubles as TCP's does.
    fn timeouts(&self) -> impl Iterator<Item = Duration> + use<> {
        std::iter::successors(Some(self.rtt + RETRANSMISSION_FLOOR), |&timeout| {
            Some(RETRANSMISSION_CEILING.min(2 * timeout))
        })
    }
}
