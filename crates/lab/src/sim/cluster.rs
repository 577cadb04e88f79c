//! Which coordinators serve, and who leads, under the faults in force.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{MonotonicClock, Stagger};
use coppice_proof::Address;

use super::address;
use crate::cast::Seed;
use crate::scenario::cut::{Cut, Cuts, Party};
use crate::scenario::{Fault, FaultKind, Offset};

pub(super) struct Node {
    pub(super) address: Address,
    /// Counts its starts.
    pub(super) boot: u64,
    /// It starts again with each boot.
    pub(super) monotonic: MonotonicClock,
    pub(super) stagger: Stagger,
    pub(super) booted_at: Duration,
    /// Counts the times that it stopped serving, which ends its chain of readings.
    pub(super) spell: u32,
    life: Life,
    has_empty_disk: bool,
    /// Whether its frontier will show at its next start that its disk is current.
    is_vouched_for: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Dead,
    /// Started, and waiting to learn what it may have forgotten.
    Gated,
    Up,
}

/// A fault in force.
struct Affliction {
    kind: FaultKind,
    nodes: Vec<usize>,
    offset: Option<Offset>,
    /// The node that is one worker short, if the target is a worker.
    worker_of: Option<usize>,
}

pub(super) struct Cluster {
    pub(super) nodes: Vec<Node>,
    /// The majority that can commit, or nobody.
    pub(super) serving: Vec<usize>,
    /// Counts the changes that left the cluster without a leader.
    pub(super) term: u32,
    leader: Option<usize>,
    pub(super) last_leader: usize,
    /// The worker processes of each node.
    workers: u32,
    afflictions: BTreeMap<usize, Affliction>,
    cuts: Cuts,
}

impl Cluster {
    pub(super) fn new(seed: Seed, coordinators: usize, workers: u32) -> Self {
        let nodes = (0..coordinators).map(|number| Node {
            address: address(seed, "coordinator", number as u64),
            boot: 0,
            monotonic: MonotonicClock::default(),
            stagger: Stagger::default(),
            booted_at: Duration::ZERO,
            spell: 0,
            life: Life::Up,
            has_empty_disk: false,
            is_vouched_for: true,
        });
        Self {
            nodes: nodes.collect(),
            serving: (0..coordinators).collect(),
            term: 0,
            leader: Some(0),
            last_leader: 0,
            workers,
            afflictions: BTreeMap::new(),
            cuts: Cuts::default(),
        }
    }

    pub(super) fn leader(&self) -> Option<usize> {
        self.leader
    }

    pub(super) fn elect(&mut self, leader: usize) {
        (self.leader, self.last_leader) = (Some(leader), leader);
    }

    /// Whether `party` could use `node` as its gateway.
    pub(super) fn serves(&self, node: usize, party: Party) -> bool {
        self.serving.contains(&node) && self.cuts.reaches(party, Party::Node(node))
    }

    pub(super) fn is_dead(&self, node: usize) -> bool {
        self.nodes[node].life == Life::Dead
    }

    /// How many workers check at the slowest node of the fastest majority. A node with no worker
    /// process up checks on its built-in worker.
    pub(super) fn quorum_workers(&self) -> u32 {
        let mut counts: Vec<_> = self.serving.iter().map(|&node| self.workers_up(node)).collect();
        counts.sort_unstable();
        counts.into_iter().nth_back(self.nodes.len() / 2).unwrap_or(self.workers).max(1)
    }

    fn workers_up(&self, node: usize) -> u32 {
        let struck = self.afflictions.values().filter(|it| it.worker_of == Some(node)).count();
        if self.is_dead(node) { 0 } else { self.workers - struck as u32 }
    }

