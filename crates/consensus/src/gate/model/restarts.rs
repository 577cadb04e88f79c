//! Processes that restart on machines that stay up, judged by the real [`Freshness::of`], and
//! machines that are restored with their memory, judged by the real [`Moment`].

use super::raft::{Ballot, End, Node, RaftStep, Role, World};
use super::recovery::{Phase, RecoveryStep, leader_id, log_id};
use super::{Budget, Cluster, Design, LOST_DISK, Model, REPLACING, Shape, Step, THREE, explore};
use crate::gate::moment::Moment;
use crate::gate::{Floor, Freshness};

fn moment((vote, end): (Ballot, End)) -> Moment {
    Moment::new(1, Floor { vote: Some(leader_id(vote)), log: log_id(end) })
}

impl Node {
    fn synced(&self) -> (Ballot, End) {
        let Role::Leader { matched, .. } = self.role else { return (self.vote, self.end()) };
        let length = matched[usize::from(self.vote.1)];
        (self.vote, (self.log[usize::from(length) - 1].leader, length))
    }

    fn has_forgotten_an_observation(&self) -> bool {
        self.sighted.is_some_and(|it| moment(self.synced()).has_forgotten(moment(it)))
    }
}

impl World {
    /// Both ends of a call see each other's moments. A node that has lost nothing must never seem to.
    pub(super) fn note_observations(&mut self, step: Step) {
        let ends = match step {
            Step::Raft(RaftStep::Vote { by, candidate }) => vec![by, candidate],
            Step::Raft(RaftStep::Replicate { leader, to }) => vec![leader, to],
            _ => Vec::new(),
        };
        for (id, node) in self.nodes.iter_mut().enumerate() {
            if node.phase != Phase::Open {
                node.sighted = None;
            } else if node.has_forgotten_an_observation() {
                self.violated = true;
            } else if ends.contains(&id) || node.sighted.is_none() {
                node.sighted = Some(node.synced());
            }
        }
    }

    pub(super) fn restart_process(
        &mut self,
        id: usize,
        keep: Option<usize>,
        design: Design,
    ) -> Option<()> {
        self.budget.restarts -= 1;
        let position = |node: &Node| Floor {
            vote: Some(leader_id(node.vote)).filter(|_| design != Design::WatermarkWithoutVote),
            log: log_id(node.end()),
        };
        let is_active =
            self.nodes[id].phase == Phase::Open || design == Design::WatermarkWhileRecovering;
        self.restart(id, design);
        if design == Design::RestoredInSight && is_active {
            // A snapshot that has a watermark is from after the gate opened.
            let node = &mut self.nodes[id];
            node.sighted = node.sighted.or(Some(node.synced()));
        }
        let mut watermark = position(&self.nodes[id]);
        let runs = self.nodes[id].runs;
        if let Some(keep) = keep {
            self.lose_disk(id, keep, design)?;
        }
        let disk = position(&self.nodes[id]);
        let is_unnoticed =
            design == Design::RestoredInSight && !self.nodes[id].has_forgotten_an_observation();
        if design == Design::WatermarkRestoredWithDisk || is_unnoticed {
            watermark = disk;
        }
        if Freshness::of(disk, is_active.then_some(watermark)) == Freshness::Current
            && self.nodes[id].runs == runs
        {
            self.nodes[id].phase =
                if self.has_incarnations { Phase::Doubting } else { Phase::Open };
        }
        Some(())
    }
}

const RESTART: Budget = Budget { restarts: 1, ..LOST_DISK };

#[test]
fn each_weaker_watermark_loses_a_committed_entry() {
    for design in [
        Design::WatermarkWithoutVote,
        Design::WatermarkWhileRecovering,
        Design::WatermarkRestoredWithDisk,
    ] {
        assert!(explore(design, THREE, RESTART).is_some(), "{design:?}");
    }
}

#[test]
fn observations_catch_every_restore_that_matters_and_no_plain_restart() {
    for budget in [RESTART, Budget { campaigns: 2, restarts: 2, ..RESTART }] {
        assert_eq!(explore(Design::RestoredInSight, THREE, budget), None);
    }
}

#[test]
fn the_watermark_survives_restarts_and_a_lost_disk() {
    assert_eq!(explore(Design::Real, THREE, Budget { restarts: 3, ..RESTART }), None);
    assert_eq!(explore(Design::Real, THREE, Budget { campaigns: 2, crashes: 1, ..RESTART }), None);
}

#[test]
fn the_watermark_survives_a_restart_while_a_node_is_replaced() {
    let budget = Budget { restarts: 1, campaigns: 1, ..REPLACING };
    assert_eq!(explore(Design::Real, Shape::Replacing, budget), None);
}

/// The search took 32 million states to find this. If the survey ended, the leader could restart
/// without the entry that drops node 0, and add its vote for node 0 to the forgotten one.
#[test]
fn a_leaver_is_awaited_until_a_majority_has_synced_its_removal() {
    use Step::{Raft, Recovery};
    let change = Raft(RaftStep::ChangeMembership(2));
    let send = |to| Raft(RaftStep::Replicate { leader: 2, to });
    let probe = |answered| Recovery(RecoveryStep::Probe { by: 1, answered });
    let steps = [
        vec![change, send(2), send(1), change, send(2), send(0), Raft(RaftStep::Campaign(0))],
        // The leader writes the entry that drops node 0, and does not sync it.
        vec![send(1), change, Raft(RaftStep::Vote { by: 1, candidate: 0 })],
        vec![Recovery(RecoveryStep::LoseDisk { id: 1, keep: 3 })],
        vec![probe(false), probe(true), probe(true), probe(false), probe(true), send(3)],
    ];
    let cluster = Cluster { design: Design::Real, shape: Shape::Replacing, budget: RESTART };
    let world = cluster.replay(steps.concat());
    assert_eq!(cluster.next_state(&world, probe(true)), None, "the survey must not end");
}
