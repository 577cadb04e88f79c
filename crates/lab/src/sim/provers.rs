//! A prover's life apart from its leases: it stakes, comes and goes, tops up and retires.

use std::time::Duration;

use coppice_market::{Amount, Announcement, Assignment, Command, Instruction, Rules};
use coppice_proof::{Address, Capabilities, MachineName};

use super::coordinators::signed;
use super::hosts::{Client, Line};
use super::leases::Held;
use super::renaming::Aliases;
use super::requests::Request;
use super::{Happening, World, address};
use crate::adversary::Character;
use crate::cast::{Prover, Seed, Visit};
use crate::history::Fact;
use crate::scenario::Scenario;

/// How often a prover that has left asks again for the rest of its stake.
const RETIREMENT_PAUSE: Duration = Duration::from_secs(10);

/// One machine. Its account's first machine keeps `stake` and `is_short` for all of them.
pub(super) struct SimulatedProver {
    pub(super) account: Address,
    pub(super) machine: Option<MachineName>,
    /// The stake that it starts with, and tops up to.
    pub(super) stake: Amount,
    pub(super) character: Character,
    pub(super) held: Vec<Held>,
    /// Whether its stake may be below what it started with.
    pub(super) is_short: bool,
    visits: Box<dyn Iterator<Item = Visit>>,
    has_joined: bool,
    pub(super) announcements: u64,
    /// Until when its true slots have work, if an attacker's daemon announces more.
    pub(super) booked_until: Duration,
    /// Set once an attacker's daemon has used another machine name.
    pub(super) aliases: Option<Box<Aliases>>,
}

impl SimulatedProver {
    pub(super) fn new(prover: &Prover, scenario: &Scenario, rules: &Rules) -> Self {
        Self {
            account: address(Seed(scenario.seed), "prover", prover.owner.into()),
            machine: prover.machine(),
            stake: Amount(prover.stake(rules.minimum_stake.0)),
            character: Character::new(prover, &scenario.work),
            held: Vec::new(),
            is_short: true,
            visits: Box::new(prover.visits()),
            has_joined: !prover.is_first(),
            announcements: 0,
            booked_until: Duration::ZERO,
            aliases: None,
        }
    }
}

impl World<'_> {
    /// The first machine of the same account.
    pub(super) fn owner(&mut self, prover: usize) -> &mut SimulatedProver {
        &mut self.provers[self.cast.provers[prover].owner as usize]
    }

    /// The offers and leases that the market has for this machine.
    pub(super) fn assignments(&self, prover: usize) -> Vec<Assignment> {
        let SimulatedProver { account, machine, .. } = self.provers[prover];
        self.market.machine(account, machine).map(|view| view.assignments).unwrap_or_default()
    }

    pub(super) fn plan_visit(&mut self, prover: usize) {
        if let Some(Visit { from, until }) = self.provers[prover].visits.next() {
            self.agenda.add(from, Happening::Arrives(prover));
            until.into_iter().for_each(|until| self.agenda.add(until, Happening::Vanishes(prover)));
        } else if let Some(leave) = self.cast.provers[prover].group.leave
            && self.cast.provers[prover].is_first()
        {
            self.agenda.add(leave, Happening::Retires(prover));
        }
    }

    pub(super) fn arrive(&mut self, prover: usize) {
        if !std::mem::replace(&mut self.provers[prover].has_joined, true) {
            let group = self.cast.provers[prover].group.name.clone();
            self.observe(Fact::Joined { prover: self.provers[prover].account, group });
        }
        self.dial(Client::Prover(prover), Duration::ZERO);
    }

    /// The daemon dies without a word, and its work with it.
    pub(super) fn vanish(&mut self, prover: usize) {
        if let Some(line) = self.connections.line(Client::Prover(prover)) {
            self.miss_heartbeats(prover, line.gateway);
        }
        self.connections.hang_up(Client::Prover(prover));
        self.abandon_leases(prover);
        self.plan_visit(prover);
    }

    /// A new work stream is open: the daemon finds its leases and those that it can make good, and announces its slots.
    pub(super) fn welcome(&mut self, line: Line) {
        let prover = line.client.number();
        let SimulatedProver { account, machine, .. } = self.provers[prover];
        let open = self.market.machine(account, machine).map(|view| {
            view.assignments.into_iter().chain(view.owed.into_iter().map(|it| it.assignment))
        });
        self.reconcile_leases(prover, open.into_iter().flatten().collect());
        if self.now == Duration::ZERO {
            // The first fleet is in place before the first seal.
            self.announce(prover);
        } else {
            self.send(prover, Request::Announce);
        }
    }

    pub(super) fn announce(&mut self, number: usize) {
        self.top_up(number);
        let prover = &mut self.provers[number];
        prover.announcements += 1;
        let (serial, slots) = (prover.announcements, self.cast.provers[number].group.slots.into());
        let machine = prover.machine;
        let announcement = Announcement {
            serial,
            slots,
            systems: vec![self.cast.provers[number].group.system],
            machine,
            instance: 0,
            capabilities: self.cast.provers[number].group.capabilities(Capabilities::ALL),
            conditions: self.cast.provers[number].group.conditions(),
        };
        let command = Command::Announce(signed(prover.account, serial, announcement));
        // A prover that the rules turn away just gets no offers.
        self.apply(command).ok();
    }

    /// Stakes what it can of what is missing.
    pub(super) fn top_up(&mut self, prover: usize) {
        let SimulatedProver { account, stake, .. } = *self.owner(prover);
        let view = self.market.account(account);
        let missing = stake.saturating_sub(view.stake);
        self.owner(prover).is_short = view.balance < missing;
        if missing.min(view.balance) > Amount::ZERO {
            self.order(account, Instruction::Stake(missing.min(view.balance)));
        }
    }

    /// Unbonds whatever is free, and withdraws it once that is allowed.
    pub(super) fn retire(&mut self, prover: usize) {
        let account = self.provers[prover].account;
        let view = self.market.account(account);
        if view.stake + view.unbonding == Amount::ZERO {
            return;
        }
        if self.cluster.leader().is_some() {
            let instruction = match view.stake - view.bonded {
                Amount::ZERO => Instruction::Withdraw(view.unbonding),
                free => Instruction::Unbond(free),
            };
            self.order(account, instruction);
        }
        self.after(RETIREMENT_PAUSE, Happening::Retires(prover));
    }
}
