//! The faults, and the way back through the gate.

use super::raft::{Ballot, End, Node, Nodes, Role, World};
use super::{Design, Shape};
use crate::NodeId;
use crate::gate::Roster;
use crate::gate::survey::{Floor, Report, Round, conclude};
use crate::member::Boot;
use crate::raft::{LeaderId, LogId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    /// Probing the others in turn, twice over. Silent, unless it has a floor from an earlier survey.
    Surveying {
        answers: Vec<Option<Answer>>,
        floor: Option<End>,
    },
    /// Asking those who are present in turn, before the fence and after. Silent.
    SurveyingSome(Vec<Answer>),
    AwaitingBarrier {
        leader: usize,
        entry: End,
    },
    /// It has its floor, and is taking an incarnation. Silent.
    Announcing {
        floor: End,
    },
    /// Its disk reaches its watermark, and it is asking for later incarnations. Silent.
    Doubting,
    CatchingUp {
        floor: End,
    },
    Open,
}

impl Phase {
    pub(super) const BOOTED: Self = Self::Surveying { answers: Vec::new(), floor: None };

    pub(super) fn is_silent(&self) -> bool {
        matches!(
            self,
            Self::Surveying { floor: None, .. }
                | Self::SurveyingSome(_)
                | Self::AwaitingBarrier { .. }
                | Self::Announcing { .. }
                | Self::Doubting
        )
    }

    pub(super) fn log_floor(&self) -> End {
        match self {
            Self::Surveying { floor: Some(floor), .. } | Self::CatchingUp { floor } => *floor,
            _ => End::default(),
        }
    }
}

/// A [`Report`], made small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Answer {
    boots: u8,
    pub(super) vote: Ballot,
    end: End,
    stage: (u8, End),
    is_stage_unsynced: bool,
    leading: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum RecoveryStep {
    Crash(usize),
    /// The node returns with this much of its log, and with the vote that it had then.
    LoseDisk {
        id: usize,
        keep: usize,
    },
    PowerCut,
    /// The machine stays up. With `keep`, the disk is replaced as by `LoseDisk`.
    RestartProcess {
        id: usize,
        keep: Option<usize>,
    },
    /// The next question of a partial survey.
    AskPresent(usize),
    Probe {
        by: usize,
        answered: bool,
    },
    AskForBarrier {
        by: usize,
        leader: usize,
    },
    HearOfBarrier(usize),
    SurveyAgain(usize),
}

impl World {
    pub(super) fn recovery_steps(&self) -> impl Iterator<Item = RecoveryStep> {
        let mut steps = vec![RecoveryStep::PowerCut];
        for (id, node) in self.nodes.iter().enumerate() {
            steps.push(RecoveryStep::Crash(id));
            if self.budget.lost_disks > 0 {
                steps.extend((0..=node.log.len()).map(|keep| RecoveryStep::LoseDisk { id, keep }));
            }
            if self.budget.restarts > 0 {
                let keeps = (0..=node.log.len()).map(Some).chain([None]);
                steps.extend(keeps.map(|keep| RecoveryStep::RestartProcess { id, keep }));
            }
            if node.phase == Phase::BOOTED {
                steps.push(RecoveryStep::AskPresent(id));
                let leaders = 0..self.nodes.len();
                steps.extend(leaders.map(|leader| RecoveryStep::AskForBarrier { by: id, leader }));
            }
            match node.phase {
                Phase::Surveying { .. } => {
                    steps.extend(
                        [true, false].map(|answered| RecoveryStep::Probe { by: id, answered }),
                    );
                }
                Phase::SurveyingSome(_) => steps.push(RecoveryStep::AskPresent(id)),
                Phase::AwaitingBarrier { .. } => steps.push(RecoveryStep::HearOfBarrier(id)),
                Phase::CatchingUp { .. } => steps.push(RecoveryStep::SurveyAgain(id)),
                Phase::Announcing { .. } | Phase::Doubting | Phase::Open => {}
            }
        }
        steps.into_iter()
    }

