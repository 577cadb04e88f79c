//! A scenario with room made in it for an attacker and for newcomers.

use std::time::Duration;

use crate::scenario::{ProverGroup, RollupGroup, Scenario};

/// The attacker's groups of provers and of rollups have names that begin with this.
const ATTACKER: &str = "~attacker";
/// The group of newcomers that are as fast as the fleet.
pub(super) const NEWCOMERS: &str = "~newcomers";
/// The group of newcomers that are half as fast.
pub(super) const SLOW_NEWCOMERS: &str = "~slow newcomers";

pub(crate) fn is_attacker(name: &str) -> bool {
    name.starts_with(ATTACKER)
}

#[derive(Clone)]
pub(crate) struct Arena {
    pub(super) scenario: Scenario,
    /// The scenario's largest group of provers, by which the rest are sized.
    fleet: ProverGroup,
}

impl Arena {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let from_the_start = |group: &&ProverGroup| (group.join.is_zero(), group.count);
        let fleet = scenario.provers.iter().max_by_key(from_the_start);
        let fleet = fleet.expect("a valid scenario has provers").clone();
        let mut arena = Self { scenario: scenario.clone(), fleet };
        let usual = arena.speed_above(0.5);
        for (name, speed) in [(NEWCOMERS, usual), (SLOW_NEWCOMERS, usual / 2.0)] {
            arena.scenario.provers.push(ProverGroup {
                count: 5,
                speed: [speed; 2],
                // The attack is in full swing by then.
                join: 2 * arena.start(),
                ..ProverGroup::named(name)
            });
        }
        arena
    }

    /// When the attack begins. Until then the attacker earns a spotless record.
    pub(super) fn start(&self) -> Duration {
        self.scenario.duration / 5
    }

    /// The speed that beats this `share` of the fleet.
    pub(super) fn speed_above(&self, share: f64) -> f64 {
        let [slowest, fastest] = self.fleet.speed;
        slowest + share * (fastest - slowest)
    }

    /// The usual attacker: a sixth as many provers as the fleet, all faster than any of it, so that
    /// the market has every reason to trust them.
    pub(super) fn gang(&self) -> ProverGroup {
        let ProverGroup { count, speed: [_, fastest], slots, stake, .. } = self.fleet;
        ProverGroup {
            count: count.div_ceil(6),
            speed: [fastest, 1.25 * fastest],
            slots,
            stake,
            from: self.start(),
            ..ProverGroup::named(ATTACKER)
        }
    }

    /// A gang of servers with eight slots each, or the fleet's if that is more. It has as many slots as the usual one.
    pub(super) fn servers(&self) -> ProverGroup {
        let gang = self.gang();
        let slots = gang.slots.max(8);
        let count = (gang.count * u32::from(gang.slots)).div_ceil(slots.into());
        let stake = gang.stake * f64::from(slots) / f64::from(gang.slots);
        ProverGroup { count, slots, stake, ..gang }
    }

    /// The attacker's rollup: one like the scenario's first, from the start of the attack.
    pub(super) fn rollup(&self) -> RollupGroup {
        let model = self.scenario.rollups[0].clone();
        RollupGroup { name: ATTACKER.to_owned(), count: 1, start: self.start(), ..model }
    }

    /// The shortest window of the scenario's own rollups.
    pub(super) fn shortest_window(&self) -> Duration {
        let own = self.scenario.rollups.iter().filter(|it| !is_attacker(&it.name));
        own.map(|it| it.window).min().expect("a valid scenario has rollups")
    }

    /// How long all the scenario's provers would take over one batch of `rollup`.
    pub(super) fn time_per_batch(&self, rollup: &RollupGroup) -> Duration {
        let capacity = |it: &ProverGroup| {
            let slots = f64::from(it.count) * f64::from(it.machines) * f64::from(it.slots);
            slots * it.speed[0].midpoint(it.speed[1])
        };
        let capacity: f64 = self.scenario.provers.iter().map(capacity).sum();
        let (work, leaves) = (self.scenario.work, u32::from(rollup.largest_tree().leaves()));
        (leaves * work.leaf + (leaves - 1) * work.merge).mul_f64(rollup.weight / capacity)
    }

    pub(super) fn add_provers(&mut self, group: ProverGroup) {
        let name = format!("{ATTACKER} {}", self.scenario.provers.len());
        self.scenario.provers.push(ProverGroup { name, ..group });
    }

    pub(super) fn add_rollup(&mut self, group: RollupGroup) {
        self.scenario.rollups.push(group);
    }

    pub(super) fn change_provers(&mut self, change: impl Fn(&mut ProverGroup)) {
        self.scenario.provers.iter_mut().filter(|it| is_attacker(&it.name)).for_each(change);
    }

    pub(super) fn change_rollup(&mut self, change: impl Fn(&mut RollupGroup)) {
        self.scenario.rollups.iter_mut().filter(|it| is_attacker(&it.name)).for_each(change);
    }
}
