//! Setting the fence of a [`partial`] survey, on both sides of the call.

use futures::future::join_all;
use openraft::raft::VoteRequest;

use super::survey::{Floor, Report, Round, newest_roster, steady};
use super::{PROBE_TIMEOUT, partial, round_of};
use crate::disk::Change;
use crate::node::Node;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::wire::Request;
use crate::raft::{LeaderId, LogId, Vote};
use crate::{Fatal, Member, Members};

/// The answers from before the fence. Each new fence interrupts any election, so one is used again
/// for as long as enough of those nodes still answer, and no other shows a newer roster.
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
        self.renew(earlier, latest, old_disks)?;
        let fence = partial::fence_above(&self.before);
        let present = contacts.iter().filter(|(id, _)| latest.contains_key(id));
        let answers = present.map(async |(&id, contact)| {
            let (to, request) = (Member::new(id, contact), Request::Fence(fence));
            let report = match id == node.config.id {
                true => answer(node, fence).await,
                false => node.peers.ask(&to, &request, PROBE_TIMEOUT).await,
            };
            report.ok().map(|report| (id, report))
        });
        let after = round_of(node, join_all(answers).await);
        let floor = partial::conclude(&self.before, &after, old_disks)
            .filter(|it| it.reaches_backup(&node.config))?;
        tracing::info!(node = %node.config.id, old_disks, "going on without the absent members");
        Some(floor)
    }

    /// Returns nothing if too few answer.
    fn renew(&mut self, earlier: &Round, latest: &Round, old_disks: u8) -> Option<()> {
        let (kept, newest) = (steady(&self.before, latest), |of| Some(newest_roster(of)?.entry));
        if !partial::is_enough(&kept, old_disks) || newest(&kept) != newest(latest) {
            self.before = Some(steady(earlier, latest))
                .filter(|present| partial::is_enough(present, old_disks))?;
        }
        Some(())
    }
}

/// Saves the fence, and reports the vote that is on disk. Raft refuses while its leader is well.
pub(crate) async fn answer(node: &Node, fence: LeaderId) -> Answer<Report> {
    node.config.old_disks.ok_or(Refusal::Malformed)?;
    let vote = raise_vote(node, fence).await.or(Err(Refusal::Stopped))?;
    Ok(Report { vote, ..node.report().await? })
}

/// Saves a vote that elects nobody, unless a higher one is saved. Gives the vote that is on disk.
pub(super) async fn raise_vote(node: &Node, to: LeaderId) -> Result<Option<LeaderId>, Fatal> {
    let _voting = node.voting.lock().await;
    // Raft would take a repeat for a reason to put off its next election.
    if node.saved_vote() < Some(to) {
        // Uncommitted, or a node could take itself for a leader on hearsay.
        let vote = Vote { leader_id: to, committed: false };
        let request = VoteRequest::new(vote, Some(LogId::new(to, u64::MAX)));
        match node.raft.get() {
            Some(raft) => _ = raft.vote(request).await.map_err(|it| Fatal::Raft(it.to_string()))?,
            None => node.log.write_and_sync([Change::Vote(vote)]).await?,
        }
    }
    let vote = node.saved_vote();
    // A slow disk may outlast the first call, so a repeat must not wait for another sync.
    node.log.sync_vote(vote).await?;
    Ok(vote)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::gate::Roster;
    use crate::member::Boot;

    /// The answers of those of five voters who each hold a roster from this index.
    fn round(rosters: &[u64], vote: LeaderId) -> Round {
        let members: Members = (0..5).map(|id| (NodeId(id), String::new())).collect();
        let report = |index| {
            let entry = LogId::new(LeaderId { term: 1, node_id: NodeId(0) }, index);
            let voters = vec![members.keys().copied().collect()];
            let (members, former) = (members.clone(), members.clone());
            Report {
                boot: Boot(0),
                vote: Some(vote),
                last: Some(entry),
                roster: Some(Roster {
                    entry,
                    voters,
                    members,
                    former,
                    excused: [].into(),
                    is_widened: false,
                }),
                is_roster_synced: true,
                leading: false,
                has_lost_data: false,
                incarnations: Default::default(),
                is_attester: false,
            }
        };
        (0..).map(NodeId).zip(rosters.iter().copied().map(report)).collect()
    }

    #[test]
    fn a_survey_begins_again_when_a_latecomer_shows_a_newer_roster() {
        let (mut survey, vote) =
            (PartialSurvey::default(), LeaderId { term: 1, node_id: NodeId(0) });
        let (four, five) = (round(&[7; 4], vote), round(&[7, 7, 7, 7, 9], vote));
        for (earlier, latest) in [(&four, &four), (&four, &five), (&five, &five)] {
            survey.renew(earlier, latest, 1).unwrap();
        }
        let after = round(&[7, 7, 7, 7, 9], partial::fence_above(&survey.before));
        assert!(partial::conclude(&survey.before, &after, 1).is_some());
    }
}
