//! Carrying out a change of members that the market has agreed to.
//!
//! The market's [`Membership`] is the only record of a change. Each task here compares it with what
//! is so and closes the gap, remembering nothing, so any node may crash at any moment.
//!
//! | the market says | the leader ([`steer`]) | each proposed member ([`readiness`]) |
//! |---|---|---|
//! | learning | sends the log to the newcomers | fetches all the data, and says so |
//! | joint | makes the proposed members the voters | sees that, fetches the rest, and says so |
//! | a new era | drops those who left, who then stop ([`retirement`]) | |

mod readiness;
mod retirement;
mod steer;

use std::sync::Arc;
use std::time::Duration;

use coppice_market::Membership;
use coppice_proof::Address;
use tokio::time::sleep;

use crate::Node;

/// How often each task looks at the market.
const GLANCE: Duration = Duration::from_millis(200);

impl Node {
    pub(crate) fn tend_membership(self: &Arc<Self>) {
        self.tasks.spawn(self.clone().brief_peers());
        self.tasks.spawn(self.clone().steer());
        self.tasks.spawn(self.clone().report_readiness());
    }

    /// Every other member, and every newcomer.
    pub(crate) fn colleagues(&self) -> Vec<Address> {
        let membership = self.replica.membership.lock();
        let enrolled = membership.enrolled().map(|member| member.address);
        enrolled.filter(|member| *member != self.address()).collect()
    }

    async fn brief_peers(self: Arc<Self>) {
        let mut known: Option<Membership> = None;
        loop {
            let membership = self.local_membership();
            self.peers.note(&membership);
            let progress = |it: &Membership| (it.latest().serial, it.stage());
            if known.is_some_and(|known| progress(&known) != progress(&membership)) {
                let (change, members) =
                    (membership.latest().serial, membership.latest().addresses());
                match membership.stage() {
                    Some(stage) => tracing::info!(change, ?stage, ?members, "members are changing"),
                    None => tracing::info!(change, ?members, "the members have changed"),
                }
            }
            known = Some(membership);
            sleep(GLANCE).await;
        }
    }
}
