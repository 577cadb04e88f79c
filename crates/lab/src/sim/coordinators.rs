//! What coordinators do of their own accord, and how they pass on what the market says.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    BootId, Command, Event, Hint, Instruction, LeaseId, LeaseTime, MonotonicTime, Order, Receipt,
    Refusal, Signed, Span, Timestamp, Verdict,
};
use coppice_proof::{Address, Digest};

use super::hosts::Client;
use super::{Happening, TIMELINE, World};
use crate::history::Fact;

/// A gateway gives up on a lease after this many heartbeats without it, and a little slack.
const MISSED_HEARTBEATS: u32 = 3;
const SLACK: Duration = Duration::from_millis(100);

/// A node's reading of its clock, on its way into the log.
pub(super) struct Reading {
    node: usize,
    spell: u32,
    signed: Duration,
    /// The market's time as the node last saw it.
    market_time: Timestamp,
    time: Timestamp,
    monotonic: MonotonicTime,
}

/// A gateway's hint, on its way into the log.
pub(super) struct Suspicion {
    gateway: usize,
    prover: usize,
    /// The one lease that heartbeats stopped naming, or `None` if they stopped altogether.
    lease: Option<LeaseId>,
}

/// A request that its account signed itself. `number` tells it from that account's others.
pub(super) fn signed<T>(account: Address, number: u64, request: T) -> Signed<T> {
    let mut digest = Digest::ZERO;
    digest.0[..8].copy_from_slice(&number.to_le_bytes());
    Signed {
        account,
        signer: account,
        digest,
        expires_at: None,
        seen_nonce: None,
        envelope: Bytes::new(),
        request,
    }
}

