//! Holds a batch back while the market's time is about to step.
//!
//! The market follows a majority's corrected clocks only after three rounds of readings. A batch that
//! was admitted meanwhile would get its deadline, or its late mark, from the wrong time.

use std::time::Duration;

use coppice_market::Timestamp;
use tokio::time::{sleep, timeout};

use crate::machine::WallClock;
use crate::replica::Replica;

/// Thirty rounds of readings. If the time has not stepped by then, this node's clock is the wrong one.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) async fn await_step(sealed_at: Timestamp, clock: &dyn WallClock, replica: &Replica) {
    let settled = async {
        while replica.look(|market| market.expects_step(sealed_at, clock.now())).await {
            sleep(POLL_INTERVAL).await;
        }
    };
    let _ = timeout(PATIENCE, settled).await;
}
