//! Holds a batch back while the market's time is about to step.
//!
//! The market follows a majority's corrected clocks only after three rounds of readings. A batch that
//! was admitted meanwhile would get its deadline, or its late mark, from the wrong time.

use coppice_market::Timestamp;
use tokio::time::{sleep, timeout};

use crate::machine::WallClock;
use crate::replica::Replica;
use crate::timeouts::{SEAL_TIME_POLL, SEAL_TIME_TIMEOUT};

pub(super) async fn await_step(sealed_at: Timestamp, clock: &dyn WallClock, replica: &Replica) {
    let settled = async {
        while replica.look(|market| market.expects_step(sealed_at, clock.now())).await {
            sleep(SEAL_TIME_POLL).await;
        }
    };
    let _ = timeout(SEAL_TIME_TIMEOUT, settled).await;
}
