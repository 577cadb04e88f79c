//! How a node that has been removed finds out.
//!
//! Its own log cannot tell it. It may have been down throughout, and it must answer the others' boot
//! gates until consensus has dropped it, which is an entry that it is never sent. So it asks, and
//! believes the anchors of a majority of the present members: no one coordinator can talk another
//! into stopping, and nor can all the removed keys together.
//!
//! Its exit tells its operator that the key is harmless. So it waits until the removal is complete,
//! which the market knows from each member's report of its anchor.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::{Anchoring, Quorum};
use coppice_protocol::log::Record;
use tokio::time::sleep;

use super::anchor::ASKING_INTERVAL;
use super::{POLL_INTERVAL, Reconfigurer};

/// A client that knows no other coordinator needs a moment to ask this one for its successors.
const FAREWELL: Duration = Duration::from_secs(3);

impl Reconfigurer {
    /// Tells the market of each anchor that this node has saved.
    pub(super) async fn report_anchor(self: Arc<Self>) {
        let coordinator = self.replica.own;
        loop {
            sleep(POLL_INTERVAL).await;
            // After old backups were restored, the anchor may show other changes under the same serials.
            let known = self.replica.membership();
            let serial = known.present().serial;
            let is_news = known.is_enrolled(coordinator)
                && known.anchor_of(coordinator) < serial
                && self.anchor.saved().covers(&known);
            if self.replica.is_in_service() && is_news {
                let record =
                    Record::Anchored(self.identity.sign(Anchoring { coordinator, serial }));
                let _ = self.log.commit(&record).await;
            }
        }
    }

    /// Waits until this node has been removed, and may stop.
    pub(crate) async fn removed(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.replica.market().membership().is_retired(self.replica.own) {
                self.log.leave().await;
            }
            if !self.replica.is_in_service() {
                if self.is_dismissed().await {
                    return sleep(FAREWELL).await;
                }
                sleep(ASKING_INTERVAL).await;
            }
        }
    }

    async fn is_dismissed(&self) -> bool {
        let (own, (anchor, standings)) = (self.replica.own, self.survey_members().await);
        let dismisses = |member| match standings.get(&member) {
            Some(Some(standing)) => {
                standing.anchored.is_retired(own) && standing.latest.is_shut_out(own)
            }
            _ => false,
        };
        anchor.removed().contains(&own)
            && !self.awaits_rival_branch()
            && Quorum::of([anchor.present().addresses()]).is_met(dismisses)
    }
}
