//! Refuses values that cannot work, naming the key.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use coppice_market::look_of;
use coppice_market::{Conditions, MAX_MACHINES, Rules};
use coppice_proof::{Capabilities, Depth, Digest, MAX_WITNESS_BYTES, SystemName};
use coppice_protocol::GenesisFile;

use super::room::MOST_TRANSACTIONS;
use super::{
    Fault, FaultKind, Network, ProverGroup, PushCosts, RollupGroup, Scenario, ScenarioError, Target,
};

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
/// Speeds and weights stay within a range in which no proving time overflows.
const FACTOR: RangeInclusive<f64> = 0.001..=1000.0;
const LONGEST: Duration = Duration::from_hours(365 * 24);
const LONGEST_WINDOW: Duration = Duration::from_hours(30 * 24);
const LONGEST_PUSH_COST: Duration = Duration::from_secs(10);
const MOST_WORKERS: f64 = 64.0;
const MOST_SITES: usize = 16;
const MOST_IN_A_GROUP: f64 = 1e6;

type Checked = Result<(), ScenarioError>;

/// The table whose keys are being checked, as the prefix of their names.
struct Section(String);

impl Section {
    fn named(name: &str) -> Self {
        Self(format!("{name}."))
    }

    fn entry(name: &str, index: usize) -> Self {
        Self(format!("{name}[{index}]."))
    }

    fn require(&self, holds: bool, key: &str, requirement: &str) -> Checked {
        if holds {
            return Ok(());
        }
        let key = format!("{}{key}", self.0);
        Err(ScenarioError::Invalid { key, requirement: requirement.to_owned() })
    }

    fn within(&self, key: &str, value: impl Into<f64>, range: RangeInclusive<f64>) -> Checked {
        let requirement = format!("must be from {} to {}", range.start(), range.end());
        self.require(range.contains(&value.into()), key, &requirement)
    }

    fn moment(&self, key: &str, value: Duration) -> Checked {
        self.require(value <= LONGEST, key, "must be at most a year")
    }

    fn span(&self, key: &str, value: Duration) -> Checked {
        self.require(value >= Duration::from_millis(1), key, "must be at least 1ms")?;
        self.moment(key, value)
    }

    fn site(&self, site: Option<&String>, network: &Network) -> Checked {
        let is_named = site.is_none_or(|site| network.sites.contains(site));
        self.require(is_named, "site", "must be one of `network.sites`")
    }
}

impl Scenario {
    /// Checks every value. Needed only for a scenario that was built or changed in code.
    pub(crate) fn validate(&self) -> Result<(), ScenarioError> {
        let top = Section(String::new());
        top.span("duration", self.duration)?;
        top.require((1..=15).contains(&self.coordinators), "coordinators", "must be from 1 to 15")?;
        top.within("workers", self.workers, 0.0..=MOST_WORKERS)?;
        top.require(!self.rollups.is_empty(), "rollups", "must have at least one group")?;
        top.require(!self.provers.is_empty(), "provers", "must have at least one group")?;

        let work = Section::named("work");
        work.span("leaf", self.work.leaf)?;
        work.span("merge", self.work.merge)?;
        work.within("spread", self.work.spread, 0.0..=10.0)?;
        work.within("leaf_spread", self.work.leaf_spread, 0.0..=10.0)?;
        work.moment("check", self.work.check)?;
        work.within("witness_bytes", self.work.witness_bytes, 0.0..=MAX_WITNESS_BYTES.into())?;

        network(&Section::named("network"), &self.network)?;
        self.pushes.iter().try_for_each(|it| pushes(&Section::named("pushes"), it))?;

        let mut names = BTreeSet::new();
        for (index, group) in self.rollups.iter().enumerate() {
            let section = Section::entry("rollups", index);
            section.site(group.site.as_ref(), &self.network)?;
            rollups(&section, group, &mut names)?;
        }
        let mut names = BTreeSet::new();
        for (index, group) in self.provers.iter().enumerate() {
            let section = Section::entry("provers", index);
            section.require(names.insert(&group.name), "name", "is used by an earlier group")?;
            section.site(group.site.as_ref(), &self.network)?;
            provers(&section, group)?;
        }
        for (index, each) in self.faults.iter().enumerate() {
            fault(&Section::entry("faults", index), each, self)?;
        }

        let expect = Section::named("expect");
        let limit = |key, value: Option<f64>| {
            expect.require(value.is_none_or(|value| value >= 0.0), key, "must not be negative")
        };
        limit("stretch_p99", self.expect.stretch_p99)?;
        limit("extra_work", self.expect.extra_work)?;
        expect.within("on_time_worst", self.expect.on_time_worst.unwrap_or_default(), SHARE)?;
        expect.within("on_time", self.expect.on_time.unwrap_or_default(), SHARE)
    }

