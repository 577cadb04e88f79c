//! How a node that has been removed finds out.
//!
//! Its own log cannot tell it. It may have been down throughout, and it must answer the others' boot
//! gates until consensus has dropped it, which is an entry that it is never sent. So it asks, and
//! believes the anchors of a majority of the present members: no one coordinator can talk another
//! into stopping, and nor can all the removed keys together.

use coppice_market::Quorum;
use coppice_protocol::Anchor;
use tokio::time::sleep;

use super::Steward;
use crate::timeouts::{MEMBERSHIP_POLL_INTERVAL, RETIREMENT_DELAY, STANDING_INTERVAL};

impl Steward {
    /// Waits until this node has been removed, and may stop.
    pub(crate) async fn removed(&self) {
        loop {
            sleep(MEMBERSHIP_POLL_INTERVAL).await;
            if self.replica.market().membership().is_retired(self.replica.own) {
                self.log.leave().await;
            }
            if !self.replica.is_in_service() {
                if self.is_dismissed().await {
                    return sleep(RETIREMENT_DELAY).await;
                }
                sleep(STANDING_INTERVAL).await;
            }
        }
    }

    async fn is_dismissed(&self) -> bool {
        let (own, (eras, standings)) = (self.replica.own, self.survey_members().await);
        let dismisses = |member| match standings.get(&member) {
            Some(Some(standing)) => standing.anchored.is_retired(own),
            _ => false,
        };
        let is_witnessed = |era: &Anchor| Quorum::of([era.present().addresses()]).is_met(dismisses);
        eras.iter().any(|era| era.removed().contains(&own) && is_witnessed(era))
    }
}
