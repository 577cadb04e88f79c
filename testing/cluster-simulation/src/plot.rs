//! All that a seed decides before its run begins, except for the faults.

use std::ops::Range;
use std::time::Duration;

use coppice_coordinator::Settings;
use coppice_lab::cast::{Draws, Seed};
use coppice_lab::history::Timeline;
use coppice_lab::live::{Pace, Stage};
use coppice_lab::scenario::{Leaves, Overrides, Scenario};
use coppice_market::{Membership, Policy, Rules, Span, Timestamp};
use coppice_proof::{Address, Depth, JobId, StandIn, SystemName, Tree};
use coppice_protocol::{GenesisFile, Key, Member};
use coppice_testbed::Lie;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::chain::Ethereum;

/// How long rollups seal and faults strike.
pub(crate) const CHAOS: Duration = Duration::from_secs(60);
pub(crate) const TIMELINE: Timeline = Timeline { epoch: Timestamp(1_800_000_000_000), speedup: 1 };

/// Too few to replace every founder, whose addresses are all that the provers know.
const SPARES: u64 = 2;
/// A blob of this length is stored by the workers of a majority only.
const PLACED_BYTES: u32 = 10_000;

/// These seeds also draw a [`Widening`], and check how long clients wait.
const WIDE_SEEDS: Range<u64> = 8_000_000..20_000_000;
/// Those of them that always change the members, and aim faults at each step of a change.
const AIMED_SEEDS: Range<u64> = 8_100_000..WIDE_SEEDS.end;
/// These add a censoring leader and misdeclared work, and check who loses stake.
const HOSTILE_SEEDS: Range<u64> = 20_000_000..30_000_000;
/// These restore whole machines, across changes of members. They are checked as wide seeds are.
const RESTORE_SEEDS: Range<u64> = 30_000_000..40_000_000;
/// These add disks that fail reads and syncs for a while.
const FAILING_DISK_SEEDS: Range<u64> = 40_000_000..50_000_000;
/// These give each coordinator remote workers, which fail too, and check who loses stake.
const WORKER_SEEDS: Range<u64> = 50_000_000..60_000_000;
/// Those of them that also drain workers whose reads fail, or whose coordinators restart.
const DRAIN_SEEDS: Range<u64> = 55_000_000..WORKER_SEEDS.end;
/// These cut gateways off as they pass placed proofs on, and check the last call and who loses stake.
const STRANDING_SEEDS: Range<u64> = 60_000_000..70_000_000;
/// In these runs each batch draws its number of leaves.
const UNEVEN_SEEDS: Range<u64> = 80_000_000..90_000_000;
/// These add witnesses, and a rollup that changes its program.
const PROGRAM_SEEDS: Range<u64> = 70_000_000..80_000_000;
/// In these the coordinators amend the rules, add a proof system, and may suspend the stand-in.
const AMENDMENT_SEEDS: Range<u64> = 100_000_000..110_000_000;
/// In these runs every batch is tight, and all check who loses stake. The odd ones have workers,
/// and in half of the rest the first founder lies to provers about pushes and notices.
const TIGHT_SEEDS: Range<u64> = 90_000_000..100_000_000;
/// These give coordinators history stores, which fail too, and count the copies of history.
const STORE_SEEDS: Range<u64> = 130_000_000..140_000_000;
/// In these any or all hosts take up to 1.5 s for each sync, and must still replace a lost leader.
const SLOW_HOST_SEEDS: Range<u64> = 150_000_000..160_000_000;
/// In these every disk is lost once or twice, and the members roll back. Some have workers, or stores.
const ROLLBACK_SEEDS: Range<u64> = 160_000_000..170_000_000;
/// These add paths that drop long packets.
const LONG_PACKET_SEEDS: Range<u64> = 170_000_000..180_000_000;
/// These add lines that fill, and proofs that are long enough to fill them.
const THIN_LINE_SEEDS: Range<u64> = 180_000_000..190_000_000;
/// These lease spans. Each also draws one of the other kinds, and apart from that its slots, uneven trees and witnesses.
const SPAN_SEEDS: Range<u64> = 200_000_000..300_000_000;
/// These have a bridge. Each also draws one of the other kinds, and apart from that whether it has spans.
const BRIDGE_SEEDS: Range<u64> = 300_000_000..400_000_000;

