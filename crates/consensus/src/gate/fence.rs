//! Setting the fence of a [`partial`] survey, on both sides of the call.

use futures::future::join_all;
use openraft::raft::VoteRequest;

use super::partial;
use super::survey::{Floor, Report, Round, steady};
use crate::disk::Change;
use crate::election::voter;
use crate::node::Node;
use crate::peers::wire::{Answer, Refusal, Request};
use crate::raft::{LeaderId, LogId, Vote};
use crate::timeouts::CONTROL_TIMEOUT;
use crate::{Member, Members};

/// The answers from before the fence. Each new fence interrupts any election, so one is used again
/// for as long as enough of those nodes still answer.
#[derive(Default)]
pub(crate) struct PartialSurvey {
    before: Round,
}

impl PartialSurvey {
    /// Tries to find the floor among those who answered two consecutive rounds of probes.
    pub(super) async fn attempt(
        &mut self,
        node: &Node,
        (earlier, latest): (&Round, &Round),
        contacts: &Members,
    ) -> Option<Floor> {
        let old_disks = node.config.old_disks?;
        if !partial::is_enough(&steady(&self.before, latest), old_disks) {
            self.before = Some(steady(earlier, latest))
                .filter(|present| partial::is_enough(present, old_disks))?;
        }
        let fence = partial::fence_above(&self.before);
        let present = contacts.iter().filter(|(id, _)| latest.contains_key(id));
        let answers = present.map(async |(&id, contact)| {
            let (to, request) = (Member::new(id, contact), Request::Fence(fence));
            let report = match id == node.config.id {
                true => answer(node, fence).await,
                false => node.peers.ask(&to, &request, CONTROL_TIMEOUT).await,
            };
            report.ok().map(|report| (id, report))
        });
        let after = join_all(answers).await.into_iter().flatten().collect();
        let floor = partial::conclude(&self.before, &after, old_disks)?;
        tracing::info!(node = %node.config.id, old_disks, "going on without the absent members");
        Some(floor)
    }
}

/// Saves the fence, and reports the vote that is on disk. A node that supports a leader refuses.
pub(crate) async fn answer(node: &Node, fence: LeaderId) -> Answer<Report> {
    node.config.old_disks.ok_or(Refusal::Malformed)?;
    let _voting = node.voting.lock().await;
    if node.saved_vote() < Some(fence) {
        let vote = Vote { leader_id: fence, committed: false };
        let request = VoteRequest::new(vote, Some(LogId::new(fence, u64::MAX)));
        match node.raft.get() {
            Some(raft) => _ = voter::submit(node, raft, request).await?,
            None => {
                node.log.write_and_sync([Change::Vote(vote)]).await.or(Err(Refusal::Stopped))?
            }
        }
    }
    let vote = node.saved_vote();
    node.log.write_and_sync([]).await.or(Err(Refusal::Stopped))?;
    Ok(Report { vote, ..node.report().await? })
}
