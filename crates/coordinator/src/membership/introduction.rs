//! How a member that has missed or forgotten a change hears of it.
//!
//! It takes no call from a key that it does not know, and all those that it knows may be down or
//! restored too. So each member *introduces* itself to every member whose readings have stopped,
//! whatever the market has recorded of that member's anchor. It sends its own anchor, which proves a
//! [later era](super::later_era) and its own vote, and says where it is.
//!
//! A node that holds only the proof of a change *relays* that proof to every voter of its saved anchor.
//! Those may be restored too, and they take this node's answers for a sign that nothing has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Membership;
use coppice_proof::Address;
use coppice_protocol::codec;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::Reconfigurer;
use crate::peers::Topic;

const INTERVAL: Duration = Duration::from_millis(500);
/// For a new connection, and the message.
pub(super) const TIMEOUT: Duration = Duration::from_secs(3);

impl Reconfigurer {
    /// No attempt waits for an earlier one, since a node that boots listens only for a short time.
    /// Each ends within four seconds, so at most eight are open for a member.
    pub(super) async fn introduce_self(self: Arc<Self>) {
        let (ticks, mut readings) = (stream::repeat(INTERVAL).then(sleep), BTreeMap::new());
        let silent = ticks.flat_map(|()| stream::iter(self.silent_members(&mut readings))).boxed();
        silent.for_each_concurrent(None, |member| self.introduce_to(member)).await;
    }

    /// The silent voters, if this node has a change to show.
    fn silent_members(&self, readings: &mut BTreeMap<Address, u64>) -> Vec<Address> {
        let anchor = self.peers.trusted();
        if anchor.latest().serial == 0 || !anchor.has_vote(self.replica.own) {
            return Vec::new();
        }
        self.silent_among(anchor.voters().map(|member| member.address).collect(), readings)
    }

    /// The other `members` with no reading since `readings` were counted. The market's clocks cannot
    /// tell that, since they stand still while a majority is silent.
    pub(super) fn silent_among(
        &self,
        members: BTreeSet<Address>,
        readings: &mut BTreeMap<Address, u64>,
    ) -> Vec<Address> {
        let others = members.into_iter().filter(|it| *it != self.replica.own);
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
            let chain = anchor.membership();
            _ = timeout(TIMEOUT, self.peers.show(member, Topic::Introduction, &chain)).await;
        }
    }

    /// No attempt waits for an earlier one, as for an introduction.
    pub(super) async fn relay_promotion(self: Arc<Self>) {
        let ticks = stream::repeat(INTERVAL).then(sleep).boxed();
        ticks.for_each_concurrent(None, |()| self.relay_once()).await;
    }

    async fn relay_once(&self) {
        let (proofs, saved) = (self.promotions.lock().clone(), self.anchor.saved());
        let others = saved.voters().map(|it| it.address).filter(|it| *it != self.replica.own);
        let relay = |member| {
            let show =
                move |proof| timeout(TIMEOUT, self.peers.show(member, Topic::Promotion, proof));
            proofs.iter().map(show)
        };
        join_all(others.flat_map(relay).collect::<Vec<_>>()).await;
    }

    /// Takes an introduction or a relayed proof from `sender`, who may be anybody.
    pub(crate) fn hear_stranger(&self, sender: Address, topic: Topic, body: &[u8]) {
        _ = match topic {
            Topic::Introduction => {
                codec::decode(body).map(|it| self.hear_introduction(sender, &it))
            }
            Topic::Generation => codec::decode(body).map(|it| self.hear_generation(sender, it)),
            Topic::Promotion => codec::decode(body).map(|it| self.hear_promotion(it)),
            _ => None,
        };
    }

    /// Beyond the first change of the `shown` chain, the members that this node knows are asked first.
    fn hear_introduction(&self, sender: Address, shown: &Membership) {
        if !self.is_lost(shown) {
            self.hear_chain(shown);
            if self.listening_since.lock().is_some() {
                self.follow_branch(sender, shown);
            }
        }
    }
}
