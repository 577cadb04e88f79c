//! One fault's turn: how it chooses its victims, and how it goes on record.

use std::cell::RefCell;
use std::time::Duration;

use coppice_lab::cast::Draws;
use coppice_lab::history::{Fact, Observation};
use coppice_lab::scenario::{Fault, FaultKind};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::host::{Ailments, ByStore, Host, Memory};
use crate::network::{Impairment, Link};
use crate::world::World;

/// The history checker takes this kind to excuse delays, and to guarantee nothing.
pub(super) const DISTURBANCE: FaultKind = FaultKind::Partition;

/// The faults so far, in the history checker's terms.
#[derive(Default)]
pub(crate) struct Record {
    pub(crate) faults: Vec<Fault>,
    pub(crate) observations: Vec<Observation>,
}

pub(super) struct Strike<'a> {
    pub(super) world: &'a World,
    pub(super) record: &'a RefCell<Record>,
    pub(super) name: &'static str,
    pub(super) number: usize,
    pub(super) length: Duration,
    pub(super) draws: Draws,
}

impl Strike<'_> {
    /// Every node in a random order, half the time with the leader first.
    pub(super) fn line_up(&mut self) -> Vec<usize> {
        let mut nodes: Vec<_> = self.world.hosts().map(|host| host.number).collect();
        nodes.shuffle(&mut self.draws);
        let leader = self.world.leader().filter(|_| self.draws.random());
        nodes.sort_by_key(|node| Some(*node) != leader);
        nodes
    }

    /// Mostly one node or a minority, but sometimes any number, and sometimes all.
    pub(super) fn victims(&mut self) -> Vec<usize> {
        let mut nodes = self.line_up();
        nodes.truncate(match self.draws.random_range(0..6) {
            0..3 => 1,
            3 => self.world.plot.largest_minority().max(1),
            4 => self.draws.random_range(1..nodes.len().max(2)),
            _ => nodes.len(),
        });
        nodes
    }

    /// A node that may lose its data now. If the limit has been reached, one that already has.
    pub(super) fn spare_node(&mut self) -> Option<usize> {
        let mut nodes = self.line_up();
        nodes.retain(|&node| self.world.allows_old_disk(node) && !self.world.is_rolling_back.get());
        let spare = nodes.iter().find(|&&node| self.world.can_spare(node));
        // A change of members can lower the limit beneath the losses that have already happened.
        // A set of two can spare nobody, so there rot must not become a lost disk.
        let is_strict = self.world.member_sets().iter().any(|set| set.len() < 3);
        let lacks = |host: &Host| match is_strict {
            true => host.memory == Memory::Lost,
            false => !host.has_everything(),
        };
        let lacking = || nodes.iter().find(|&&node| lacks(&self.world.host(node)));
        spare.or_else(lacking).copied()
    }

    /// For a fault that has found no victim.
    pub(super) async fn crash_instead(self) {
        super::crash::inflict(Strike { name: "crash", ..self }).await;
    }

    pub(super) fn each(&self, nodes: &[usize], mut change: impl FnMut(&mut Host)) {
        nodes.iter().for_each(|node| change(&mut self.world.host(*node)));
    }

    /// Waits out the fault's length, on the record.
    pub(super) async fn last(&self, kind: FaultKind, nodes: &[usize]) {
        let fault = self.record_start(kind, nodes, self.length);
        self.world.sleep(self.length).await;
        self.observe(Fact::FaultEnded { fault });
    }

    /// Puts on the record that `nodes` are disturbed at this moment, ahead of the fault itself.
    pub(super) fn record_prelude(&self, nodes: &[usize]) {
        let fault = self.record_start(DISTURBANCE, nodes, Duration::ZERO);
        self.observe(Fact::FaultEnded { fault });
    }

    /// Gives the fault's number on the record.
    fn record_start(&self, kind: FaultKind, nodes: &[usize], duration: Duration) -> usize {
        let at = self.world.now();
        tracing::info!(?nodes, ?duration, "fault: {}", self.name);
        // The history checker knows of the founders alone, and would misjudge what is a majority.
        let is_countable = kind == FaultKind::Skew || self.world.has_only_known_founders();
        let kind = if is_countable { kind } else { DISTURBANCE };
        let fault = self.record.borrow().faults.len();
        let entry = Fault { at, duration, kind, target: None, share: None, offset: None };
        self.record.borrow_mut().faults.push(entry);
        // In a cluster that shrinks, one wrong clock may come to be a majority.
        let may_be_majority = kind == FaultKind::Skew && self.world.plot.wide.churn;
        let nodes =
            if may_be_majority { (0..self.world.plot.size()).collect() } else { nodes.to_vec() };
        self.observe(Fact::FaultStarted { fault, nodes });
        fault
    }

    /// Keeps `nodes`, which have been stopped, from starting again for the fault's length.
    pub(super) async fn keep_down(&self, kind: FaultKind, nodes: &[usize]) {
        self.each(nodes, |host| host.ail(|ailments| ailments.outages += 1));
        self.last(kind, nodes).await;
        self.each(nodes, |host| host.ail(|ailments| ailments.outages -= 1));
    }

    /// Makes some of each node's stores, and at least one, fail their `calls` for the fault's length.
    pub(super) async fn fail_stores(
        &mut self,
        nodes: &[usize],
        calls: fn(&mut Ailments) -> &mut ByStore,
    ) {
        let chosen: u32 = self.draws.random_range(0b001..=0b111);
        let adjust = |host: &mut Host, by: fn(u32, u32) -> u32| {
            host.ail(|ailments| {
                for (store, count) in calls(ailments).iter_mut().enumerate() {
                    *count = by(*count, chosen >> store & 1);
                }
            });
        };
        self.each(nodes, |host| adjust(host, u32::strict_add));
        self.last(DISTURBANCE, nodes).await;
        self.each(nodes, |host| adjust(host, u32::strict_sub));
    }

    /// Impairs the links that are `chosen` for the fault's length.
    pub(super) async fn impair(
        &self,
        nodes: &[usize],
        chosen: impl FnMut(&Link) -> bool,
        loss: f64,
        delay: Duration,
    ) {
        let (places, network) = (self.world.places(), &self.world.network);
        let links = places.clone().flat_map(|from| places.clone().map(move |to| (from, to)));
        network
            .impair(self.number, Impairment { links: links.filter(chosen).collect(), loss, delay });
        self.last(DISTURBANCE, nodes).await;
        network.mend(self.number);
    }

    pub(super) async fn cut(&self, nodes: &[usize], chosen: impl FnMut(&Link) -> bool) {
        self.impair(nodes, chosen, 1.0, Duration::ZERO).await;
    }

    fn observe(&self, fact: Fact) {
        self.record.borrow_mut().observations.push(Observation { at: self.world.now(), fact });
    }
}