    /// Returns nothing if the step cannot be taken.
    pub(super) fn take_recovery_step(&mut self, step: RecoveryStep, design: Design) -> Option<()> {
        match step {
            RecoveryStep::Crash(id) => {
                self.budget.crashes = self.budget.crashes.checked_sub(1)?;
                self.restart(id, design);
            }
            RecoveryStep::PowerCut => {
                self.budget.power_cuts = self.budget.power_cuts.checked_sub(1)?;
                (0..self.nodes.len()).for_each(|id| self.restart(id, design));
            }
            RecoveryStep::LoseDisk { id, keep } => {
                self.restart(id, design);
                self.lose_disk(id, keep, design)?;
            }
            RecoveryStep::RestartProcess { id, keep } => self.restart_process(id, keep, design)?,
            RecoveryStep::AskPresent(by) => self.ask_present(by, design)?,
            RecoveryStep::Probe { by, answered } => self.probe(by, answered, design)?,
            RecoveryStep::AskForBarrier { by, leader } => {
                let node = &mut self.nodes[leader];
                matches!(node.role, Role::Leader { .. }).then_some(())?;
                node.append(node.stage());
                self.nodes[by].phase = Phase::AwaitingBarrier { leader, entry: node.end() };
            }
            RecoveryStep::HearOfBarrier(id) => {
                let Phase::AwaitingBarrier { leader, entry } = self.nodes[id].phase else {
                    return None;
                };
                let Node { role: Role::Leader { committed, .. }, vote, .. } = self.nodes[leader]
                else {
                    return None;
                };
                (vote == entry.0 && committed >= entry.1).then_some(())?;
                self.nodes[id].adopt(Floor::at_barrier(log_id(entry)?), design);
            }
            RecoveryStep::SurveyAgain(id) => {
                self.budget.second_surveys = self.budget.second_surveys.checked_sub(1)?;
                let floor = Some(self.nodes[id].phase.log_floor());
                self.nodes[id].phase = Phase::Surveying { answers: Vec::new(), floor };
            }
        }
        Some(())
    }

    pub(super) fn open_gates(&mut self) {
        for node in &mut self.nodes {
            if !node.phase.is_silent() && node.end() >= node.phase.log_floor() {
                (node.phase, node.damaged) = (Phase::Open, false);
            }
        }
    }

    pub(super) fn has_recovered(&self) -> bool {
        let faults_left = self.budget.crashes
            + self.budget.lost_disks
            + self.budget.power_cuts
            + self.budget.restarts
            + self.budget.moves;
        let leads = |node: &Node| matches!(node.role, Role::Leader { committed: 1.., .. });
        faults_left == 0
            && self.nodes.iter().all(|node| node.phase == Phase::Open)
            && self.nodes.iter().any(leads)
    }

    pub(super) fn lose_disk(&mut self, id: usize, keep: usize, design: Design) -> Option<()> {
        self.budget.lost_disks = self.budget.lost_disks.checked_sub(1)?;
        self.replace_disk(id, keep, design)
    }

    /// Returns nothing if more disks are then old than the gate allows for.
    pub(super) fn replace_disk(&mut self, id: usize, keep: usize, design: Design) -> Option<()> {
        let node = &mut self.nodes[id];
        node.log.truncate(keep);
        node.runs = Default::default();
        (node.vote, node.damaged) = (node.end().0, true);
        let most = match self.shape {
            Shape::Partial { old_disks, .. } if design != Design::TooManyOldDisks => {
                old_disks.into()
            }
            _ => (self.nodes.len() - 1) / 2,
        };
        (self.nodes.iter().filter(|node| node.damaged).count() <= most).then_some(())
    }

    pub(super) fn restart(&mut self, id: usize, design: Design) {
        let node = &mut self.nodes[id];
        if let Role::Leader { matched, .. } = node.role {
            node.log.truncate(usize::from(matched[id]));
        }
        (node.role, node.boots) = (Role::Follower, node.boots + 1);
        node.phase = if design == Design::NoGate { Phase::Open } else { Phase::BOOTED };
    }

