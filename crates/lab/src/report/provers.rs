//! What provers earned and lost, according to the ledger.

use std::collections::BTreeMap;

use coppice_market::Amount;
use coppice_proof::Address;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::history::story::{JobStory, Story};

/// How one group of provers fared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, derive_more::AddAssign)]
pub struct Earnings {
    /// Jobs for which its provers were rewarded.
    pub jobs_won: u64,
    /// All their rewards.
    pub rewards: Amount,
    /// All the stake that they lost.
    pub slashed: Amount,
    /// How many of them joined and never won a job.
    pub provers_never_paid: u64,
}

#[derive(Default)]
pub(super) struct Payroll(FxHashMap<Address, Earnings>);

impl Payroll {
    pub(super) fn review(&mut self, job: &JobStory) {
        for lease in &job.leases {
            let earnings = self.0.entry(lease.prover).or_default();
            earnings.jobs_won += lease.rewards.len() as u64;
            earnings.rewards += lease.rewarded();
            earnings.slashed += lease.slashed();
        }
    }

    pub(super) fn by_group(&self, story: &Story) -> BTreeMap<String, Earnings> {
        let names = story.run.scenario.provers.iter().map(|group| group.name.clone());
        let mut groups: BTreeMap<_, _> = names.map(|name| (name, Earnings::default())).collect();
        for (prover, group) in &story.provers {
            let earnings = self.0.get(prover).copied().unwrap_or_default();
            let provers_never_paid = u64::from(earnings.jobs_won == 0);
            *groups.entry(group.clone()).or_default() +=
                Earnings { provers_never_paid, ..earnings };
        }
        groups
    }
}
