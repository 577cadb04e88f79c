//! The model's state, and its steps.

use coppice_proof::{Address, Digest};

use super::{Design, Network};
use crate::clock::Frontiers;
use crate::lease::arrivals::Arrivals;
use crate::lease::slash_rule::SlashRule;
use crate::{JournalLoss, LeaseTime, Quorum, RequestKind, Span};

/// A node that is down at one tick counts as failed.
const TICK: Span = Frontiers::FAILURE_TIMEOUT;
/// The lease is claimed at zero. Two moments come before its deadline, and two after.
const DEADLINE: LeaseTime = LeaseTime(TICK.0 * 3 / 2);
const END: LeaseTime = LeaseTime(TICK.0 * 3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Tick,
    Receive(u8),
    LogArrival(u8),
    LogReading(u8),
    Stop(u8, Stop),
    Start(u8),
    GoJoint,
    EndChange,
    ChangeKey,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stop {
    Process,
    Reboot,
    /// It looks like any reboot, but the disk is from just before the memo's sync.
    RebootOnOlderDisk,
    Wipe,
}

impl Step {
    pub(super) fn all(network: &Network) -> impl Iterator<Item = Step> {
        let of_node = |&id: &u8| {
            let stops = [Stop::Process, Stop::Reboot, Stop::RebootOnOlderDisk, Stop::Wipe];
            let others = [Step::Receive, Step::LogArrival, Step::LogReading, Step::Start];
            others.map(|step| step(id)).into_iter().chain(stops.map(|how| Step::Stop(id, how)))
        };
        let of_network = [Step::Tick, Step::GoJoint, Step::EndChange, Step::ChangeKey];
        network.holders.iter().flat_map(of_node).chain(of_network)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    is_down: bool,
    /// Whether it has been down since before the last tick.
    is_silent: bool,
    /// The time on its memo.
    memo: Option<LeaseTime>,
    /// What its next reading has to report.
    loss: Option<JournalLoss>,
    /// Whether it has ever received the request. A memo that a mere reboot loses was never synced, as
    /// far as anybody can tell, so that request counts only while it is held.
    has_received: bool,
    /// Whether it has lost its memo, and has yet to recover.
    is_amnesiac: bool,
    has_endorsed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Change {
    NotBegun,
    Joint,
    Over,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct World {
    now: LeaseTime,
    nodes: [Node; 6],
    frontiers: Frontiers,
    arrivals: Arrivals,
    change: Change,
    quorum: Quorum,
    stops: u8,
    key_changes: u8,
    last_revoked_at: Option<LeaseTime>,
    /// Whether a quorum of honest members has had the request at one moment, in memos or arrivals.
    was_held_by_quorum: bool,
    /// Whether such a quorum has received it, perhaps each after another had lost it.
    was_received_by_quorum: bool,
}

fn address(id: u8) -> Address {
    Address([id; 20])
}

fn quorum<'a>(sets: impl IntoIterator<Item = &'a [u8]>) -> Quorum {
    Quorum::of(sets.into_iter().map(|set| set.iter().copied().map(address).collect()))
}

impl World {
    pub(super) fn new(network: &Network) -> World {
        let mut world = World {
            now: LeaseTime(0),
            nodes: Default::default(),
            frontiers: Frontiers::default(),
            arrivals: Arrivals::default(),
            change: Change::NotBegun,
            quorum: quorum([network.members]),
            stops: 0,
            key_changes: 0,
            last_revoked_at: None,
            was_held_by_quorum: false,
            was_received_by_quorum: false,
        };
        world.hear_everybody(network);
        world
    }

    pub(super) fn after(&self, step: Step, network: &Network) -> Option<World> {
        let mut next = self.allows(step, network).then(|| self.clone())?;
        next.take(step, network);
        next.take_stock(network);
        let has_failed = |it| next.has_failed(it) || network.liar.map(address) == Some(it);
        let is_within_the_model = next.nodes.iter().all(|node| !node.is_amnesiac)
            || next.quorum.is_met(|member| !has_failed(member));
        is_within_the_model.then_some(next)
    }

    /// Whether the promise covers the request. It cannot cover one whose holders each fail before the
    /// next gets it and before they tell the log, since nobody could tell that from a stall.
    pub(super) fn is_protected(&self) -> bool {
        self.was_held_by_quorum || self.was_received_by_quorum && self.has_arrival()
    }

    pub(super) fn has_arrival(&self) -> bool {
        self.arrivals.standing().next().is_some()
    }

    /// Whether nobody got the request, a majority is up and has passed every gap, and the rest count as failed.
    pub(super) fn is_plain_stall(&self, network: &Network) -> bool {
        let is_through = |id| {
            self.frontiers.of(address(id)) == END
                && self.frontiers.gaps(address(id)).all(|gap| gap.until < END)
        };
        self.nodes.iter().all(|node| !node.has_received && node.is_down == node.is_silent)
            && self.running(network).all(is_through)
            && self.quorum.is_met(|member| !self.node(member).is_down)
    }

    pub(super) fn is_slashed(&self, network: &Network) -> bool {
        let (quorum, frontiers) = (&self.quorum, &self.frontiers);
        let rule = SlashRule { claimed_at: LeaseTime(0), quorum, frontiers, abstainers: &[] };
        let counts = self.is_revoked() || network.design == Design::RevocationIsFinal;
        let end = self.last_revoked_at.filter(|_| counts).map_or(DEADLINE, |at| at.min(DEADLINE));
        rule.are_arrivals_complete(DEADLINE)
            && self.arrivals.standing().all(|request| rule.is_denied(request, end))
    }

    fn node(&self, member: Address) -> &Node {
        &self.nodes[usize::from(member.0[0])]
    }

    fn is_revoked(&self) -> bool {
        self.key_changes % 2 == 1
    }

    fn has_logged(&self, member: Address) -> bool {
        !self.arrivals.has_place_for(member, Digest::ZERO)
    }

    fn has_failed(&self, member: Address) -> bool {
        let node = self.node(member);
        node.is_down || node.loss.is_some() || self.frontiers.has_uncovered_gap(member)
    }

    fn is_enrolled(&self, id: u8, network: &Network) -> bool {
        network.next_members.is_some_and(|next| next.contains(&id))
            || self.change != Change::Over && network.members.contains(&id)
    }

    fn running(&self, network: &Network) -> impl Iterator<Item = u8> {
        let is_running =
            |&id: &u8| self.is_enrolled(id, network) && !self.node(address(id)).is_down;
        (0..self.nodes.len() as u8).filter(is_running)
    }

    fn allows(&self, step: Step, network: &Network) -> bool {
        let is_running = |id| self.running(network).any(|it| it == id);
        let has_memo = |id| self.node(address(id)).memo.is_some();
        match step {
            Step::Tick => self.now < END,
            Step::Receive(id) => {
                is_running(id) && !has_memo(id) && self.now < DEADLINE && !self.is_revoked()
            }
            Step::LogArrival(id) => is_running(id) && has_memo(id) && !self.has_logged(address(id)),
            Step::LogReading(id) => is_running(id),
            Step::Stop(id, _) => {
                // Any other stop comes too late to cause an unjust slash.
                let matters = self.now < DEADLINE || self.now < END && self.was_received_by_quorum;
                is_running(id) && self.stops < network.stops && matters
            }
            Step::Start(id) => self.is_enrolled(id, network) && !is_running(id),
            Step::GoJoint => self.change == Change::NotBegun && network.next_members.is_some(),
            Step::EndChange => {
                self.change == Change::Joint
                    && quorum([network.members]).is_met(|it| self.node(it).has_endorsed)
            }
            Step::ChangeKey => self.key_changes < network.key_changes,
        }
    }

    fn take(&mut self, step: Step, network: &Network) {
        match step {
            Step::Tick => {
                self.now = self.now + TICK;
                self.nodes.iter_mut().for_each(|node| node.is_silent = node.is_down);
                self.hear_everybody(network);
            }
            Step::Receive(id) => {
                let node = &mut self.nodes[usize::from(id)];
                (node.memo, node.has_received) = (Some(self.now), true);
            }
            Step::LogArrival(id) => {
                let request = (Digest::ZERO, address(u8::MAX), RequestKind::Delivery);
                self.arrivals.note(address(id), request, self.node(address(id)).memo);
            }
            Step::LogReading(id) => self.log_reading(id, network.design),
            Step::Stop(id, how) => self.stop(id, how, network.design),
            Step::Start(id) => {
                let node = &mut self.nodes[usize::from(id)];
                (node.is_down, node.is_silent) = (false, false);
                self.frontiers.note_restart(address(id), self.now);
                self.repeat_frontier(id);
            }
            Step::GoJoint => {
                if network.design != Design::NoFormerQuorums {
                    self.frontiers.retire(self.quorum.clone(), self.now);
                }
                self.change = Change::Joint;
                self.quorum = quorum(network.next_members.into_iter().chain([network.members]));
            }
            Step::EndChange => {
                (self.change, self.quorum) = (Change::Over, quorum(network.next_members));
            }
            Step::ChangeKey => {
                self.key_changes += 1;
                self.last_revoked_at =
                    self.is_revoked().then_some(self.now).or(self.last_revoked_at);
            }
        }
    }

    /// A holder's reading may have been signed a while ago, or before its journal was read.
    fn hear_everybody(&mut self, network: &Network) {
        for id in Vec::from_iter(self.running(network)) {
            match network.holders.contains(&id) {
                true => self.repeat_frontier(id),
                false => self.log_reading(id, network.design),
            }
        }
    }

    fn repeat_frontier(&mut self, id: u8) {
        self.frontiers.note_reading(address(id), self.frontiers.of(address(id)), None, self.now);
    }

    fn log_reading(&mut self, id: u8, design: Design) {
        let waits =
            !self.has_logged(address(id)) && design != Design::FrontierPassesUnloggedArrivals;
        let node = &mut self.nodes[usize::from(id)];
        let frontier = node.memo.filter(|_| waits).unwrap_or(self.now);
        self.frontiers.note_reading(address(id), frontier, node.loss.take(), self.now);
    }

    fn stop(&mut self, id: u8, how: Stop, design: Design) {
        let has_logged = self.has_logged(address(id));
        let node = &mut self.nodes[usize::from(id)];
        let loss = match (how, design) {
            (Stop::Wipe, Design::NoCertainLoss) => Some(JournalLoss::Possible),
            (Stop::Wipe, _) => Some(JournalLoss::Certain),
            (Stop::Process, _) | (_, Design::NoGapAfterReboot) => None,
            _ => Some(JournalLoss::Possible),
        };
        (node.is_down, node.loss) = (true, node.loss.max(loss));
        if matches!(how, Stop::RebootOnOlderDisk | Stop::Wipe) && node.memo.take().is_some() {
            node.is_amnesiac = true;
            node.has_received &= how == Stop::Wipe || has_logged;
        } else if design == Design::NoJournal {
            node.memo = None;
        }
        self.stops += 1;
    }

    /// What follows from any step without delay.
    fn take_stock(&mut self, network: &Network) {
        let timeout = if network.design == Design::GapsTimeOut { TICK } else { Span(u64::MAX) };
        self.frontiers.cover_gaps(&self.quorum, self.now, timeout);
        for id in Vec::from_iter(self.running(network)) {
            let (endorses, has_failed) = (self.endorses(id, network), self.has_failed(address(id)));
            let node = &mut self.nodes[usize::from(id)];
            node.has_endorsed |= endorses;
            node.is_amnesiac &= has_failed;
        }
        let holds = |it| self.node(it).memo.is_some() || self.has_logged(it);
        self.was_held_by_quorum |= self.quorum.is_met(holds);
        self.was_received_by_quorum |= self.quorum.is_met(|it| self.node(it).has_received);
    }

    fn endorses(&self, id: u8, network: &Network) -> bool {
        let joint_since = || self.frontiers.former_quorums(LeaseTime(0)).next().map(|it| it.1);
        self.change == Change::Joint
            && match network.design {
                Design::NoHandOver => true,
                Design::HandOverWithUncoveredGap => {
                    Some(self.frontiers.of(address(id))) > joint_since()
                }
                _ => network.liar == Some(id) || self.frontiers.has_handed_over(address(id)),
            }
    }
}
