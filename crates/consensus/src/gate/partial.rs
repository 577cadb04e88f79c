//! Finding the floor without every member, where [`Config::old_disks`] allows it. No I/O.
//!
//! With `n` voters, a majority of `q` and at most `k` old disks, `n - q + k + 1` answers include a
//! current disk from every majority. So they show all that has been committed, and every leader that
//! has been elected. But an absent node may be alive. It could add a promise that we have forgotten
//! to one that is made after the survey, and so complete a majority (Michael et al., "Recovering
//! Shared Objects Without Stable Storage", 2017). Two rules prevent that:
//!
//! - **The fence** stops an absent leader. Between its two answers, each node saves a vote in a
//!   higher term than any that was reported, and so takes no more entries from an earlier leader.
//! - **[`may_vote`]** stops an absent candidate, whose term may be higher than the fence.
//!
//! [`Config::old_disks`]: crate::Config::old_disks

use super::survey::{Floor, Report, Round, newest_roster, steady};
use crate::NodeId;
use crate::raft::{LeaderId, LogId};

/// Whether these answers include a current disk from every majority.
pub(super) fn is_enough(round: &Round, old_disks: u8) -> bool {
    newest_roster(round).is_some_and(|roster| {
        roster.voters.iter().all(|voters| {
            let answers: Vec<&Report> = voters.iter().filter_map(|id| round.get(id)).collect();
            let known_old = answers.iter().filter(|report| report.has_lost_data).count();
            let (majority, old) = (voters.len() / 2 + 1, known_old.max(old_disks.into()));
            answers.len() >= majority.max(voters.len() - majority + old + 1)
        })
    })
}

/// A vote above all those in `round`. It is for no candidate, so it elects nobody.
pub(super) fn fence_above(round: &Round) -> LeaderId {
    let highest = round.values().filter_map(|report| Some(report.vote?.term)).max();
    LeaderId { term: highest.unwrap_or(0).saturating_add(1), node_id: NodeId(0) }
}

/// The floor, if enough of those who answered `before` the fence have saved it and answered `after`.
pub(super) fn conclude(before: &Round, after: &Round, old_disks: u8) -> Option<Floor> {
    let (fence, newest) = (fence_above(before), newest_roster(after)?);
    let mut fenced = steady(before, after);
    fenced.retain(|_, report| report.vote >= Some(fence));
    // A disk that was old at its first answer may have left the fence too low.
    fenced.iter_mut().for_each(|(id, report)| report.has_lost_data = before[id].has_lost_data);
    (newest_roster(&fenced)?.entry == newest.entry && is_enough(&fenced, old_disks))
        .then(|| Floor::of_survey(before, after, newest))
}

/// Whether a node with this `vote` and `last` entry may vote in a campaign, given the vote that the
/// candidate had `seen` it hold before that campaign began.
///
/// If the vote is unchanged, the campaign began after every fence here, and so counts no promise
/// that was forgotten before one. If the node holds an entry from the leader that it last voted
/// for, Raft itself refuses a campaign from before a fence, for its older log.
pub(crate) fn may_vote(
    vote: Option<LeaderId>,
    last: Option<LogId>,
    seen: Option<LeaderId>,
) -> bool {
    vote == seen || vote == last.map(|last| last.leader_id)
}
