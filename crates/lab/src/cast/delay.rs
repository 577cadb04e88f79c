//! How long one message takes.

use std::time::Duration;

use rand::Rng;

use crate::scenario::Network;

/// Linux waits this much longer than a round trip before it retransmits.
const RETRANSMISSION_FLOOR: Duration = Duration::from_millis(200);
/// Linux never waits longer than this between two retransmissions.
const RETRANSMISSION_CEILING: Duration = Duration::from_mins(2);

impl Network {
    /// Draws one message's delay in one direction. Each loss costs a retransmission timeout,
    /// which doubles as TCP's does.
    pub fn one_way(&self, draws: &mut impl Rng) -> Duration {
        let jitter = self.jitter.as_nanos() as f64 * draws.random::<f64>();
        let mut delay = (self.rtt + Duration::from_nanos(jitter as u64)) / 2;
        let mut timeout = self.rtt + RETRANSMISSION_FLOOR;
        while self.loss > 0.0 && draws.random_bool(self.loss) {
            delay += timeout;
            timeout = RETRANSMISSION_CEILING.min(2 * timeout);
        }
        delay
    }
}
