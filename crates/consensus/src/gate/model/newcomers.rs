//! Surveys that do without a newcomer, until it is next to vote.

use super::raft::RaftStep;
use super::recovery::{Phase, RecoveryStep};
use super::{Budget, Cluster, Design, LOST_DISK, Model, Shape, Step, explore};

const ADDING: Budget = Budget { writes: 0, campaigns: 2, crashes: 1, ..LOST_DISK };

fn send(leader: usize, to: &[usize]) -> Vec<Step> {
    to.iter().map(|&to| Step::Raft(RaftStep::Replicate { leader, to })).collect()
}

/// Two rounds of probes, which the newcomer does not answer.
fn survey(by: usize) -> Vec<Step> {
    let probe = |answered| Step::Recovery(RecoveryStep::Probe { by, answered });
    [true, true, false].map(probe).repeat(2)
}

#[test]
fn without_the_mark_a_newcomer_that_alone_holds_its_promotion_counts_a_forgotten_vote() {
    use Step::{Raft, Recovery};
    let change = || vec![Raft(RaftStep::ChangeMembership(2))];
    let campaign = |id| vec![Raft(RaftStep::Campaign(id))];
    let vote = |by, candidate| vec![Raft(RaftStep::Vote { by, candidate })];
    let before = [
        // The joint membership reaches only the newcomer, and the leader crashes without it.
        [change(), send(2, &[0, 1, 2]), change(), send(2, &[3])].concat(),
        vec![Recovery(RecoveryStep::Crash(2))],
        survey(2),
    ];
    let after = [
        [campaign(3), vote(1, 3), vec![Recovery(RecoveryStep::LoseDisk { id: 1, keep: 2 })]]
            .concat(),
        [survey(1), campaign(0), vote(1, 0), send(0, &[0, 1])].concat(),
        [vote(2, 3), send(3, &[1, 2, 3])].concat(),
    ];
    let cluster =
        Cluster { design: Design::NoMarkOnNewcomer, shape: Shape::Adding, budget: ADDING };
    assert!(cluster.replay([before.concat(), after.concat()].concat()).violated);

    let (cluster, mut steps) = (Cluster { design: Design::Real, ..cluster }, before.concat());
    let last = steps.pop().unwrap();
    assert_eq!(cluster.next_state(&cluster.replay(steps), last), None, "the survey must not end");
}

#[test]
fn a_newcomer_that_is_still_learning_is_not_awaited() {
    let budget = Budget { power_cuts: 1, ..ADDING };
    let cluster = Cluster { design: Design::Real, shape: Shape::Adding, budget };
    let steps = [vec![Step::Recovery(RecoveryStep::PowerCut)], survey(0)];
    assert_eq!(cluster.replay(steps.concat()).nodes[0].phase, Phase::Open);
}

#[test]
fn the_gate_survives_a_lost_disk_while_a_node_is_added() {
    assert_eq!(explore(Design::Real, Shape::Adding, ADDING), None);
}

/// The newcomer is a voter by an entry that it lacks, and so cannot campaign.
#[test]
fn an_entry_that_only_a_newcomer_without_its_promotion_holds_is_not_in_the_floor() {
    use Step::{Raft, Recovery};
    let change = || vec![Raft(RaftStep::ChangeMembership(2))];
    let probe = Recovery(RecoveryStep::Probe { by: 0, answered: true });
    let steps = [
        // Only the leader gets the joint membership. The next leader's entry reaches only the newcomer.
        [change(), send(2, &[0, 1, 2]), change(), send(2, &[2])].concat(),
        vec![Raft(RaftStep::Campaign(0)), Raft(RaftStep::Vote { by: 1, candidate: 0 })],
        [send(0, &[3]), vec![Recovery(RecoveryStep::PowerCut)], vec![probe; 6]].concat(),
    ];
    let budget = Budget { power_cuts: 1, ..ADDING };
    let cluster = Cluster { design: Design::Real, shape: Shape::Adding, budget };
    let world = cluster.replay(steps.concat());
    assert_eq!(world.nodes[0].phase, Phase::CatchingUp { floor: world.nodes[2].end() });
}
