//! What readers are told of provers' records. It decides nothing.

use std::collections::BTreeMap;

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use super::{Outlook, Timing};
use crate::prover::Prover;
use crate::{AccountView, Amount, LeaseTime, Market, Pot, ProverView, Standing, Tally};

/// How an account is doing as a prover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverReport {
    /// Its money.
    pub account: AccountView,
    /// Set once it has announced itself.
    pub prover: Option<ProverView>,
    /// One for each proof system that it runs.
    pub performance: Vec<Performance>,
    /// Why it is or is not getting work.
    pub outlook: Outlook,
    /// The same in a sentence or two, with the figures, and what to do about it.
    pub explanation: String,
    /// The present lease time.
    pub lease_time: LeaseTime,
}

/// What the market has measured of a prover in one proof system, in thousandths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Performance {
    /// The proof system.
    pub system: SystemName,
    /// Its time over the reference prover's, once it has delivered a proof. Lower is faster.
    pub pace: Option<u64>,
    /// The same for the provers that take the system's leaves, while some batch is open.
    pub usual_pace: Option<u64>,
    /// Roughly, the chance that it delivers its next job on time.
    pub reliability: u64,
}

/// Provers in order of address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverPage {
    /// The provers.
    pub provers: Vec<ProverSummary>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Address>,
    /// How many provers have ever announced themselves.
    pub total: u64,
}

/// One line about a prover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverSummary {
    /// Its account.
    pub address: Address,
    /// Whether it can be offered a job.
    pub standing: Standing,
    /// How many jobs it can hold.
    pub slots: u32,
    /// How many it holds.
    pub busy_slots: u32,
    /// Its stake, bonds included.
    pub stake: Amount,
    /// What it has done so far.
    pub tally: Tally,
    /// One for each proof system that it runs.
    pub performance: Vec<Performance>,
}

/// For each system with a batch open, the timing of the open rollup that has offered most leaves.
pub(super) type Demand<'a> = BTreeMap<SystemName, &'a Timing>;

impl Market {
    /// How an account is doing as a prover. Any address has a report.
    pub fn prover_report(&self, address: Address) -> ProverReport {
        let (prover, demand) = (self.fleet.find(address), self.demand());
        let (outlook, explanation) = self.outlook(address, &demand);
        ProverReport {
            account: self.account(address),
            prover: self.prover(address),
            performance: prover.map_or(Vec::new(), |prover| performance(prover, &demand)),
            outlook,
            explanation,
            lease_time: self.lease_time(),
        }
    }

    /// The first `limit` provers whose address is `from` or higher.
    pub fn provers(&self, from: Address, limit: usize) -> ProverPage {
        let demand = self.demand();
        let summarize = |(address, prover): (Address, &Prover)| ProverSummary {
            address,
            standing: prover.standing(),
            slots: prover.slots,
            busy_slots: prover.busy_slots,
            stake: self.ledger.amount(Pot::Stake(address)),
            tally: prover.tally,
            performance: performance(prover, &demand),
        };
        let mut rest = self.fleet.starting_at(from);
        let provers = rest.by_ref().take(limit).map(summarize).collect();
        let next = rest.next().map(|(address, _)| address);
        ProverPage { provers, next, total: self.fleet.size() }
    }

    fn demand(&self) -> Demand<'_> {
        let mut demand = Demand::new();
        for rollup in self.rollups.iter().filter(|rollup| rollup.backlog() > 0) {
            let timing = &rollup.timing;
            let busiest = demand.entry(rollup.registration.profile.system).or_insert(timing);
            if timing.leaves_offered > busiest.leaves_offered {
                *busiest = timing;
            }
        }
        demand
    }
}

fn performance(prover: &Prover, demand: &Demand<'_>) -> Vec<Performance> {
    let measure = |&system: &SystemName| {
        let record = &prover.career(system).record;
        Performance {
            system,
            pace: (!record.is_new()).then(|| record.pace.thousandths()),
            usual_pace: demand.get(&system).map(|timing| timing.usual.thousandths()),
            reliability: record.doubt.reliability(),
        }
    };
    prover.systems.iter().map(measure).collect()
}
