//! Surveys that do without some members, judged by the real [`conclude`].

use super::raft::{RaftStep, Role, World};
use super::recovery::{Answer, Phase, RecoveryStep};
use super::{Budget, Cluster, Design, LOST_DISK, Model, Shape, Step, explore};
use crate::NodeId;
use crate::gate::partial::{conclude, fence_above};
use crate::gate::survey::Round;

impl World {
    pub(super) fn ask_present(&mut self, by: usize, design: Design) -> Option<()> {
        let shape = self.shape;
        let Shape::Partial { size, absent, old_disks } = shape else { return None };
        let present: Vec<usize> = (0..size).filter(|id| absent & 1 << id == 0).collect();
        present.contains(&by).then_some(())?;
        let round = |answers: &[Answer]| -> Round {
            let answers = present.iter().zip(answers);
            answers.map(|(id, answer)| (NodeId(*id as u64), answer.report(shape))).collect()
        };
        let mut answers = match &self.nodes[by].phase {
            Phase::SurveyingSome(answers) => answers.clone(),
            _ => Vec::new(),
        };
        let asked = &mut self.nodes[present[answers.len() % present.len()]];
        if answers.len() < present.len() {
            answers.push(asked.answer().abridged());
        } else {
            let fence = fence_above(&round(&answers));
            let fence = (fence.term as u8, fence.node_id.0 as u8);
            if asked.vote < fence && design != Design::NoFence {
                (asked.vote, asked.role) = (fence, Role::Follower);
            }
            let mut answer = asked.answer();
            answer.vote = answer.vote.max(fence);
            answers.push(answer);
        }
        if answers.len() < 2 * present.len() {
            self.nodes[by].phase = Phase::SurveyingSome(answers);
            return Some(());
        }
        let floor = conclude(&round(&answers), &round(&answers[present.len()..]), old_disks)?;
        self.nodes[by].adopt(floor, design);
        Some(())
    }
}

/// Five nodes that allow for one old disk.
fn four_of_five(absent: usize) -> Shape {
    Shape::Partial { size: 5, absent: 1 << absent, old_disks: 1 }
}

/// Node 0 comes back on a disk from the start, and surveys the four who are present.
fn roll_back_and_survey() -> Vec<Step> {
    let steps =
        [vec![RecoveryStep::LoseDisk { id: 0, keep: 1 }], vec![RecoveryStep::AskPresent(0); 8]];
    steps.concat().into_iter().map(Step::Recovery).collect()
}

fn send(leader: usize, to: &[usize]) -> Vec<Step> {
    to.iter().map(|&to| Step::Raft(RaftStep::Replicate { leader, to })).collect()
}

fn vote(by: usize, candidate: usize) -> Vec<Step> {
    vec![Step::Raft(RaftStep::Vote { by, candidate })]
}

/// Node 3 is elected by two others, and commits an entry on them.
fn elect_node_3(voters: [usize; 2]) -> Vec<Step> {
    let campaign = vec![Step::Raft(RaftStep::Campaign(3))];
    [campaign, vote(voters[0], 3), vote(voters[1], 3), send(3, &[3]), send(3, &voters)].concat()
}

/// The weaker design loses an entry by these steps. The real one refuses the first of `after`.
fn refute(weaker: Design, shape: Shape, before: Vec<Step>, after: Vec<Step>) {
    let cluster = Cluster { design: weaker, shape, budget: Budget { campaigns: 3, ..LOST_DISK } };
    assert!(cluster.replay([before.clone(), after.clone()].concat()).violated);
    let cluster = Cluster { design: Design::Real, ..cluster };
    assert_eq!(cluster.next_state(&cluster.replay(before), after[0]), None);
}

#[test]
fn without_the_fence_an_absent_leader_counts_a_forgotten_acknowledgement() {
    let before = [vec![Step::Raft(RaftStep::Write(2))], send(2, &[2, 0]), roll_back_and_survey()];
    let after = [send(2, &[1]), elect_node_3([0, 4])];
    refute(Design::NoFence, four_of_five(2), before.concat(), after.concat());
}

#[test]
fn with_the_fence_alone_an_absent_candidate_counts_a_forgotten_vote() {
    let campaigns = vec![Step::Raft(RaftStep::Campaign(4)); 2];
    let before = [campaigns, vote(0, 4), roll_back_and_survey(), elect_node_3([0, 2])];
    let after = [vote(1, 4), send(4, &[4, 1, 0])];
    refute(Design::NoCheckOfSeenVote, four_of_five(4), before.concat(), after.concat());
}

/// This is what the setting gives up.
#[test]
fn one_old_disk_more_than_was_allowed_for_loses_a_committed_entry() {
    let shape = Shape::Partial { size: 3, absent: 0b100, old_disks: 0 };
    assert!(explore(Design::TooManyOldDisks, shape, LOST_DISK).is_some());
}

#[test]
fn two_of_three_survive_a_power_cut_if_no_disk_is_old() {
    let shape = Shape::Partial { size: 3, absent: 0b100, old_disks: 0 };
    let budget = Budget { lost_disks: 0, power_cuts: 1, ..LOST_DISK };
    assert_eq!(explore(Design::Real, shape, budget), None);
}

#[test]
fn four_of_five_survive_one_old_disk() {
    assert_eq!(explore(Design::Real, four_of_five(2), LOST_DISK), None);
}

#[test]
fn four_of_five_survive_one_old_disk_in_rival_campaigns() {
    let budget = Budget { writes: 0, campaigns: 2, ..LOST_DISK };
    assert_eq!(explore(Design::Real, four_of_five(4), budget), None);
}
