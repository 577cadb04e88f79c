//! When a signature stops being of use.
//!
//! An expiry is a time on the lease clock, which never goes back and stands still in an outage. The
//! client takes that clock from a majority, since one liar could otherwise get a signature that
//! lasts for ever.

use std::time::Duration;

use coppice_market::{LeaseTime, Span, Timestamp};
use coppice_protocol::MarketStatus;
use tokio::time::{Instant, timeout};

use crate::transport::{decode, longest_upload, no_answer};
use crate::{Client, Error};

/// How long a request may take to apply, besides the time for its upload.
const LIFETIME: Span = Span::seconds(60);
/// Coordinators answer at different moments. So one liar can move an expiry by this much.
const TOLERANCE: Span = Span::seconds(10);
/// How long a prover waits for a majority's clock. It has to work with one coordinator in reach.
const PROVER_S_PATIENCE: Duration = Duration::from_secs(3);

/// Both of the market's clocks. Equal to others that are within [`TOLERANCE`].
struct Roughly(LeaseTime, Timestamp);

impl PartialEq for Roughly {
    fn eq(&self, other: &Self) -> bool {
        self.0.max(other.0) - self.0.min(other.0) <= TOLERANCE
            && self.1.max(other.1) - self.1.min(other.1) <= TOLERANCE
    }
}

/// The expiry for a request of `size` bytes, which is signed after a majority's clock has read `now`.
pub(crate) fn expiry(now: LeaseTime, size: usize) -> LeaseTime {
    now + LIFETIME + longest_upload(size).into()
}

impl Client {
    /// The lease clock, within ten seconds of what each of a majority says.
    pub async fn agreed_lease_time(&self) -> Result<LeaseTime, Error> {
        let Roughly(now, time) = self
            .agreed(0, |mut stub, _| async move {
                let answer = stub.get_market(()).await.map_err(no_answer)?;
                let MarketStatus { lease_time, time, .. } = decode(answer.into_inner())?;
                Ok(Roughly(lease_time, time))
            })
            .await?;
        *self.lease_clock.lock() = Some((now, Instant::now()));
        *self.market_time.lock() = Some((time, Instant::now()));
        Ok(now)
    }

    /// Whether a majority answers promptly.
    pub(crate) async fn is_in_service(&self) -> bool {
        matches!(timeout(TOLERANCE.into(), Box::pin(self.agreed_lease_time())).await, Ok(Ok(_)))
    }

    /// The expiry for an announcement or a hello, which must not wait. It counts on from the last
    /// agreed time, so it is later by any outage since. There is none until a majority has answered.
    pub(crate) async fn reckoned_expiry(&self) -> Option<LeaseTime> {
        if self.lease_clock.lock().is_none() {
            self.reset_lease_clock().await;
        }
        self.lease_clock.lock().map(|(then, at)| then + Span::from(at.elapsed()) + LIFETIME)
    }

    /// Asks for the time again. Call it if an announcement has expired: this machine may have slept.
    /// The old reading goes even if no majority answers, or all that it signs would expire too.
    pub async fn reset_lease_clock(&self) {
        *self.lease_clock.lock() = None;
        _ = timeout(PROVER_S_PATIENCE, Box::pin(self.agreed_lease_time())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_clock_that_has_proved_slow_is_dropped_though_no_majority_is_in_reach() {
        let client = Client::new(["http://127.0.0.1:1"]).unwrap();
        *client.lease_clock.lock() = Some((LeaseTime(0), Instant::now()));
        client.reset_lease_clock().await;
        assert_eq!(client.reckoned_expiry().await, None, "every later hello would expire too");
    }
}
