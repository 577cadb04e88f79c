//! A lease has one holder, and a job has no more live leases than its policy allows.
//!
//! A holder is one machine. Two machines of one prover may race each other, under two leases.

use std::time::Duration;

use itertools::Itertools;

use super::fair_slashes::earliest_expiry;
use super::{Findings, Promise};
use crate::history::story::{JobStory, LeaseStory, Story};

/// By the default rules, a job's leases take at least so many attempts to grow as long as they can.
const ATTEMPTS_TO_LONGEST: u32 = 8;

pub(super) struct OneHolder;

impl Promise for OneHolder {
    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        for (first, second) in job.leases.iter().tuple_combinations() {
            if first.id == second.id {
                found.add(format!("both {} and {} had {}", first.prover, second.prover, first.id));
            }
        }
        for LeaseStory { id, prover, machines, .. } in &job.leases {
            if let [Some(first), Some(second)] = machines {
                found.add(format!("both machines {first} and {second} of {prover} had {id}"));
            }
        }
        let policy = story.run.rules.policy;
        let can_grow = job.leases.iter().any(|it| it.give_back_sent.is_some());
        let may_be_longest = |it: &LeaseStory| can_grow && it.id.attempt >= ATTEMPTS_TO_LONGEST;
        let shorter = most_live(job.leases.iter().filter(|it| !may_be_longest(it)), story);
        let counts = [(shorter, policy), (most_live_leases(job, story), policy.for_lease(true))];
        if let Some((live, _)) = counts.iter().find(|(live, by)| *live > by.most_live_leases()) {
            found.add(format!("{} had {live} live leases under the {policy} policy", job.id));
        }
    }
}

/// The most leases of `job` that were certainly live at one moment.
///
/// A valid proof ends no term here. Nothing is granted after a win, so terms that overlap later were all live at the win.
pub(crate) fn most_live_leases(job: &JobStory, story: &Story) -> usize {
    most_live(job.leases.iter(), story)
}

fn most_live<'a>(leases: impl Iterator<Item = &'a LeaseStory> + Clone, story: &Story) -> usize {
    let term = |lease: &LeaseStory| {
        let expiry = earliest_expiry(lease, story).or(Some(Duration::ZERO));
        let ends = [expiry, lease.forged_at(), lease.give_back_sent];
        Some(lease.granted?.0..ends.into_iter().flatten().min()?)
    };
    let terms = leases.filter_map(term);
    let live_at = |moment| terms.clone().filter(|term| term.contains(&moment)).count();
    terms.clone().map(|term| live_at(term.start)).max().unwrap_or(0)
}
