//! What readers are told of provers' records. It decides nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use coppice_proof::{Address, MachineName, SystemName};
use coppice_scheduler::Ratio;
use serde::{Deserialize, Serialize};

use super::outlook::Demand;
use super::prover::Machine;
use super::{Outlook, Prover};
use crate::{AccountView, Amount, LeaseTime, Market, Pot, ProverView, Standing, Tally};

/// How an account is doing as a prover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProverReport {
    /// Its money.
    pub account: AccountView,
    /// Set once it has announced itself.
    pub prover: Option<ProverView>,
    /// One for each proof system that it runs: the mean over its machines.
    pub performance: Vec<Performance>,
    /// Why it is or is not getting work. That of a farm is its best machine's.
    pub outlook: Outlook,
    /// The same in a sentence or two, with the figures, and what to do about it. A farm's has a line
    /// for each outlook that any of its machines has.
    pub explanation: String,
    /// The present lease time.
    pub lease_time: LeaseTime,
    /// Its machines, in the order in which they first announced themselves.
    pub machines: Vec<MachineReport>,
}

/// How one of a prover's machines is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineReport {
    /// Its name, if it has one.
    pub name: Option<MachineName>,
    /// How many jobs it can hold.
    pub slots: u32,
    /// How many it holds.
    pub busy_slots: u32,
    /// One for each proof system that it runs.
    pub performance: Vec<Performance>,
    /// Why it is or is not getting work.
    pub outlook: Outlook,
    /// The same in a sentence or two.
    pub explanation: String,
    /// What it has done so far.
    pub tally: Tally,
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

impl Market {
    /// How an account is doing as a prover. Any address has a report.
    pub fn prover_report(&self, address: Address) -> ProverReport {
        let machines = self.provers.find(address).map_or(0..0, Prover::indexes);
        self.report_on(address, machines, self.prover(address))
    }

    /// The same report, as if the account had only this machine.
    pub fn machine_report(&self, address: Address, name: Option<MachineName>) -> ProverReport {
        let index = self.provers.find(address).and_then(|prover| prover.index_of(name));
        let machines = index.map_or(0..0, |index| index..index + 1);
        self.report_on(address, machines, self.machine(address, name))
    }

    fn report_on(
        &self,
        address: Address,
        indexes: Range<u16>,
        view: Option<ProverView>,
    ) -> ProverReport {
        let (prover, demand) = (self.provers.find(address), self.demand());
        let report = |prover: &Prover, index| {
            let (outlook, explanation) = self.outlook(address, prover, index, &demand);
            let performance = self.performance(prover, index..index + 1, &demand);
            let &Machine { name, slots, busy_slots, tally, .. } = prover.machine(index);
            MachineReport { name, slots, busy_slots, performance, outlook, explanation, tally }
        };
        let machines = prover.iter().flat_map(|it| indexes.clone().map(|index| report(it, index)));
        let machines = Vec::from_iter(machines);
        let (outlook, explanation) =
            sum_up(&machines).unwrap_or_else(|| self.before_start(address));
        ProverReport {
            account: self.account(address),
            prover: view,
            performance: prover.map_or(Vec::new(), |it| self.performance(it, indexes, &demand)),
            outlook,
            explanation,
            lease_time: self.lease_time(),
            machines,
        }
    }

    /// The first `limit` provers whose address is `from` or higher.
    pub fn provers(&self, from: Address, limit: usize) -> ProverPage {
        let demand = self.demand();
        let summarize = |(address, prover): (Address, &Prover)| ProverSummary {
            address,
            standing: prover.best_standing(prover.indexes()),
            slots: prover.machines.iter().map(|machine| machine.slots).sum(),
            busy_slots: prover.slots.busy,
            stake: self.ledger.amount(Pot::Stake(address)),
            tally: prover.tally,
            performance: self.performance(prover, prover.indexes(), &demand),
        };
        let mut rest = self.provers.starting_at(from);
        let provers = rest.by_ref().take(limit).map(summarize).collect();
        let next = rest.next().map(|(address, _)| address);
        ProverPage { provers, next, total: self.provers.count() }
    }

    fn demand(&self) -> Demand {
        let mut demand = Demand::new();
        for rollup in self.rollups.iter().filter(|rollup| rollup.backlog() > 0) {
            let oldest = self.batch_id(rollup.registration.name, rollup.next_final);
            let Some(batch) = oldest.map(|id| self.rollups.batch(id)) else { continue };
            let kinds = demand.entry(batch.profile.system).or_default();
            kinds
                .entry((batch.needs(), batch.tariff.declared_price()))
                .or_default()
                .push(batch.id());
        }
        demand
    }

    /// For each system, the mean over those of the machines that run it.
    fn performance(
        &self,
        prover: &Prover,
        machines: Range<u16>,
        demand: &Demand,
    ) -> Vec<Performance> {
        let mean = |values: Vec<Ratio>| {
            values.iter().map(|it| it.thousandths()).sum::<u64>().checked_div(values.len() as u64)
        };
        let in_system = |system| {
            let runs = |&index: &u16| prover.machine(index).systems().any(|it| it == system);
            let measure = |index| self.scheduler.measurement(system, prover.id(index));
            let measured = Vec::from_iter(machines.clone().filter(runs).map(measure));
            let usual = self.scheduler.usual_pace(system).thousandths();
            Some(Performance {
                system,
                pace: mean(measured.iter().filter_map(|it| it.pace).collect()),
                usual_pace: demand.contains_key(&system).then_some(usual),
                reliability: mean(measured.iter().map(|it| it.reliability).collect())?,
            })
        };
        self.systems.iter().copied().filter_map(in_system).collect()
    }
}

/// The best machine's outlook, and an explanation that is true of all the `machines`.
fn sum_up(machines: &[MachineReport]) -> Option<(Outlook, String)> {
    if let [only] = machines {
        return Some((only.outlook, only.explanation.clone()));
    }
    let mut groups = BTreeMap::new();
    for machine in machines {
        groups.entry(machine.outlook).or_insert((machine, 0)).1 += 1;
    }
    let lines = groups.iter().rev().map(|(outlook, (first, count))| {
        let name = first.name.map_or("the one with no name".into(), |name| name.to_string());
        format!(
            "{outlook}: {count} of {} machines, such as {name}. {}",
            machines.len(),
            first.explanation
        )
    });
    Some((*groups.last_key_value()?.0, Vec::from_iter(lines).join("\n")))
}
