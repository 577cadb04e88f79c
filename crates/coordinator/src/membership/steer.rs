//! The leader brings consensus into line with the market. It has no say in where they go.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::{Members, NodeId, Status};
use coppice_market::{Membership, Stage};
use coppice_proof::Address;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, Reconfigurer};
use crate::peers::{self, node_id};

/// A newcomer that is silent for this long stops being a learner until it is heard again. A cold
/// start would wait for it, if it has ever been next to vote.
const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(10);

impl Reconfigurer {
    pub(super) async fn steer(self: Arc<Self>) {
        let (mut status, mut heard) = (self.log.status(), BTreeMap::new());
        loop {
            sleep(POLL_INTERVAL).await;
            let Status { leader, term, .. } = *status.borrow();
            if leader == Some(self.peers.id) {
                self.call_newcomers(&mut heard).await;
                tokio::select! {
                    biased;
                    _ = async { status.wait_for(|now| now.term != term).await.is_ok() } => {}
                    () = self.take_a_step(&heard) => {}
                }
            }
        }
    }

    /// Notes when each newcomer last answered.
    async fn call_newcomers(&self, heard: &mut BTreeMap<NodeId, Instant>) {
        let membership = self.replica.membership();
        let newcomers =
            membership.enrolled().filter(|it| !membership.present().includes(it.address));
        let calls = newcomers.map(async |it| self.ask_standing(it).await.map(|_| it.address));
        let answered = join_all(calls).await.into_iter().flatten();
        heard.extend(answered.map(|newcomer| (node_id(newcomer), Instant::now())));
        heard.retain(|_, at| at.elapsed() < NEWCOMER_TIMEOUT);
    }

    async fn take_a_step(&self, heard: &BTreeMap<NodeId, Instant>) {
        let next = || {
            let status = self.log.status().borrow().clone();
            let membership = self.replica.membership();
            let step = next_step(&membership, &status, |id| heard.contains_key(&id))?;
            // The followers would refuse it, and with it every later entry.
            self.peers.trusted().vouches_for(&membership).then_some((step, membership))
        };
        // A new leader's market may be behind, and would lead consensus backwards.
        if next().is_some()
            && self.log.barrier().await.is_ok()
            && let Some((step, membership)) = next()
            && self.may_vote(&step.0, &membership).await
            && let Some(((voters, learners), _)) = next().filter(|(now, _)| *now == step)
            && let Err(reason) = self.log.consensus.change_members(voters, learners).await
        {
            tracing::debug!(%reason, "the change of voters is not complete");
        }
    }

    /// Any new ones among the `voters` wait until enough members are [informed](super::informed).
    async fn may_vote(&self, voters: &Members, membership: &Membership) -> bool {
        let present = self.log.status().borrow().voters.clone();
        voters.keys().all(|id| present.contains_key(id)) || self.have_enough_saved(membership).await
    }
}

/// The voters and learners that consensus should have next, unless it has them.
fn next_step(
    membership: &Membership,
    status: &Status,
    is_heard: impl Fn(NodeId) -> bool,
) -> Option<(Members, Members)> {
    let split = |votes: &dyn Fn(Address) -> bool| {
        let (voters, learners): (Vec<_>, Vec<_>) =
            membership.enrolled().partition(|member| votes(member.address));
        (peers::contacts(voters), peers::contacts(learners))
    };
    let (mut voters, mut learners) = split(&|member| membership.present().includes(member));
    if membership.stage() == Some(Stage::Joint) {
        // Nobody is made a voter without being a learner first, or without proof to show for it.
        if membership.is_promoted() && learners.keys().all(|id| status.includes(*id)) {
            (voters, learners) = split(&|member| membership.latest().includes(member));
        }
    } else {
        learners.retain(|id, _| is_heard(*id));
    }
    let is_so = status.is_settled && status.voters == voters && status.learners == learners;
    (!is_so).then_some((voters, learners))
}
