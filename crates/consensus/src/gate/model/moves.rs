//! Keys that move to a spare machine and back, judged by the real rules of [`incarnation`].
//!
//! Only a world whose budget has a move keeps incarnations, since they multiply its states. To
//! announce one is a single step, and so is to ask the attesters.
//!
//! [`incarnation`]: crate::gate::incarnation

use super::raft::{Ballot, Entry, MOST_NODES, Nodes, RaftStep, World};
use super::recovery::{Phase, RecoveryStep};
use super::{Budget, Cluster, Design, LOST_DISK, Model, Shape, Step, THREE, explore};
use crate::NodeId;
use crate::gate::attestation::{dismiss_superseded, is_announced, is_vouched_for, most_others};
use crate::gate::incarnation::Incarnations;
use crate::gate::survey::{Report, Round};

/// What one machine knows of incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Runs {
    /// In its watermark.
    own: u8,
    /// On its disk.
    table: [u8; MOST_NODES],
}

/// The disk and the watermark on a machine that a key has left.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Machine(Ballot, Vec<Entry>, Runs);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MoveStep {
    Leave(usize),
    GoBack(usize),
    Announce { by: usize, to: Nodes },
    AskAttesters { by: usize, asked: Nodes },
}

impl World {
    pub(super) fn move_steps(&self) -> impl Iterator<Item = MoveStep> {
        let nodes = self.nodes.iter().enumerate().filter(|_| self.has_incarnations);
        nodes.flat_map(|(by, node)| {
            let sets = (0..1 << self.nodes.len()).filter(move |set| set & 1 << by != 0);
            let mut steps: Vec<_> = match node.phase {
                Phase::Announcing { .. } => sets.map(|to| MoveStep::Announce { by, to }).collect(),
                Phase::Doubting => sets.map(|asked| MoveStep::AskAttesters { by, asked }).collect(),
                Phase::Open if node.left.is_none() => vec![MoveStep::Leave(by)],
                _ => Vec::new(),
            };
            steps.extend(node.left.as_ref().map(|_| MoveStep::GoBack(by)));
            steps
        })
    }

    /// Returns nothing if the step cannot be taken.
    pub(super) fn take_move_step(&mut self, step: MoveStep, design: Design) -> Option<()> {
        match step {
            MoveStep::Leave(id) => {
                self.budget.moves = self.budget.moves.checked_sub(1)?;
                self.restart(id, design);
                let node = &mut self.nodes[id];
                node.left = Some(Box::new(Machine(node.vote, node.log.clone(), node.runs)));
                self.replace_disk(id, 0, design)
            }
            MoveStep::GoBack(id) => {
                self.restart(id, design);
                self.replace_disk(id, 0, design)?;
                let node = &mut self.nodes[id];
                Machine(node.vote, node.log, node.runs) = *node.left.take()?;
                node.phase =
                    if design == Design::NoIncarnations { Phase::Open } else { Phase::Doubting };
                Some(())
            }
            MoveStep::Announce { by, to } => self.announce(by, to, design),
            MoveStep::AskAttesters { by, asked } => {
                let is_vouched_for = is_vouched_for(&self.round_of(asked));
                self.merge(by, asked);
                let node = &mut self.nodes[by];
                node.phase = match node.runs.table[by] > node.runs.own {
                    true => Phase::BOOTED,
                    false => is_vouched_for.then_some(Phase::Open)?,
                };
                Some(())
            }
        }
    }

    /// A node that has just learnt its floor must take an incarnation before it starts.
    pub(super) fn hold_back(&mut self, before: &World) {
        for (node, before) in self.nodes.iter_mut().zip(&before.nodes) {
            if let Phase::CatchingUp { floor } = node.phase
                && self.has_incarnations
                && before.phase.is_silent()
                && !matches!(before.phase, Phase::Announcing { .. })
            {
                node.phase = Phase::Announcing { floor };
            }
        }
    }

    fn announce(&mut self, by: usize, to: Nodes, design: Design) -> Option<()> {
        let Phase::Announcing { floor } = self.nodes[by].phase else { return None };
        let own = (NodeId(by as u64), false);
        // Where these are too few attesters for a barrier, it has surveyed everybody.
        let are_enough = most_others(&self.round_of(to), own, |it| it.is_attester);
        let kept = self.nodes[by].runs.table;
        self.merge(by, if are_enough { to } else { (1 << self.nodes.len()) - 1 });
        let next = self.nodes[by].runs.table[by] + 1;
        if design == Design::AttesterWithoutMerge {
            self.nodes[by].runs.table = kept;
        }
        for id in ids(to) {
            self.nodes[id].runs.table[by] = next;
        }
        is_announced(&self.round_of(to), own, next.into(), None).then_some(())?;
        (self.nodes[by].runs.own, self.nodes[by].phase) = (next, Phase::CatchingUp { floor });
        Some(())
    }

    fn merge(&mut self, into: usize, from: Nodes) {
        let tables: Vec<_> = ids(from).map(|id| self.nodes[id].runs.table).collect();
        self.nodes[into].runs.table =
            std::array::from_fn(|id| tables.iter().map(|table| table[id]).max().unwrap_or(0));
    }

    fn round_of(&self, asked: Nodes) -> Round {
        let report = |id: usize| {
            let (node, mut incarnations) = (&self.nodes[id], Incarnations::default());
            for (member, incarnation) in (0..).map(NodeId).zip(node.runs.table) {
                incarnations.merge(&Incarnations::only(member, incarnation.into(), "".into()));
            }
            let is_attester = !node.phase.is_silent() || node.phase == Phase::Doubting;
            Report { incarnations, is_attester, ..node.answer().report(self.shape) }
        };
        let mut round: Round = ids(asked).map(|id| (NodeId(id as u64), report(id))).collect();
        let mut latest = Incarnations::default();
        round.values().for_each(|report| _ = latest.merge(&report.incarnations));
        dismiss_superseded(&mut round, &latest);
        round
    }
}