    /// Checks that real processes can play it. Their operators upload no programs.
    pub fn require_no_programs(&self) -> Result<(), ScenarioError> {
        self.provers.iter().enumerate().try_for_each(|(index, group)| {
            let section = Section::entry("provers", index);
            section.require(group.object.is_empty(), "object", "needs `coppice sim`")
        })
    }

    /// Checks that every group's proof system is the stand-in or one of `backends`.
    pub fn require_systems(&self, backends: &[SystemName]) -> Result<(), ScenarioError> {
        let require = |section, (index, system): (usize, SystemName)| {
            let is_there = system.is_stand_in() || backends.contains(&system);
            let advice = format!("needs `coppice drill` or `dev`, with --backend {system}=PROGRAM");
            Section::entry(section, index).require(is_there, "system", &advice)
        };
        let mut rollups = self.rollups.iter().map(|group| group.system).enumerate();
        rollups.try_for_each(|group| require("rollups", group))?;
        let mut provers = self.provers.iter().map(|group| group.system).enumerate();
        provers.try_for_each(|group| require("provers", group))
    }

    /// Checks that real processes can carry its batches and proofs. The simulator moves no bytes,
    /// and so needs no such check.
    pub fn require_real_sizes(&self) -> Result<(), ScenarioError> {
        let at_most = |section: Section, key, value: u32, most: u64| {
            let advice = format!(
                "must be at most {most}, the most that a genesis file can allow; \
                 `coppice sim` has no such limit"
            );
            section.require(u64::from(value) <= most, key, &advice)
        };
        let work = Section::named("work");
        let takes_witnesses = self.rollups.iter().all(|it| it.system.is_stand_in());
        let advice = "must be 0 if a rollup uses a backend";
        work.require(self.work.witness_bytes == 0 || takes_witnesses, "witness_bytes", advice)?;
        at_most(work, "proof_bytes", self.work.proof_bytes, GenesisFile::MOST_PROOF_BYTES)?;
        self.rollups.iter().enumerate().try_for_each(|(index, group)| {
            let section = Section::entry("rollups", index);
            at_most(section, "transactions", group.transactions, MOST_TRANSACTIONS)
        })
    }
}

fn network(section: &Section, network: &Network) -> Checked {
    let Network { rtt, jitter, loss, sites, rtts, mbit, tcp: _ } = network;
    section.moment("rtt", *rtt)?;
    section.moment("jitter", *jitter)?;
    section.within("loss", *loss, 0.0..=0.9)?;
    section.within("mbit", mbit.unwrap_or(1), 1.0..=1e6)?;
    let are_fit = sites.len() <= MOST_SITES && BTreeSet::from_iter(sites).len() == sites.len();
    section.require(are_fit, "sites", &format!("must be at most {MOST_SITES} distinct names"))?;
    let is_square = rtts.len() == sites.len() && rtts.iter().all(|row| row.len() == sites.len());
    section.require(is_square, "rtts", "must have a row and a column for each of `sites`")?;
    let requirement = "stands in place of `rtt`, so give only one of them";
    section.require(rtts.is_empty() || rtt.is_zero(), "rtts", requirement)?;
    let is_mirrored = |one: usize| (0..one).all(|other| rtts[one][other] == rtts[other][one]);
    section.require((0..sites.len()).all(is_mirrored), "rtts", "must be the same both ways")?;
    section.moment("rtts", network.longest_route().rtt)
}

fn pushes(section: &Section, costs: &PushCosts) -> Checked {
    let PushCosts { per_megabyte, per_fetched_megabyte, doubling_mbit, backlog } = *costs;
    let short = |key, it| section.require(it <= LONGEST_PUSH_COST, key, "must be at most 10s");
    short("per_megabyte", per_megabyte)?;
    short("per_fetched_megabyte", per_fetched_megabyte)?;
    short("backlog", backlog)?;
    section.within("doubling_mbit", doubling_mbit, 1.0..=1e6)
}

fn rollups(section: &Section, group: &RollupGroup, names: &mut BTreeSet<Digest>) -> Checked {
    section.within("count", group.count, 0.0..=MOST_IN_A_GROUP)?;
    for name in group.names() {
        let requirement = "must make names of 1 to 32 bytes, without '/' or control characters";
        let look = name.parse().map(look_of);
        section.require(look.is_ok(), "name", requirement)?;
        let is_new = look.is_ok_and(|look| names.insert(look));
        section.require(is_new, "name", "is used by an earlier rollup, or looks like its name")?;
    }
    section.span("every", group.every)?;
    section.within("burst", group.burst, 1.0..=MOST_IN_A_GROUP)?;
    section.moment("start", group.start)?;
    section.require(group.transactions >= 1, "transactions", "must be at least 1")?;
    section.span("window", group.window)?;
    section.require(group.window <= LONGEST_WINDOW, "window", "must be at most 30 days")?;
    section.require(group.backlog_limit >= 1, "backlog_limit", "must be at least 1")?;
    let ([smallest, largest], has_both) = (group.trees(), group.leaves.and(group.depth).is_some());
    section.require(!has_both, "leaves", "stands in place of `depth`, so give only one of them")?;
    section.require(smallest <= largest, "leaves", "must be [min, max], the lesser first")?;
    section.within("poison", group.poison, SHARE)?;
    section.within("weight", group.weight, FACTOR)
}