    /// Puts the scenario's `index`th fault in force, and returns the nodes that it strikes.
    pub(super) fn afflict(&mut self, index: usize, fault: &Fault, provers: &[usize]) -> Vec<usize> {
        let nodes = fault.nodes(self.last_leader, self.nodes.len());
        for &node in nodes.iter().filter(|_| kills(fault.kind)) {
            self.nodes[node].life = Life::Dead;
            self.nodes[node].has_empty_disk |= fault.kind == FaultKind::Wipe;
            self.nodes[node].is_vouched_for &= fault.kind == FaultKind::Kill;
        }
        self.cuts.set(index, Cut::of(fault.kind, &nodes, provers));
        let mut up = self.serving.iter().copied().chain(0..self.nodes.len());
        let worker_of = up.find(|&node| fault.strikes_a_worker() && self.workers_up(node) > 0);
        let affliction =
            Affliction { kind: fault.kind, nodes: nodes.clone(), offset: fault.offset, worker_of };
        self.afflictions.insert(index, affliction);
        nodes
    }

    /// Undoes a fault, and returns the nodes that are to start again.
    pub(super) fn relieve(&mut self, index: usize) -> Vec<usize> {
        self.cuts.set(index, None);
        let ended = self.afflictions.remove(&index).filter(|affliction| kills(affliction.kind));
        ended.map(|affliction| affliction.nodes).unwrap_or_default()
    }

    /// Starts a dead node, unless another fault still holds it down.
    pub(super) fn boot(&mut self, number: usize, now: Duration) {
        if self.is_dead(number) && !self.on(number).any(|affliction| kills(affliction.kind)) {
            let node = &mut self.nodes[number];
            node.life = if node.is_vouched_for { Life::Up } else { Life::Gated };
            node.boot += 1;
            (node.monotonic, node.booted_at) = (MonotonicClock::default(), now);
        }
    }

    /// How far the node's wall clock is ahead, in milliseconds.
    pub(super) fn skew(&self, node: usize) -> i64 {
        self.on(node).filter_map(|affliction| affliction.offset).map(|it| it.milliseconds).sum()
    }

    /// Works out who serves after a change, and returns the nodes that have just begun to.
    pub(super) fn settle(&mut self) -> Vec<usize> {
        self.open_gates();
        let serving = self.majority().unwrap_or_default();
        let before = std::mem::replace(&mut self.serving, serving);
        for &node in before.iter().filter(|node| !self.serving.contains(node)) {
            self.nodes[node].spell += 1;
        }
        if self.leader.is_none_or(|leader| !self.serving.contains(&leader)) {
            self.leader = None;
            self.term += 1;
        }
        self.serving.iter().copied().filter(|node| !before.contains(node)).collect()
    }

    /// A node passes the boot gate with the help of a working majority, or else of everyone.
    fn open_gates(&mut self) {
        let member = self.majority().map(|majority| majority[0]);
        for number in 0..self.nodes.len() {
            let company: Vec<_> = self.company(number).collect();
            let everyone = company.len() == self.nodes.len()
                && self.nodes.iter().any(|node| !node.has_empty_disk);
            if everyone || member.is_some_and(|member| company.contains(&member)) {
                let node = &mut self.nodes[number];
                (node.life, node.has_empty_disk, node.is_vouched_for) = (Life::Up, false, true);
            }
        }
    }

    fn majority(&self) -> Option<Vec<usize>> {
        let is_up = |node: &usize| self.nodes[*node].life == Life::Up;
        (0..self.nodes.len())
            .map(|node| self.company(node).filter(is_up).collect::<Vec<_>>())
            .find(|company| company.len() > self.nodes.len() / 2)
    }

    /// The running nodes that `node` reaches, itself included if it runs.
    fn company(&self, node: usize) -> impl Iterator<Item = usize> {
        let runs =
            |node| !self.is_dead(node) && self.on(node).all(|it| it.kind != FaultKind::Pause);
        (0..self.nodes.len()).filter(move |&other| {
            let reaches = node == other || self.cuts.reaches(Party::Node(node), Party::Node(other));
            reaches && runs(node) && runs(other)
        })
    }

    fn on(&self, node: usize) -> impl Iterator<Item = &Affliction> {
        self.afflictions.values().filter(move |affliction| affliction.nodes.contains(&node))
    }
}

fn kills(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::Kill | FaultKind::Wipe | FaultKind::Rollback)
}
