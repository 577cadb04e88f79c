//! Tells the market what the contract shows at the finalized block, whenever that is news.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::Sighting;
use coppice_protocol::log::Record;
use tokio::time::sleep;

use super::{ChainFollower, POLL_INTERVAL, within};

/// The longest that one read may take. One that finds old deposits goes through days of logs.
const PATIENCE: Duration = Duration::from_secs(120);

impl ChainFollower {
    /// A newcomer does this too, since it may not join before it has shown that it reads the contract.
    pub(super) async fn log_sightings(self: Arc<Self>) {
        loop {
            self.replica.until_in_service_is(true).await;
            let sighting = self.sight().await;
            self.replica.chain.lock().finalized_trouble = sighting.as_ref().err().cloned();
            if let Ok(Some(sighting)) = sighting
                && self.replica.is_in_service()
            {
                // Whatever the market has not heard is in the next one too.
                let _ = self.log.commit(&Record::Sighting(self.identity.sign(sighting))).await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn sight(&self) -> Result<Option<Sighting>, String> {
        let credited = self.replica.look_at_bridge(|bridge| bridge.inflow_count()).await;
        let Some((state, inflows)) = within(PATIENCE, self.ethereum.finalized(credited)).await?
        else {
            return Ok(None);
        };
        let own = self.replica.own;
        Ok(self.replica.look_at_bridge(|bridge| bridge.news_from(own, state, inflows)).await)
    }
}