fn provers(section: &Section, group: &ProverGroup) -> Checked {
    let [slowest, fastest] = group.speed;
    section.within("count", group.count, 0.0..=MOST_IN_A_GROUP)?;
    section.within("speed", slowest, FACTOR)?;
    section.within("speed", fastest, FACTOR)?;
    section.require(slowest <= fastest, "speed", "must be [min, max], the lesser first")?;
    section.within("slots", group.slots, 1.0..=Rules::default().max_slots.into())?;
    section.within("machines", group.machines, 1.0..=MAX_MACHINES as f64)?;
    let daemons = f64::from(group.count) * f64::from(group.machines);
    let requirement = format!("times `count` must be at most {MOST_IN_A_GROUP}");
    section.require(daemons <= MOST_IN_A_GROUP, "machines", &requirement)?;
    section.within("stake", group.stake, 0.0..=1e6)?;
    let most = Conditions::MAX_REFUSED_ROLLUPS;
    section.require(
        group.refuse.len() <= most,
        "refuse",
        &format!("may have {most} names at most"),
    )?;
    let is_known = |name: &String| Capabilities::ALL.names().any(|known| known == name);
    let requirement = format!("may name only {:?}", Capabilities::ALL);
    section.require(group.lacks.iter().all(is_known), "lacks", &requirement)?;
    section.moment("join", group.join)?;
    let joins_first = group.leave.is_none_or(|leave| leave >= group.join);
    section.require(joins_first, "leave", "must not come before `join`")?;
    section.moment("leave", group.leave.unwrap_or_default())?;
    section.span("uptime", group.uptime.unwrap_or(LONGEST))?;
    section.moment("downtime", group.downtime)?;

    let chances = [
        ("stall", group.stall),
        ("drag", group.drag),
        ("sandbag", group.sandbag),
        ("give_back", group.give_back),
        ("forge", group.forge),
    ];
    let mut total = 0.0;
    for (key, chance) in chances {
        section.within(key, chance, SHARE)?;
        total += chance;
        // Chances such as 0.1, 0.2 and 0.7 add up to a hair over 1 in binary.
        let requirement =
            "brings the sum of `stall`, `drag`, `sandbag`, `give_back` and `forge` above 1";
        section.require(total <= 1.0 + 1e-9, key, requirement)?;
    }
    section.within("stall_inner", group.stall_inner, SHARE)?;
    section.within("max_level", group.max_level, 0.0..=Depth::MAX.get().into())?;
    section.within("min_level", group.min_level, 0.0..=(*group.levels().end()).into())
}

fn fault(section: &Section, fault: &Fault, scenario: &Scenario) -> Checked {
    use FaultKind::{CutProvers, Kill, Partition, Pause, Skew, Wipe};
    let &Scenario { coordinators, workers, .. } = scenario;

    section.moment("at", fault.at)?;
    section.moment("duration", fault.duration)?;
    let needed = format!("is needed by a `{}` fault", fault.kind);
    section.require(fault.target.is_some() || fault.kind == CutProvers, "target", &needed)?;
    section.require(fault.share.is_some() || fault.kind != CutProvers, "share", &needed)?;
    section.require(fault.offset.is_some() || fault.kind != Skew, "offset", &needed)?;

    let meaningless = format!("means nothing to a `{}` fault: remove it", fault.kind);
    let takes_share = matches!(fault.kind, Partition | CutProvers);
    section.require(fault.share.is_none() || takes_share, "share", &meaningless)?;
    section.require(fault.offset.is_none() || fault.kind == Skew, "offset", &meaningless)?;
    section.require(fault.target.is_none() || fault.kind != CutProvers, "target", &meaningless)?;

    section.within("share", fault.share.unwrap_or_default(), SHARE)?;
    if fault.strikes_a_worker() {
        section.require(workers > 0, "target", r#"can be "worker" only if `workers` is set"#)?;
        let requirement = r#"can be "worker" only for `kill`, `pause` and `wipe`"#;
        section.require(matches!(fault.kind, Kill | Pause | Wipe), "target", requirement)?;
    }
    if let Some(Target::Nodes(nodes)) = &fault.target {
        let requirement = format!("must list distinct nodes from 0 to {}", coordinators - 1);
        let valid: BTreeSet<_> = nodes.iter().filter(|&&node| node < coordinators).collect();
        section.require(valid.len() == nodes.len(), "target", &requirement)?;
    }
    Ok(())
}
