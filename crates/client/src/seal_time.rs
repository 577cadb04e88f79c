//! When the window of a batch that is sealed now starts.
//!
//! The market's time judges the deadline, so a slow clock here would shorten the window. That time
//! trails a right clock a little, so the later of the two counts. The market bounds a fast clock itself.

use std::time::{Duration, SystemTime};

use coppice_market::{Span, Timestamp};
use tokio::time::Instant;

use crate::{Client, Error};

/// How long a reading of the market's time is counted on from. An operator's looks renew it sooner.
const READING_LIFETIME: Duration = Duration::from_secs(20);

impl Client {
    /// The moment of this call, as the `sealed_at` of a batch. It is right even if this machine's clock is slow.
    pub async fn seal_time(&self) -> Result<Timestamp, Error> {
        let own = Timestamp(0) + Span::from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let called_at = Instant::now();
        if self.market_time.lock().is_none_or(|(_, at)| at + READING_LIFETIME < called_at) {
            Box::pin(self.agreed_lease_time()).await?;
        }
        let (time, at) = self.market_time.lock().expect("a reading is never dropped");
        let (after, before) = (Span::from(called_at - at), Span::from(at - called_at));
        Ok(own.max(Timestamp((time + after).0.saturating_sub(before.0))))
    }
}
