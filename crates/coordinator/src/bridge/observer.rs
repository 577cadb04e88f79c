//! Tells the market what the contract shows at the finalized block: whenever that is news, and again after
//! each read for as long as the market waits for a quorum to say the same at once.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::Haste;
use coppice_market::Sighting;
use coppice_protocol::log::Record;
use tokio::time::{Instant, sleep};

use super::{ChainFollower, POLL_INTERVAL, within};

/// The longest that one read may take. One that finds old deposits goes through days of logs.
const PATIENCE: Duration = Duration::from_secs(120);
/// Two reads that end within this of each other have no break between them.
const USUAL_GAP: Duration = POLL_INTERVAL.saturating_mul(3);

/// When the last read ended, and how long after the one before.
struct Pace {
    read_at: Instant,
    gap: Duration,
}

impl Pace {
    /// Notes that a read has ended, and says whether it has followed the last without a break. In a pause
    /// or a stall the Ethereum node may have been any other. One that is always slow still counts.
    fn keeps_up(&mut self) -> bool {
        let longest = USUAL_GAP.max(2 * self.gap);
        *self = Pace { read_at: Instant::now(), gap: self.read_at.elapsed() };
        self.gap <= longest
    }
}

impl ChainFollower {
    /// A newcomer does this too, since it may not join before it has shown that it reads the contract.
    pub(super) async fn log_sightings(self: Arc<Self>) {
        let mut pace = Pace { read_at: Instant::now(), gap: Duration::ZERO };
        // Whether the market has what the last read has shown. It does not after a start, or any failure.
        let mut is_logged = false;
        loop {
            self.replica.until_in_service_is(true).await;
            let moment = self.replica.look_at_bridge(|bridge| bridge.moment()).await;
            let sighting = self.sight().await;
            self.replica.chain.lock().finalized_trouble = sighting.as_ref().err().cloned();
            let read_after = (pace.keeps_up() && is_logged).then_some(moment);
            is_logged = match sighting {
                Ok(Some(it)) => self.say(Sighting { read_after, ..it }).await,
                Ok(None) | Err(_) => false,
            };
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Nothing, unless there is something to say.
    async fn sight(&self) -> Result<Option<Sighting>, String> {
        let own = self.replica.own;
        let wanted = self.replica.look(|market| {
            let bridge = market.bridge().expect("a bridge is for good");
            (bridge.inflow_count(), bridge.awaits_repeat(own, market.membership()))
        });
        let (credited, is_repeat) = wanted.await;
        let read = within(PATIENCE, self.ethereum.finalized(credited, is_repeat)).await?;
        let Some((state, inflows)) = read else { return Ok(None) };
        let sighting = self.replica.look_at_bridge(|bridge| {
            Some(bridge.sighting_by(own, state, inflows))
                .filter(|it| is_repeat || bridge.is_news(it))
        });
        Ok(sighting.await)
    }

    /// Whether the market has taken it. Whatever it has not is in the next one too.
    async fn say(&self, sighting: Sighting) -> bool {
        let record = Record::Sighting(self.identity.sign(sighting));
        self.replica.is_in_service()
            && self.log.commit_one(&record, Haste::Urgent).await.is_ok_and(|it| it.response.is_ok())
    }
}