/// What a wide seed adds to the usual run.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Widening {
    /// Some members fail for good.
    pub(crate) casualties: bool,
    /// Changes of members are larger, follow each other at once, and wait for no node.
    pub(crate) churn: bool,
    /// One of a node's two disks is lost without the other.
    pub(crate) half_disks: bool,
    /// A key moves to another machine, and back.
    pub(crate) relocations: bool,
    /// Faults wait for the steps of a change of members.
    pub(crate) ambushes: bool,
}

pub(crate) struct Plot {
    pub(crate) wide: Widening,
    pub(crate) seed: Seed,
    /// The number by which the ranges above choose its features.
    kind: u64,
    pub(crate) stage: Stage,
    pub(crate) genesis: GenesisFile,
    /// The keys of the founders, and then of the spares.
    pub(crate) keys: Vec<Key>,
    pub(crate) settings: Settings,
    /// Processes take turns to run for this long, so it is also the least that a packet takes.
    pub(crate) tick: Duration,
    pub(crate) jitter: Duration,
    /// Sometimes shorter than a round trip and sometimes longer, so either may win their race.
    pub(crate) sync_time: Duration,
    /// Where checks take time they queue, and those who are not on duty stand by.
    pub(crate) check_time: Duration,
    /// If the network has a bridge. It is deployed once the genesis file is complete.
    pub(crate) ethereum: Option<Ethereum>,
}

impl Plot {
    pub(crate) fn draw(seed: Seed) -> Self {
        let (kind, draws) = (kind_of(seed), &mut seed.draws("plot", 0));
        let size = pick(draws, [3, 3, 3, 3, 3, 5, 5, 5, 5, 7]);
        let (is_wide, extra) = (WIDE_SEEDS.contains(&kind), &mut seed.draws("wide", 0));
        let [casualties, churn, half_disks, has_old_disks, has_odd_size, relocations] =
            [0.6, 0.5, 0.3, 0.4, 0.25, 0.5].map(|chance| is_wide && extra.random_bool(chance));
        let ambushes = AIMED_SEEDS.contains(&kind);
        let has_restores = RESTORE_SEEDS.contains(&kind);
        let churn = churn || ambushes || has_restores;
        let wide = Widening { casualties, churn, half_disks, relocations, ambushes };
        let size = if has_odd_size { pick(extra, [1, 2, 4, 4, 6]) } else { size };
        let size = if has_restores { pick(extra, [1, 1, 2, 3, 3, 3, 3, 5]) } else { size };
        // A smaller network is one that release 0.3 founded, which has no bridge, and no spans before an amendment.
        let size = if draws_its_kind(seed) { size.max(3) } else { size };
        let spares = if churn { 2 * SPARES } else { SPARES };
        let [tick, jitter, sync_time] = [[4, 5, 10], [0, 5, 30], [1, 10, 40]]
            .map(|choices| Duration::from_millis(pick(draws, choices)));

        let mut scenario = scenario(size, draws);
        (scenario.seed, scenario.duration) = (seed.0, CHAOS);
        (scenario.network.rtt, scenario.network.jitter) = (4 * tick + 2 * sync_time, 2 * jitter);
        fit_to_kind(&mut scenario, seed, extra);
        let stage = stage(scenario, seed, draws);

        let key = |number| Key::from_seed(&seed.bytes("coordinator", number));
        let keys: Vec<_> = (0..size + spares).map(key).collect();
        let mut rules = rules(draws);
        if checks_stakes(kind) {
            // A daemon needs the usual times to get past a failed coordinator.
            let lease_allowance = Rules::default().lease_allowance;
            rules = Rules { lease_allowance, ..rules };
        }
        if AMENDMENT_SEEDS.contains(&kind) {
            // A notice period outlasts every open lease, and should end while the faults go on.
            rules.unbonding_delay = Span::seconds(2);
            rules.scheduler.first_expiry = rules.scheduler.expiry;
        }
        let mut genesis = stage.genesis("simulation", rules);
        genesis.coordinators = (0..size as usize).map(|it| member(it, &keys[it])).collect();
        if size as usize <= Membership::SMALL_ERA {
            // Release 0.3 founded it, so it may grow.
            genesis.version = 3;
        }
        genesis.old_disks = has_old_disks.then(|| extra.random_range(0..=(size as u8 - 1) / 2));

        let settings = Settings {
            retention: Duration::from_secs(pick(draws, [0, 2, 10])),
            snapshot_after_bytes: pick(draws, [1, 20_000, 100_000]),
            trust_disk: false,
        };
        let check_time = Duration::from_millis(pick(draws, [0, 0, 15, 80]));
        if is_wide {
            tracing::info!(size, ?wide, old_disks = ?genesis.old_disks, "a wide seed");
        }
        Self {
            wide,
            seed,
            kind,
            stage,
            genesis,
            keys,
            settings,
            tick,
            jitter,
            sync_time,
            check_time,
            ethereum: None,
        }
    }

