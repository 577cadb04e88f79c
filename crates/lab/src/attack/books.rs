//! Who earned what and who waited, counted from the start of the attack.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Amount, BatchChange, Entry, Pot, Reason, Rules};
use coppice_proof::{Address, BatchId, Work};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::arena::{Arena, NEWCOMERS, SLOW_NEWCOMERS, is_attacker};
use crate::history::{Fact, Observation, Step};
use crate::report::Report;

/// What proving is taken to cost, as a share of what it pays. The market cannot know the truth.
const COST_OF_PROVING: f64 = 0.5;

/// What one party made.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Takings {
    /// Its rewards.
    pub rewards: Amount,
    /// The stake that it lost.
    pub slashed: Amount,
    /// What its proving cost it, at half the market's price.
    pub costs: Amount,
    /// What its rollups paid, after refunds.
    pub fees: Amount,
}

impl Takings {
    /// What is left when everything is paid for.
    pub(crate) fn profit(&self) -> i64 {
        self.rewards.0 as i64 - (self.slashed + self.costs + self.fees).0 as i64
    }
}

/// What came of one run, from the start of the attack.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// What the attacker made, under all its names.
    pub attacker: Takings,
    /// The attacker's share of the offers in the last fifth of the run.
    pub attacker_share_at_end: f64,
    /// The mean seal-to-final of the attacker's own batches, or 0 if it has none.
    pub attacker_mean_s: f64,
    /// What each other group of provers made.
    pub groups: BTreeMap<String, Takings>,
    /// The mean seal-to-final of everyone else's batches.
    pub mean_s: f64,
    /// The longest of them.
    pub max_s: f64,
    /// How many of them were marked late.
    pub late: u64,
    /// The longest that a newcomer waited for its first reward. Nothing if one was never paid.
    pub newcomer_wait_s: Option<f64>,
    /// The same for the newcomers that are half as fast as the fleet.
    pub slow_newcomer_wait_s: Option<f64>,
    /// The ordinary report, which covers the whole run.
    pub report: Report,
}

struct Member {
    group: String,
    joined: Duration,
    first_paid: Option<Duration>,
}

pub(super) struct Books<'run> {
    arena: &'run Arena,
    rules: &'run Rules,
    members: FxHashMap<Address, Member>,
    attacker: Takings,
    groups: BTreeMap<String, Takings>,
    /// The last offers and the seconds that batches took: the others' first, then the attacker's.
    last_offers: [u64; 2],
    seconds: [Vec<f64>; 2],
    seals: FxHashMap<BatchId, Duration>,
    late: u64,
}

impl<'run> Books<'run> {
    pub(super) fn new(arena: &'run Arena, rules: &'run Rules) -> Self {
        Self {
            arena,
            rules,
            members: FxHashMap::default(),
            attacker: Takings::default(),
            groups: BTreeMap::new(),
            last_offers: [0; 2],
            seconds: Default::default(),
            seals: FxHashMap::default(),
            late: 0,
        }
    }

    pub(super) fn observe(&mut self, &Observation { at, ref fact }: &Observation) {
        match fact {
            Fact::Joined { prover, group } => {
                let member = Member { group: group.clone(), joined: at, first_paid: None };
                self.members.insert(*prover, member);
            }
            _ if at < self.arena.start() => {}
            Fact::Entry(entry) => self.post(at, entry),
            Fact::Lease {
                prover,
                step: Step::Worked { work, .. } | Step::WorkedAhead { work, .. },
                ..
            } => {
                let work = Work(work.mul_f64(COST_OF_PROVING).as_millis() as u64);
                let costs = self.rules.price.scaled(work.0, 1_000);
                self.takings(*prover).costs += costs;
            }
            Fact::Lease { prover, step: Step::Offered { .. }, .. }
                if at + self.arena.start() >= self.arena.scenario.duration =>
            {
                self.last_offers[usize::from(is_attacker(&self.members[prover].group))] += 1;
            }
            Fact::Submitted(submitted) if submitted.answer.is_ok() => {
                self.seals.insert(submitted.batch, submitted.sealed);
            }
            Fact::Event { event, .. } => {
                let batch = event.batch.admission.batch;
                let own = is_attacker(batch.rollup.as_str());
                match (event.change, self.seals.get(&batch)) {
                    (BatchChange::Final, Some(&sealed)) => {
                        self.seconds[usize::from(own)].push((at - sealed).as_secs_f64());
                    }
                    (BatchChange::Late, Some(_)) => self.late += u64::from(!own),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn post(&mut self, at: Duration, &Entry { from, to, amount, reason, .. }: &Entry) {
        match (reason, from, to) {
            (Reason::Reward(lease), _, Pot::Balance(prover)) => {
                self.takings(prover).rewards += amount;
                self.members.entry(prover).and_modify(|it| _ = it.first_paid.get_or_insert(at));
                // A fee is its batch's rewards: the rest comes back.
                if is_attacker(lease.job.batch.rollup.as_str()) {
                    self.attacker.fees += amount;
                }
            }
            (Reason::HandlingFee(batch), ..) if is_attacker(batch.rollup.as_str()) => {
                self.attacker.fees += amount;
            }
            (Reason::Slash(_), Pot::Stake(prover) | Pot::Unbonding(prover), _) => {
                self.takings(prover).slashed += amount;
            }
            _ => {}
        }
    }

    fn takings(&mut self, prover: Address) -> &mut Takings {
        match &self.members[&prover].group {
            group if is_attacker(group) => &mut self.attacker,
            group => self.groups.entry(group.clone()).or_default(),
        }
    }

    fn longest_wait(&self, group: &str) -> Option<f64> {
        let mut members = self.members.values().filter(|member| member.group == group);
        members.try_fold(0.0, |longest, member| {
            Some((member.first_paid? - member.joined).as_secs_f64().max(longest))
        })
    }

    pub(super) fn close(self, report: Report) -> Outcome {
        let mean = |seconds: &[f64]| seconds.iter().sum::<f64>() / seconds.len().max(1) as f64;
        let ([others, own], [others_offers, own_offers]) = (&self.seconds, self.last_offers);
        Outcome {
            attacker: self.attacker,
            attacker_share_at_end: own_offers as f64 / (others_offers + own_offers).max(1) as f64,
            attacker_mean_s: mean(own),
            mean_s: mean(others),
            max_s: others.iter().copied().fold(0.0, f64::max),
            late: self.late,
            newcomer_wait_s: self.longest_wait(NEWCOMERS),
            slow_newcomer_wait_s: self.longest_wait(SLOW_NEWCOMERS),
            groups: self.groups,
            report,
        }
    }
}
