//! Turns a plan's ratios into a scenario's times and counts.

use super::{Class, Plan, Stream};
use crate::dice::{Dice, rounded};
use crate::scenario::{Fault, LEVELS, Network, Provers, Rollups, Scenario, Seconds, Work};

/// About how many batches a scenario seals. The simulator takes about 10 ms for each.
const BATCHES: f64 = 90.0;
/// The share of its time that a prover with absences is online.
const ONLINE: f64 = 0.9;
/// A stalled lease holds its slot for twice its usual time, and at least this long.
const LEAST_LEASE: Seconds = 10.0;

impl Plan {
    pub(super) fn scenario(&self, seed: u32, dice: &mut Dice) -> Scenario {
        let Plan { spread, leaf_spread, proof_bytes, check, rtt, loss, .. } = *self;
        let (leaf, merge) = (rounded(self.leaf * self.speed), rounded(self.merge * self.speed));
        let mut scenario = Scenario {
            seed,
            work: Work { leaf, merge, spread, leaf_spread, proof_bytes, check },
            network: Network { rtt, jitter: rounded(rtt / 3.0), loss },
            ..Scenario::default()
        };
        let sizing = Sizing::new(self, &scenario);
        let rate: f64 = self.streams.iter().map(|stream| sizing.batches_per_second(stream)).sum();
        scenario.duration = (BATCHES / rate).round();
        let duration = scenario.duration;
        scenario.faults = (0..self.faults).map(|_| fault(duration, dice)).collect();
        let outage = scenario.faults.iter().map(outage).fold(0.0, f64::max);
        let rollups = |stream| sizing.rollups(stream, duration, outage, dice);
        scenario.rollups = self.streams.iter().map(rollups).collect();
        scenario.provers = self.classes.iter().map(|it| self.provers(it, duration, dice)).collect();
        scenario
    }

    fn provers(&self, class: &Class, duration: Seconds, dice: &mut Dice) -> Provers {
        let slots = self.slots * self.speed * class.share / class.speed;
        let total_machines = (slots / f64::from(class.slots)).ceil() as u32;
        let machines = class.machines.map(|machines| machines.min(total_machines));
        // The simulator and the reference draw different speeds. A narrow range gives a small
        // fleet about the same capacity in both.
        let range = if total_machines < 30 { 0.05 } else { dice.pick(&[0.1, 0.2, 0.2, 0.35]) };
        let uptime = self.absences.then(|| (self.leaf * dice.within(30.0..200.0)).round());
        Provers {
            name: class.name.clone(),
            count: total_machines.div_ceil(machines.unwrap_or(1)),
            speed: [1.0 - range, 1.0 + range].map(|factor| rounded(class.speed * factor)),
            slots: class.slots,
            machines,
            // Enough that stake never limits a prover: the reference has no money.
            stake: f64::from(class.slots * machines.unwrap_or(1) * dice.pick(&[20, 50])),
            stall: self.misses / 2.0,
            drag: self.misses / 2.0,
            join: class.join.map(|share| (share * duration).round()),
            leave: class.leave.map(|share| (share * duration).round()),
            uptime,
            downtime: uptime.map(|uptime| (uptime * (1.0 - ONLINE) / ONLINE).round()),
            ..Provers::default()
        }
    }
}

struct Sizing<'a> {
    plan: &'a Plan,
    overhead: Seconds,
    /// The slots that are online, at the main speed.
    slots: f64,
}

impl<'a> Sizing<'a> {
    fn new(plan: &'a Plan, scenario: &Scenario) -> Self {
        let slots = plan.slots * if plan.absences { ONLINE } else { 1.0 };
        Sizing { plan, overhead: scenario.job_overhead(), slots }
    }