fn ids(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..MOST_NODES).filter(move |id| nodes & 1 << id != 0)
}

const MOVE: Budget = Budget { moves: 1, lost_disks: 0, ..LOST_DISK };
const TWO_MOVES: Budget = Budget { moves: 2, ..MOVE };

fn send(leader: usize, to: &[usize]) -> Vec<Step> {
    to.iter().map(|&to| Step::Raft(RaftStep::Replicate { leader, to })).collect()
}

/// The node passes the gate by a barrier that these `others` commit, and tells only them.
fn rejoin(by: usize, others: &[usize]) -> Vec<Step> {
    let to = others.iter().chain([&by]).map(|id| 1 << id).sum();
    let barrier = vec![Step::Recovery(RecoveryStep::AskForBarrier { by, leader: 2 })];
    let start = vec![
        Step::Recovery(RecoveryStep::HearOfBarrier(by)),
        Step::Move(MoveStep::Announce { by, to }),
    ];
    [barrier, send(2, others), start, send(2, &[by])].concat()
}

fn leave(id: usize, others: &[usize]) -> Vec<Step> {
    [vec![Step::Move(MoveStep::Leave(id))], rejoin(id, others)].concat()
}

fn write(holders: &[usize]) -> Vec<Step> {
    [vec![Step::Raft(RaftStep::Write(2))], send(2, holders)].concat()
}

fn elect(candidate: usize, voters: &[usize]) -> Vec<Step> {
    let votes = voters.iter().map(|&by| RaftStep::Vote { by, candidate });
    let votes = [RaftStep::Campaign(candidate)].into_iter().chain(votes).map(Step::Raft).collect();
    [votes, send(candidate, &[candidate]), send(candidate, voters)].concat()
}

#[test]
fn without_incarnations_a_key_that_goes_back_loses_a_committed_entry() {
    assert!(explore(Design::NoIncarnations, THREE, MOVE).is_some());
}

#[test]
fn a_wiped_attester_that_merges_nothing_lets_a_key_go_back() {
    let ask = Step::Move(MoveStep::AskAttesters { by: 0, asked: 0b011 });
    let wipe = vec![Step::Recovery(RecoveryStep::LoseDisk { id: 1, keep: 0 })];
    let go_back = vec![Step::Move(MoveStep::GoBack(0)), ask];
    let steps = [leave(0, &[1, 2]), wipe, rejoin(1, &[0, 2]), write(&[0, 2]), go_back].concat();
    let budget = Budget { lost_disks: 1, ..MOVE };
    let cluster = Cluster { design: Design::AttesterWithoutMerge, shape: THREE, budget };
    assert!(cluster.replay([steps.clone(), elect(1, &[0])].concat()).violated);

    let cluster = Cluster { design: Design::Real, ..cluster };
    let world = cluster.replay([steps, vec![Step::Raft(RaftStep::Campaign(1))]].concat());
    let vote = Step::Raft(RaftStep::Vote { by: 0, candidate: 1 });
    assert_eq!(cluster.next_state(&world, vote), None);
}

#[test]
fn incarnations_survive_a_key_that_goes_back() {
    assert_eq!(explore(Design::Real, THREE, MOVE), None);
    assert_eq!(explore(Design::Real, THREE, Budget { lost_disks: 1, restarts: 1, ..MOVE }), None);
    assert_eq!(explore(Design::Real, Shape::Fixed(5), MOVE), None);
}

/// Node 1's first machine heard of node 0's later run, so node 0's first machine cannot vouch for it.
#[test]
fn a_key_that_is_known_to_have_gone_back_is_no_attester() {
    let go_back = [MoveStep::GoBack(0), MoveStep::GoBack(1)].map(Step::Move);
    let steps = [leave(0, &[1, 2, 3]), leave(1, &[0, 2, 3]), go_back.into()];
    let cluster = Cluster { design: Design::Real, shape: Shape::Fixed(5), budget: TWO_MOVES };
    let ask = Step::Move(MoveStep::AskAttesters { by: 1, asked: 0b10011 });
    assert_eq!(cluster.next_state(&cluster.replay(steps.concat()), ask), None);
}

/// If they told only each other and nodes 2 and 3, then both could go back, and to nodes 0, 1 and 4
/// it would be just as if two members had died and two processes had restarted.
#[test]
fn two_keys_that_leave_together_cannot_go_back_beside_a_node_that_missed_both() {
    let survey = |by| vec![Step::Recovery(RecoveryStep::Probe { by, answered: true }); 8];
    let announce = |by, to| Step::Move(MoveStep::Announce { by, to });
    let leave = [MoveStep::Leave(0), MoveStep::Leave(1)].map(Step::Move).into();
    let left = [leave, survey(0), survey(1)].concat();
    let cluster = Cluster { design: Design::Real, shape: Shape::Fixed(5), budget: TWO_MOVES };
    assert_eq!(cluster.next_state(&cluster.replay(left.clone()), announce(0, 0b01111)), None);

    let go_back = [MoveStep::GoBack(0), MoveStep::GoBack(1)].map(Step::Move).into();
    let announced = vec![announce(0, 0b11101), announce(1, 0b01111)];
    let world = cluster.replay([left, announced, write(&[0, 1, 2]), go_back].concat());
    let ask = Step::Move(MoveStep::AskAttesters { by: 1, asked: 0b10011 });
    assert_eq!(cluster.next_state(&world, ask), None);
}
