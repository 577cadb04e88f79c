//! What a node remembers of elections, besides its vote.

use openraft::type_config::alias::InstantOf;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

use crate::NodeId;
use crate::peers::refusal::{Answer, Refusal};
use crate::raft::{LeaderId, Types};

/// Gives a candidate that has asked for real votes the time to win.
///
/// It has passed a pre-vote, so it very likely will. But on slow links a second candidate can set
/// out in the round trip before the winner is heard from, depose it, and fail to win itself; then
/// the cluster sits out a second timeout. So for a while no pre-vote succeeds, ours or another's.
#[derive(Clone, Default)]
pub(crate) struct Truce {
    until: Arc<Mutex<Option<Instant>>>,
}

impl Truce {
    pub(super) fn begin(&self, length: Duration) {
        *self.until.lock() = Some(Instant::now() + length);
    }

    pub(crate) fn check(&self) -> Answer<()> {
        let over = self.until.lock().is_none_or(|until| until <= Instant::now());
        over.then_some(()).ok_or(Refusal::Electing)
    }
}

/// The votes that the others were seen to hold, in their answers to pre-votes.
/// See [`may_vote`](crate::gate::partial::may_vote).
#[derive(Default)]
pub(crate) struct SeenVotes {
    latest: BTreeMap<NodeId, LeaderId>,
    campaign: Option<LeaderId>,
    before_campaign: BTreeMap<NodeId, LeaderId>,
}

impl SeenVotes {
    pub(crate) fn note(&mut self, voter: NodeId, vote: LeaderId) {
        self.latest.insert(voter, vote);
    }

    /// What had been seen of `voter` before the first request of this `campaign` was sent.
    pub(super) fn before(&mut self, campaign: LeaderId, voter: NodeId) -> Option<LeaderId> {
        if self.campaign < Some(campaign) {
            (self.campaign, self.before_campaign) = (Some(campaign), self.latest.clone());
        }
        self.before_campaign.get(&voter).copied().filter(|_| self.campaign == Some(campaign))
    }
}

/// The leader that last failed a ping, and when Raft had last heard that leader.
#[derive(Default)]
pub(crate) struct LostLeader(pub(crate) Mutex<Option<(LeaderId, InstantOf<Types>)>>);