    /// The time for which one batch fills the whole fleet.
    fn batch_time(&self, stream: &Stream) -> Seconds {
        let slot_time = |proving: Seconds| {
            let usual = proving * stream.weight + self.overhead;
            let retries = self.plan.misses / (1.0 - self.plan.misses);
            usual + retries * LEAST_LEASE.max(2.0 * usual)
        };
        let (leaf, merge) = (slot_time(self.plan.leaf), slot_time(self.plan.merge));
        Work { leaf, merge, ..Work::default() }.batch() / self.slots
    }

    fn load(&self, stream: &Stream) -> f64 {
        self.plan.load * stream.share / self.plan.streams.iter().map(|it| it.share).sum::<f64>()
    }

    fn batches_per_second(&self, stream: &Stream) -> f64 {
        self.load(stream) / self.batch_time(stream)
    }

    /// The time for which the batches that a stream seals together fill the whole fleet.
    fn seal_time(&self, stream: &Stream) -> Seconds {
        let together = stream.burst * if stream.stagger { 1 } else { stream.count };
        f64::from(together) * self.batch_time(stream)
    }

    /// An estimate of seal-to-final: the critical path, with its slowest jobs and a stall or two,
    /// and the wait for slots.
    fn time_needed(&self, stream: &Stream) -> Seconds {
        let Plan { leaf, merge, spread, leaf_spread, misses, ref streams, .. } = *self.plan;
        let levels = f64::from(LEVELS);
        let longest_leaf = leaf * (1.0 + 6.0 * leaf_spread.unwrap_or(0.0).powf(1.5));
        let proving = (longest_leaf + levels * merge) * stream.weight;
        let path = proving * (1.0 + 1.5 * spread + 5.0 * misses) + (levels + 1.0) * self.overhead;
        let ahead = streams.iter().filter(|other| stream.patient || !other.patient);
        let queue: Seconds = ahead.map(|other| self.seal_time(other)).sum();
        let urgent_load: f64 =
            streams.iter().filter(|it| !it.patient).map(|it| self.load(it)).sum();
        path + if stream.patient { queue / (1.0 - urgent_load) } else { queue }
    }

    fn rollups(&self, stream: &Stream, duration: f64, outage: f64, dice: &mut Dice) -> Rollups {
        let Stream { count, burst, stagger, weight, hurry, .. } = *stream;
        let every = rounded(f64::from(count * burst) / self.batches_per_second(stream));
        let window = (self.time_needed(stream) * stream.slack + 1.25 * outage).ceil();
        let start = if stream.patient { dice.uniform([0.0, 0.5]) } else { dice.pick(&[0.0, 0.3]) };
        Rollups {
            name: stream.name.clone(),
            count,
            every,
            burst,
            start: rounded(start * every.min(duration)),
            stagger,
            transactions: dice.pick(&[300, 2_000]),
            window,
            // A rollup whose batches are all on time never reaches this limit.
            backlog_limit: 2 * burst * ((window / every).ceil() as u32 + 1),
            weight,
            hurry,
            leaves: None,
        }
    }
}

fn fault(duration: Seconds, dice: &mut Dice) -> Fault {
    let (kind, target, share) = dice.pick(&[
        ("kill", Some("leader"), None),
        ("kill", Some("minority"), None),
        ("kill", Some("all"), None),
        ("pause", Some("leader"), None),
        ("pause", Some("all"), None),
        ("isolate", Some("leader"), None),
        ("partition", Some("minority"), Some(0.4)),
        ("cut_provers", None, Some(0.5)),
        ("cut_provers", None, Some(0.9)),
    ]);
    let at = (duration * dice.uniform([0.1, 0.9])).round();
    Fault { at, duration: dice.within(10.0..120.0).round(), kind, target, share }
}

/// The time that a fault may fairly cost a batch.
fn outage(fault: &Fault) -> Seconds {
    const ELECTION: Seconds = 3.0;
    let stopped = if fault.target == Some("all") { 1.0 } else { fault.share.unwrap_or(0.0) };
    ELECTION + stopped * fault.duration
}