    fn probe(&mut self, by: usize, answered: bool, design: Design) -> Option<()> {
        let others: Vec<usize> = (0..self.nodes.len()).filter(|id| *id != by).collect();
        let Phase::Surveying { mut answers, floor } = self.nodes[by].phase.clone() else {
            return None;
        };
        let asked = others[answers.len() % others.len()];
        // A survey ends only if all who must answer do, so only one who need not may stay silent.
        (answered || matches!((self.shape, asked), (Shape::Replacing, 0) | (Shape::Adding, 3)))
            .then_some(())?;
        let rounds = if design == Design::OneRound { 1 } else { 2 };
        let last_round = answers.len() / others.len() + 1 == rounds;
        let answer = self.nodes[asked].answer();
        // Little of a follower's first answer is used. Blanking the rest can only lower the floor,
        // and it saves a great many states.
        let blank = Answer { boots: answer.boots, ..Answer::default() };
        answers.push(answered.then_some(if last_round || answer.leading { answer } else { blank }));
        if answers.len() < rounds * others.len() {
            self.nodes[by].phase = Phase::Surveying { answers, floor };
            return Some(());
        }

        let round = |answers: &[Option<Answer>]| -> Round {
            let answers = others.iter().copied().zip(answers.iter().copied());
            let all = answers.chain([(by, Some(self.nodes[by].answer()))]);
            all.filter_map(|(id, answer)| Some((NodeId(id as u64), answer?.report(self.shape))))
                .collect()
        };
        let (earlier, mut latest) =
            (round(&answers), round(&answers[answers.len() - others.len()..]));
        if design == Design::NoMarkOnNewcomer {
            for roster in latest.values_mut().filter_map(|report| report.roster.as_mut()) {
                roster.excused = roster.split().1.into_keys().collect();
            }
        }
        let config = crate::Config::new(crate::NodeId(0), Default::default(), 0);
        let floor = conclude(&earlier, &latest, &config).ok()?;
        self.nodes[by].adopt(floor, design);
        Some(())
    }
}

impl Node {
    pub(super) fn answer(&self) -> Answer {
        Answer {
            boots: self.boots,
            vote: self.vote,
            end: self.end(),
            stage: (self.stage(), self.stage_start()),
            is_stage_unsynced: matches!(self.role, Role::Leader { matched, .. }
                if matched[usize::from(self.vote.1)] < self.stage_start().1),
            leading: matches!(self.role, Role::Leader { .. }),
        }
    }

    pub(super) fn adopt(&mut self, floor: Floor, design: Design) {
        let ballot = |id: LeaderId| (id.term as u8, id.node_id.0 as u8);
        if self.phase.is_silent() && design != Design::NoVoteFloor {
            self.vote = self.vote.max(floor.vote.map(ballot).unwrap_or_default());
        }
        let floor = floor.log.map(|last| (ballot(last.leader_id), last.index as u8));
        self.phase = Phase::CatchingUp { floor: floor.unwrap_or_default() };
    }
}

impl Answer {
    /// What a partial survey uses of a follower's first answer.
    pub(super) fn abridged(self) -> Self {
        if self.leading { self } else { Self { end: End::default(), ..self } }
    }

    pub(super) fn report(self, shape: Shape) -> Report {
        let membership = shape.membership(self.stage.0);
        let ids = |nodes: Nodes| (0..8).filter(move |id| nodes & 1 << id != 0).map(NodeId);
        let members = |nodes| ids(nodes).map(|id| (id, String::new())).collect();
        Report {
            boot: Boot(self.boots.into()),
            vote: Some(leader_id(self.vote)),
            last: log_id(self.end),
            roster: log_id(self.stage.1).map(|entry| Roster {
                entry,
                former: members(shape.membership(self.stage.0.saturating_sub(1)).members),
                voters: membership.voters.map(|voters| ids(voters).collect()).into(),
                members: members(membership.members),
                excused: ids(membership.learning).collect(),
                is_widened: false,
            }),
            is_roster_synced: !self.is_stage_unsynced,
            leading: self.leading,
            has_lost_data: self.stage.1 == End::default(),
            incarnations: Default::default(),
            is_attester: false,
        }
    }
}

pub(super) fn leader_id((term, node): Ballot) -> LeaderId {
    LeaderId { term: term.into(), node_id: NodeId(node.into()) }
}

pub(super) fn log_id((ballot, length): End) -> Option<LogId> {
    (length > 0).then(|| LogId::new(leader_id(ballot), length.into()))
}
