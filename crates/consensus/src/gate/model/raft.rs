//! Raft as openraft plays it, with everything left out that cannot affect safety.
//!
//! Votes are ordered by term and then by node, so one term may have several leaders. A leader sends
//! entries before it has synced them. A membership takes effect as soon as it is in the log.

use super::moves::{Machine, Runs};
use super::recovery::{Phase, leader_id, log_id};
use super::{Budget, Design, Shape};
use crate::gate::partial::may_vote;

/// A term and a node.
pub(super) type Ballot = (u8, u8);
/// A ballot and a length, ordered as Raft orders the ends of logs. An empty log has length 0.
pub(super) type End = (Ballot, u8);
/// A set of nodes, one bit each.
pub(super) type Nodes = u8;

pub(super) const MOST_NODES: usize = 5;

/// The stages of replacing node 0 by node 3: both sets of voters, then all members.
const REPLACEMENT: [Membership; 4] = [
    Membership { voters: [0b0111, 0b0111], members: 0b1111, learning: 0 },
    Membership { voters: [0b0111, 0b1110], members: 0b1111, learning: 0 },
    Membership { voters: [0b1110, 0b1110], members: 0b1111, learning: 0 },
    Membership { voters: [0b1110, 0b1110], members: 0b1110, learning: 0 },
];

/// The stages of adding node 3. At the second it is next to vote.
const ADDITION: [Membership; 4] = [
    Membership { voters: [0b0111, 0b0111], members: 0b1111, learning: 0b1000 },
    Membership { voters: [0b0111, 0b0111], members: 0b1111, learning: 0 },
    Membership { voters: [0b0111, 0b1111], members: 0b1111, learning: 0 },
    Membership { voters: [0b1111, 0b1111], members: 0b1111, learning: 0 },
];

#[derive(Clone, Copy)]
pub(super) struct Membership {
    pub(super) voters: [Nodes; 2],
    pub(super) members: Nodes,
    pub(super) learning: Nodes,
}

impl Membership {
    fn is_majority(self, nodes: Nodes) -> bool {
        self.voters.iter().all(|voters| 2 * (voters & nodes).count_ones() > voters.count_ones())
    }

    fn is_voter(self, id: usize) -> bool {
        (self.voters[0] | self.voters[1]) & 1 << id != 0
    }
}

impl Shape {
    pub(super) fn membership(self, stage: u8) -> Membership {
        match self {
            Self::Fixed(size) | Self::Partial { size, .. } => {
                Membership { voters: [(1 << size) - 1; 2], members: (1 << size) - 1, learning: 0 }
            }
            Self::Replacing | Self::Adding => self.stages()[usize::from(stage)],
        }
    }