impl World<'_> {
    /// Commits a command now, and tells everyone what it caused.
    pub(super) fn apply(&mut self, command: Command) -> Result<Receipt, Refusal> {
        self.delays.note_command(self.now);
        let mut events = std::mem::take(&mut self.events);
        let vetted = self.custody_by_vetting(&command);
        let answer = self.market.apply(command, &mut events);
        self.call_for_custody(vetted, &mut events);
        for event in events.drain(..) {
            self.spy(&event);
            match event {
                Event::Offered(assignment) => self.tell_of_offer(assignment),
                Event::Claimed { lease, .. } => _ = self.unsettled.insert(lease),
                Event::Ended(record) => self.tell_of_end(*record),
                Event::Proved(proved) => self.assemble(&proved),
                Event::Rollup(event) => self.tell_reader(*event),
                Event::Entry(entry) => self.observe(Fact::Entry(Box::new(entry))),
                Event::Slashed(slash) => self.observe(Fact::Slash(slash)),
                _ => {}
            }
        }
        self.events = events;
        answer
    }

    /// Commits an account's next order now, and returns its nonce if it was accepted.
    pub(super) fn order(&mut self, account: Address, instruction: Instruction) -> Option<u64> {
        let nonce = self.market.account(account).next_nonce;
        let order = signed(account, nonce, Order { nonce, id: None, instruction });
        self.apply(Command::Order(order)).ok().map(|_| nonce)
    }

    /// The serving nodes' verdicts on bytes that they have had since `received`.
    pub(super) fn verdicts(&self, received: Duration) -> Vec<Verdict> {
        let held_for = Span::from(self.now.saturating_sub(received));
        let received_at = LeaseTime(self.market.lease_time().0.saturating_sub(held_for.0));
        let expires_at = self.market.lease_time() + self.market.rules().verdict_lifetime;
        let verdict = |&node: &usize| {
            let coordinator = self.cluster.nodes[node].address;
            let boot = self.market.coordinator(coordinator)?.boot?;
            Some(Verdict { coordinator, boot, expires_at, received_at })
        };
        self.cluster.serving.iter().filter_map(verdict).collect()
    }

    /// From a gateway's having a command until it is committed.
    pub(super) fn ordering(&mut self, gateway: usize) -> Duration {
        self.relay(gateway) + self.majority_write()
    }

    pub(super) fn elect(&mut self, term: u32) {
        if term == self.cluster.term
            && let Some(leader) = self.delays.pick(&self.cluster.serving)
        {
            self.cluster.elect(leader);
            for request in std::mem::take(&mut self.unordered) {
                let again = self.far_hops(3);
                self.after(again, request);
            }
        }
    }

    /// Gives the market its first time, and starts each node's chain of readings at its own phase.
    pub(super) fn start_clocks(&mut self) {
        let nodes = 0..self.cluster.nodes.len();
        while self.market.now() == Timestamp::default() {
            for node in nodes.clone() {
                let reading = self.read_clocks(node, self.now);
                self.apply_reading(&reading);
            }
        }
        for node in nodes {
            let interval = self.market.rules().reading_interval.into();
            let phase = self.delays.within(Duration::ZERO..interval);
            self.sign_reading(node, phase);
        }
    }

    /// What the node's wall clock says at `moment`, under the faults now in force.
    pub(super) fn wall_clock(&self, node: usize, moment: Duration) -> Timestamp {
        Timestamp(TIMELINE.timestamp(moment).0.saturating_add_signed(self.cluster.skew(node)))
    }

    fn read_clocks(&mut self, node: usize, signed: Duration) -> Reading {
        let (time, market_time) = (self.wall_clock(node, signed), self.market.now());
        let host = &mut self.cluster.nodes[node];
        let monotonic = host.monotonic.read((signed - host.booted_at).into(), &self.market);
        Reading { node, spell: host.spell, signed, market_time, time, monotonic }
    }

    pub(super) fn sign_reading(&mut self, node: usize, signed: Duration) {
        let reading = self.read_clocks(node, signed);
        let committed = signed + self.ordering(node);
        self.agenda.add(committed, Happening::Reading(Box::new(reading)));
    }

    /// A node signs its next reading only after it has applied its last.
    pub(super) fn commit_reading(&mut self, reading: &Reading) {
        let &Reading { node, spell, signed, .. } = reading;
        if spell == self.cluster.nodes[node].spell {
            self.apply_reading(reading);
            let applied = self.now + self.relay(node);
            let interval: Duration = self.market.rules().reading_interval.into();
            let host = &mut self.cluster.nodes[node];
            let pause = host.stagger.pause((applied - signed).into(), host.address, &self.market);
            self.sign_reading(node, applied.max(signed + interval) + Duration::from(pause));
        }
    }

    fn apply_reading(&mut self, &Reading { node, market_time, time, monotonic, .. }: &Reading) {
        let (workload, node) = (self.workload(node), &self.cluster.nodes[node]);
        let known = self.market.coordinator(node.address).expect("every node is in the genesis");
        let reading = coppice_market::Reading {
            coordinator: node.address,
            boot: BootId(node.boot),
            serial: known.next_serial,
            time,
            market_time,
            monotonic,
            workload,
        };
        self.apply(Command::Reading(reading)).expect("the reading has the next serial");
    }

    /// From now on no heartbeat of `prover`'s reaches `gateway`.
    pub(super) fn miss_heartbeats(&mut self, prover: usize, gateway: usize) {
        self.suspect(Suspicion { gateway, prover, lease: None }, Duration::ZERO);
    }

    /// After `delay`, the heartbeats of `prover` will stop naming `lease`.
    pub(super) fn miss_lease(&mut self, prover: usize, lease: LeaseId, delay: Duration) {
        if let Some(line) = self.connections.line(Client::Prover(prover)) {
            self.suspect(Suspicion { gateway: line.gateway, prover, lease: Some(lease) }, delay);
        }
    }

    fn suspect(&mut self, suspicion: Suspicion, delay: Duration) {
        let interval: Duration = self.market.rules().heartbeat_interval.into();
        let since_last_heartbeat = self.delays.within(Duration::ZERO..interval);
        let until_next_look = self.delays.within(Duration::ZERO..interval / 2);
        let noticing =
            MISSED_HEARTBEATS * interval + SLACK - since_last_heartbeat + until_next_look;
        // The gateway first asks its peers whether the prover has merely moved to one of them.
        let asking = self.far_hops(3);
        let logging = asking + self.ordering(suspicion.gateway);
        self.after(delay + noticing + logging, Happening::Hint(suspicion));
    }

    pub(super) fn commit_hint(&mut self, Suspicion { gateway, prover, lease }: Suspicion) {
        let line = self.connections.line(Client::Prover(prover));
        let (gateway, leases) = match (lease, line) {
            (Some(lease), Some(line)) => (line.gateway, vec![lease]),
            (None, None) => (gateway, self.assignments(prover).iter().map(|it| it.lease).collect()),
            _ => return,
        };
        if self.cluster.serving.contains(&gateway) && !leases.is_empty() {
            let hint = Hint { coordinator: self.cluster.nodes[gateway].address, leases };
            self.apply(Command::Hint(hint)).expect("any member may hint at any lease");
        }
    }
}