    pub(crate) fn has_failing_disks(&self) -> bool {
        FAILING_DISK_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_workers(&self) -> bool {
        has_workers(self.seed, self.kind)
    }

    pub(crate) fn has_troubled_drains(&self) -> bool {
        DRAIN_SEEDS.contains(&self.kind)
    }

    /// What the first founder tells provers that is not so.
    pub(crate) fn lie(&self) -> Option<Lie> {
        let lies = [Lie::NO_PUSHES, Lie::FALSE_PUSHES, Lie::FALSE_CHILDREN, Lie::SWAPPED_NOTICES];
        let has_liar = TIGHT_SEEDS.contains(&self.kind) && self.kind % 4 == 2;
        has_liar.then(|| pick(&mut self.seed.draws("lie", 0), lies))
    }

    pub(crate) fn checks_stakes(&self) -> bool {
        checks_stakes(self.kind)
    }

    pub(crate) fn drops_long_packets(&self) -> bool {
        LONG_PACKET_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_thin_lines(&self) -> bool {
        THIN_LINE_SEEDS.contains(&self.seed.0)
    }

    pub(crate) fn strands_proofs(&self) -> bool {
        STRANDING_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_history_stores(&self) -> bool {
        STORE_SEEDS.contains(&self.kind) || adds_to_rollbacks(self.seed, self.kind, "stores")
    }

    pub(crate) fn has_rollbacks(&self) -> bool {
        ROLLBACK_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_slow_hosts(&self) -> bool {
        SLOW_HOST_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_programs(&self) -> bool {
        PROGRAM_SEEDS.contains(&self.kind)
    }

    pub(crate) fn has_amendments(&self) -> bool {
        AMENDMENT_SEEDS.contains(&self.kind)
    }

    pub(crate) fn is_wide(&self) -> bool {
        WIDE_SEEDS.contains(&self.kind) || self.has_restores()
    }

    pub(crate) fn has_restores(&self) -> bool {
        RESTORE_SEEDS.contains(&self.kind)
    }

    pub(crate) fn is_hostile(&self) -> bool {
        HOSTILE_SEEDS.contains(&self.kind)
    }

    /// The proof system of every rollup.
    pub(crate) fn system(&self) -> SystemName {
        self.stage.cast.rollups[0].group.system
    }

    pub(crate) fn has_spans(&self) -> bool {
        has_spans(self.seed)
    }

    pub(crate) fn has_bridge(&self) -> bool {
        BRIDGE_SEEDS.contains(&self.seed.0)
    }

    /// The accounts that begin with money.
    pub(crate) fn funded(&self) -> impl Iterator<Item = Address> {
        self.ethereum.as_ref().map_or(&self.genesis.balances, |it| &it.opening).keys().copied()
    }

    /// How many times longer `job` takes than its operator has declared.
    pub(crate) fn understatement(&self, job: JobId) -> f64 {
        let is_cast = self.stage.cast.rollups.iter().any(|it| it.name == job.batch.rollup);
        let draws = &mut self.seed.draws(&format!("work of {}", job.batch), 0);
        let factor = pick(draws, [0.05, 1.0, 1.0, 1.0, 1.0, 4.0, 12.0, 30.0]);
        let is_struck = job.position.level == 0 && (job.position.index == 0 || draws.random());
        if is_cast && is_struck { factor } else { 1.0 }
    }

    pub(crate) fn address(&self, node: usize) -> Address {
        self.keys[node].address()
    }

    /// How many founders there are.
    pub(crate) fn size(&self) -> usize {
        self.genesis.coordinators.len()
    }

    pub(crate) fn largest_minority(&self) -> usize {
        (self.size() - 1) / 2
    }
}

fn stage(mut scenario: Scenario, seed: Seed, draws: &mut Draws) -> Stage {
    if has_spans(seed) {
        allow_spans(&mut scenario, &mut seed.draws("spans", 0));
        return Stage::new(scenario, Pace::REAL);
    }
    let mut stage = Stage::new(scenario, Pace::REAL);
    let depth = Depth::new(draws.random_range(1..=3)).expect("that is not too deep");
    stage.cast.rollups.iter_mut().for_each(|rollup| rollup.group.depth = Some(depth));
    if UNEVEN_SEEDS.contains(&seed.0) {
        let trees = [1, 11].map(|leaves| Tree::new(leaves).expect("that is a tree"));
        stage.cast.rollups.iter_mut().for_each(|it| it.group.leaves = Some(Leaves(trees)));
    }
    stage
}

fn has_spans(seed: Seed) -> bool {
    SPAN_SEEDS.contains(&seed.0) || draws_its_kind(seed) && seed.draws("has spans", 0).random()
}

fn draws_its_kind(seed: Seed) -> bool {
    SPAN_SEEDS.contains(&seed.0) || BRIDGE_SEEDS.contains(&seed.0)
}

/// The seed itself, or for one with spans or a bridge a seed of any other kind.
fn kind_of(seed: Seed) -> u64 {
    if !draws_its_kind(seed) {
        return seed.0;
    }
    let draws = &mut seed.draws("kind", 0);
    let kinds = [
        0..WIDE_SEEDS.start,
        WIDE_SEEDS,
        HOSTILE_SEEDS,
        RESTORE_SEEDS,
        FAILING_DISK_SEEDS,
        WORKER_SEEDS,
        STRANDING_SEEDS,
        PROGRAM_SEEDS,
        TIGHT_SEEDS,
        TIGHT_SEEDS,
        AMENDMENT_SEEDS,
        STORE_SEEDS,
        SLOW_HOST_SEEDS,
        ROLLBACK_SEEDS,
        LONG_PACKET_SEEDS,
    ];
    // A bridge has most to fear from these.
    let bridged = [AIMED_SEEDS, RESTORE_SEEDS, ROLLBACK_SEEDS, ROLLBACK_SEEDS, ROLLBACK_SEEDS];
    let added = bridged.into_iter().filter(|_| BRIDGE_SEEDS.contains(&seed.0));
    let kinds = Vec::from_iter(kinds.into_iter().chain(added));
    let kind = kinds.choose(draws).expect("there are kinds").clone();
    draws.random_range(kind)
}

/// Gives the rollups the recursive stand-in and larger trees, and all but the farm's machines the slots for spans.
fn allow_spans(scenario: &mut Scenario, draws: &mut Draws) {
    let depth = Depth::new(draws.random_range(2..=4)).expect("that is not too deep");
    let trees = [1, 19].map(|leaves| Tree::new(leaves).expect("that is a tree"));
    let leaves = draws.random_bool(0.5).then_some(Leaves(trees));
    for rollup in &mut scenario.rollups {
        (rollup.system, rollup.depth, rollup.leaves) =
            (StandIn::recursive_name(), Some(depth), leaves);
    }
    for group in scenario.provers.iter_mut().filter(|it| it.machines == 1) {
        group.slots = pick(draws, [2, 4, 4, 8]);
    }
    if draws.random_ratio(1, 3) {
        scenario.work.witness_bytes = pick(draws, [1_000, PLACED_BYTES]);
    }
}

fn has_workers(seed: Seed, kind: u64) -> bool {
    WORKER_SEEDS.contains(&kind)
        || TIGHT_SEEDS.contains(&kind) && kind % 2 == 1
        || adds_to_rollbacks(seed, kind, "workers")
}

fn adds_to_rollbacks(seed: Seed, kind: u64, feature: &str) -> bool {
    ROLLBACK_SEEDS.contains(&kind) && seed.draws(feature, 0).random_ratio(1, 3)
}

fn checks_stakes(kind: u64) -> bool {
    [HOSTILE_SEEDS, WORKER_SEEDS, STRANDING_SEEDS, TIGHT_SEEDS]
        .iter()
        .any(|seeds| seeds.contains(&kind))
}

pub(crate) fn pick<T: Copy, const N: usize>(draws: &mut Draws, choices: [T; N]) -> T {
    *choices.choose(draws).expect("there is a choice")
}

pub(crate) fn member(number: usize, key: &Key) -> Member {
    Member {
        address: key.address(),
        rpc_url: format!("http://node-{number}:1"),
        peer: format!("node-{number}:2"),
    }
}

/// Short enough that leases, verdicts and unbonding all run out within a run.
fn rules(draws: &mut Draws) -> Rules {
    Rules {
        policy: pick(draws, [Policy::Race, Policy::Race, Policy::Timeout, Policy::Duplicate]),
        reading_interval: Span(pick(draws, [250, 500])),
        lease_allowance: Span::seconds(pick(draws, [2, 5])),
        slash_delay: Span::seconds(pick(draws, [3, 5])),
        verdict_lifetime: Span::seconds(pick(draws, [6, 15])),
        make_good: Span::seconds(10),
        unbonding_delay: Span::seconds(10),
        ..Rules::default()
    }
}

/// Gives the load the windows, proofs and witnesses that its kind of seed is about.
fn fit_to_kind(scenario: &mut Scenario, seed: Seed, extra: &mut Draws) {
    let kind = kind_of(seed);
    if PROGRAM_SEEDS.contains(&kind) {
        scenario.work.witness_bytes = pick(extra, [0, 1_000, 10_000]);
    }
    if TIGHT_SEEDS.contains(&kind) {
        let window = Duration::from_secs(extra.random_range(4..=6));
        scenario.rollups.iter_mut().for_each(|rollup| rollup.window = window);
        // The short merges are proved before their offers come, and the long ones after.
        scenario.work.merge = Duration::from_millis(pick(extra, [2, 10, 40, 300]));
    }
    if STRANDING_SEEDS.contains(&kind) {
        scenario.work.proof_bytes = PLACED_BYTES;
    }
    if THIN_LINE_SEEDS.contains(&seed.0) {
        scenario.work.proof_bytes = 5 * PLACED_BYTES;
    }
    if has_workers(seed, kind) {
        scenario.work.proof_bytes = PLACED_BYTES;
        scenario.work.witness_bytes = pick(extra, [0, 0, PLACED_BYTES]);
    }
}

fn scenario(coordinators: u64, draws: &mut Draws) -> Scenario {
    let mut scenario = Scenario::parse(include_str!("cast.toml"), Overrides::default())
        .expect("the cast is a valid scenario");
    scenario.coordinators = coordinators as usize;
    scenario.work.proof_bytes = pick(draws, [0, 0, 10_000]);
    for rollup in &mut scenario.rollups {
        rollup.window = Duration::from_secs(draws.random_range(4..=20));
        rollup.backlog_limit = draws.random_range(1..=4);
    }
    scenario
}