    fn stages(self) -> &'static [Membership] {
        match self {
            Self::Fixed(_) | Self::Partial { .. } => &[],
            Self::Replacing => &REPLACEMENT,
            Self::Adding => &ADDITION,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub(super) leader: Ballot,
    /// The membership in force from this entry on.
    pub(super) stage: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Follower,
    Candidate {
        votes: Nodes,
        /// Each node's vote as the campaign began. Only partial surveys need it.
        seen: Option<[Ballot; MOST_NODES]>,
    },
    /// What it believes each node has synced, itself included.
    Leader {
        matched: [u8; MOST_NODES],
        committed: u8,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Node {
    pub(super) vote: Ballot,
    pub(super) log: Vec<Entry>,
    pub(super) role: Role,
    pub(super) phase: Phase,
    pub(super) boots: u8,
    /// It has lost data, and not passed the gate since.
    pub(super) damaged: bool,
    pub(super) runs: Runs,
    /// Its vote and synced log at the latest moment that a peer has seen of this incarnation.
    pub(super) sighted: Option<(Ballot, End)>,
    /// The machine that its key has left, and may go back to.
    pub(super) left: Option<Box<Machine>>,
}

impl Node {
    pub(super) fn end(&self) -> End {
        (self.log.last().map_or((0, 0), |entry| entry.leader), self.log.len() as u8)
    }

    pub(super) fn stage(&self) -> u8 {
        self.log.last().map_or(0, |entry| entry.stage)
    }

    /// The end of its log when the present membership had just been written.
    pub(super) fn stage_start(&self) -> End {
        let first = self.log.iter().zip(1..).find(|(entry, _)| entry.stage == self.stage());
        first.map_or(((0, 0), 0), |(entry, length)| (entry.leader, length))
    }

    pub(super) fn append(&mut self, stage: u8) {
        self.log.push(Entry { leader: self.vote, stage });
    }

    fn follow(&mut self, ballot: Ballot) -> Option<()> {
        (ballot >= self.vote && !self.phase.is_silent()).then_some(())?;
        (self.vote, self.role) = (ballot, Role::Follower);
        Some(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    pub(super) shape: Shape,
    pub(super) nodes: Vec<Node>,
    pub(super) budget: Budget,
    pub(super) has_incarnations: bool,
    /// These are the checker's, and no node sees them.
    pub(super) committed: Vec<Entry>,
    elected: Vec<Ballot>,
    pub(super) violated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum RaftStep {
    Campaign(usize),
    Vote {
        by: usize,
        candidate: usize,
    },
    Write(usize),
    ChangeMembership(usize),
    /// To the leader itself, this is its own sync.
    Replicate {
        leader: usize,
        to: usize,
    },
}

impl World {
    pub(super) fn settled(shape: Shape, leader: usize, budget: Budget) -> Self {
        let vote = (1, leader as u8);
        let log = vec![Entry { leader: vote, stage: 0 }];
        let node = Node {
            vote,
            log: log.clone(),
            role: Role::Follower,
            phase: Phase::Open,
            boots: 0,
            damaged: false,
            runs: Runs::default(),
            sighted: None,
            left: None,
        };
        let mut nodes = vec![node; shape.membership(0).members.count_ones() as usize];
        nodes[leader].role = Role::Leader { matched: [1; MOST_NODES], committed: 1 };
        Self {
            shape,
            nodes,
            budget,
            has_incarnations: budget.moves > 0,
            committed: log,
            elected: vec![vote],
            violated: false,
        }
    }

    pub(super) fn raft_steps(&self) -> impl Iterator<Item = RaftStep> {
        let ids = 0..self.nodes.len();
        ids.clone().flat_map(move |id| -> Vec<_> {
            let others = ids.clone().filter(|other| *other != id);
            match self.nodes[id].role {
                Role::Follower => vec![RaftStep::Campaign(id)],
                Role::Candidate { .. } => {
                    let votes = others.map(|by| RaftStep::Vote { by, candidate: id });
                    votes.chain([RaftStep::Campaign(id)]).collect()
                }
                Role::Leader { .. } => {
                    let sends = ids.clone().map(|to| RaftStep::Replicate { leader: id, to });
                    sends.chain([RaftStep::Write(id), RaftStep::ChangeMembership(id)]).collect()
                }
            }
        })
    }

    /// Returns nothing if the step cannot be taken.
    pub(super) fn take_raft_step(&mut self, step: RaftStep, design: Design) -> Option<()> {
        match step {
            RaftStep::Campaign(id) => self.campaign(id),
            RaftStep::Vote { by, candidate } => self.vote(by, candidate, design),
            RaftStep::Write(id) => {
                self.budget.writes = self.budget.writes.checked_sub(1)?;
                let stage = self.nodes[id].stage();
                self.nodes[id].append(stage);
                Some(())
            }
            RaftStep::ChangeMembership(id) => self.change_membership(id),
            RaftStep::Replicate { leader, to } => self.replicate(leader, to),
        }
    }

    fn campaign(&mut self, id: usize) -> Option<()> {
        self.budget.campaigns = self.budget.campaigns.checked_sub(1)?;
        let vote_of = |id| self.nodes.get(id).map_or((0, 0), |node: &Node| node.vote);
        let seen =
            matches!(self.shape, Shape::Partial { .. }).then(|| std::array::from_fn(vote_of));
        let node = &mut self.nodes[id];
        // A node that is being removed may campaign until it knows that this is committed.
        let stages = [node.stage(), node.stage().saturating_sub(1)];
        let eligible = stages.iter().any(|stage| self.shape.membership(*stage).is_voter(id));
        (eligible && node.phase == Phase::Open && !node.log.is_empty()).then_some(())?;
        (node.vote, node.role) =
            ((node.vote.0 + 1, id as u8), Role::Candidate { votes: 1 << id, seen });
        Some(())
    }

    fn vote(&mut self, by: usize, candidate: usize, design: Design) -> Option<()> {
        let (ballot, end) = (self.nodes[candidate].vote, self.nodes[candidate].end());
        let Role::Candidate { seen, .. } = self.nodes[candidate].role else { return None };
        let voter = &mut self.nodes[by];
        if let Some(seen) = seen.filter(|_| design != Design::NoCheckOfSeenVote) {
            let (vote, seen) = (leader_id(voter.vote), leader_id(seen[by]));
            may_vote(Some(vote), log_id(voter.end()), Some(seen)).then_some(())?;
        }
        (end >= voter.end() && end >= voter.phase.log_floor()).then_some(())?;
        voter.follow(ballot)?;

        let node = &mut self.nodes[candidate];
        let Role::Candidate { votes, .. } = &mut node.role else { return None };
        *votes |= 1 << by;
        let votes = *votes;
        if self.shape.membership(node.stage()).is_majority(votes) {
            let mut matched = [0; MOST_NODES];
            matched[candidate] = node.log.len() as u8;
            node.role = Role::Leader { matched, committed: 0 };
            node.append(node.stage());
            // To lead twice under one ballot is to give two entries one name.
            self.violated |= self.elected.contains(&ballot);
            self.elected.push(ballot);
        }
        Some(())
    }

    fn change_membership(&mut self, id: usize) -> Option<()> {
        let node = &mut self.nodes[id];
        let Role::Leader { committed, .. } = node.role else { return None };
        let next = node.stage() + 1;
        let membership = self.shape.stages().get(usize::from(next))?;
        (committed >= node.stage_start().1 && membership.members & 1 << id != 0).then_some(())?;
        node.append(next);
        Some(())
    }

    fn replicate(&mut self, leader: usize, to: usize) -> Option<()> {
        let Node { vote: ballot, log, .. } = self.nodes[leader].clone();
        let membership = self.shape.membership(self.nodes[leader].stage());
        if to != leader {
            (membership.members & 1 << to != 0).then_some(())?;
            self.nodes[to].follow(ballot)?;
            if !self.nodes[to].log.starts_with(&log) {
                self.nodes[to].log.clone_from(&log);
            }
        }

        let Role::Leader { matched, committed } = &mut self.nodes[leader].role else { return None };
        matched[to] = log.len() as u8;
        let holders =
            |length| (0..MOST_NODES).filter(|id| matched[*id] >= length).map(|id| 1 << id).sum();
        let own = log
            .iter()
            .zip(1..)
            .filter(|(entry, _)| entry.leader == ballot)
            .map(|(_, length)| length);
        if let Some(length) = own.filter(|length| membership.is_majority(holders(*length))).max() {
            *committed = length.max(*committed);
            let prefix = &log[..usize::from(length)];
            if prefix.starts_with(&self.committed) {
                self.committed = prefix.to_vec();
            }
            self.violated |= !self.committed.starts_with(prefix);
        }
        Some(())
    }
}
