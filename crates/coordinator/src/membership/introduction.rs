//! How a member that has missed or forgotten a change hears of it.
//!
//! It takes no call from a key that it does not know, and all those that it knows may be down or
//! restored too. So each member *introduces* itself to every member whose readings have stopped,
//! whatever the market has recorded of that member's anchor. It sends its own anchor, which proves a
//! [later era](super::later_era) and its own vote, and says where it is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::Steward;

const INTERVAL: Duration = Duration::from_millis(500);
/// For a new connection, and the message.
const PATIENCE: Duration = Duration::from_secs(3);

impl Steward {
    /// No attempt waits for an earlier one, since a node that boots listens only for a short time.
    /// Each ends within four seconds, so at most eight are open for a member.
    pub(super) async fn introduce_self(self: Arc<Self>) {
        let (ticks, mut readings) = (stream::repeat(INTERVAL).then(sleep), BTreeMap::new());
        let silent = ticks.flat_map(|()| stream::iter(self.silent_members(&mut readings))).boxed();
        silent.for_each_concurrent(None, |member| self.introduce_to(member)).await;
    }

    /// Those with no reading since `readings` were counted, if this node has a change to show. The
    /// market's clocks cannot tell that, since they stand still while a majority is silent.
    fn silent_members(&self, readings: &mut BTreeMap<Address, u64>) -> Vec<Address> {
        let (own, anchor) = (self.replica.own, self.peers.trusted());
        if anchor.latest().serial == 0 || !anchor.has_vote(own) {
            return Vec::new();
        }
        let others = anchor.voters().map(|member| member.address).filter(|it| *it != own);
        let (is_behind, market) = (!self.replica.is_in_service(), self.replica.market());
        let is_silent = |member: &Address| {
            let count = market.coordinator(*member).unwrap_or_default().next_serial;
            readings.insert(*member, count) == Some(count) || is_behind
        };
        others.filter(is_silent).collect()
    }

    async fn introduce_to(&self, member: Address) {
        let standing = self.ask_standing_of(member).await;
        let anchor = self.peers.trusted();
        let lacks_it =
            |chain: &Membership| chain.agreements().all(|it| it.proposal != *anchor.latest());
        if standing.is_none_or(|it| lacks_it(&it.anchored)) {
            let _ = timeout(PATIENCE, self.peers.show(member, &anchor)).await;
        }
    }

    /// `sender` may be anybody, and its chain may be one that removed keys have signed. So beyond
    /// its first change the members that this node knows have the first word. If one of them knows the
    /// true chain, no forged one continues the trusted anchor after that. To know of none proves nothing.
    pub(crate) fn hear_introduction(&self, sender: Address, message: &[u8]) {
        let Some(shown) = codec::decode(message).filter(|it| !self.is_lost(it)) else { return };
        self.hear_chain(&shown);
        if self.has_asked_members.load(Ordering::Relaxed) {
            self.peers.learn(sender, &shown);
        }
    }
}
