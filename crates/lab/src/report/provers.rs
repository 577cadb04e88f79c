//! What provers earned and lost, according to the ledger.

use std::collections::BTreeMap;

use coppice_market::Amount;
use coppice_proof::Address;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::history::story::{JobStory, Story};

/// How one group of provers fared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, derive_more::AddAssign)]
pub struct Earnings {
    /// Jobs for which its provers were rewarded.
    pub jobs_won: u64,
    /// All their rewards.
    pub rewards: Amount,
    /// Those over the rewards of all the groups.
    pub share_of_pay: f64,
    /// All the stake that they lost.
    pub slashed: Amount,
    /// How many of them joined and never won a job.
    pub provers_never_paid: u64,
}

#[derive(Default)]
pub(super) struct Payroll(FxHashMap<Address, Earnings>);

impl Payroll {
    pub(super) fn review(&mut self, job: &JobStory, story: &Story) {
        for lease in &job.leases {
            let earnings = self.0.entry(lease.prover).or_default();
            if !lease.rewards.is_empty() {
                let jobs = lease.span().jobs(story.tree(job.id.batch)).count();
                earnings.jobs_won += jobs.saturating_sub(job.paid_below.len()) as u64;
            }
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
        let pay: Amount = groups.values().map(|it| it.rewards).sum();
        for earnings in groups.values_mut() {
            earnings.share_of_pay = earnings.rewards.0 as f64 / pay.0.max(1) as f64;
        }
        groups
    }
}
