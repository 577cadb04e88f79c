//! A lease has one holder, and a job has no more live leases than its policy allows.
//!
//! A holder is one machine. Two machines of one prover may race each other, under two leases.
//! A span is a lease of each of its jobs.

use std::time::Duration;

use coppice_market::{LeaseOutcome, Policy};
use itertools::Itertools;

use super::fair_slashes::earliest_expiry;
use super::{Findings, Promise};
use crate::history::story::{JobStory, LeaseStory, Story};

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
        let longest_from = first_longest_attempt(job, policy);
        let may_be_longest =
            |it: &LeaseStory| longest_from.is_some_and(|from| from <= it.id.attempt);
        let shorter = job.leases.iter().filter(|it| !may_be_longest(it)).chain(&job.above);
        let shorter = most_live(shorter, story);
        let counts = [(shorter, policy), (most_live_leases(job, story), policy.for_lease(true))];
        if let Some((live, _)) = counts.iter().find(|(live, by)| *live > by.most_live_leases()) {
            found.add(format!("{} had {live} live leases under the {policy} policy", job.id));
        }
    }
}

/// The first attempt that a panel can have offered beyond the bound of the `policy`: the job has been
/// given back, and has had the timeouts that make its leases as long as they can be.
fn first_longest_attempt(job: &JobStory, policy: Policy) -> Option<u32> {
    // By the default rules each timeout adds half of 1.3 or 1.1 times the time to due, up to 16 times.
    let needed = match policy {
        Policy::Race => return None,
        Policy::Timeout => 23,
        Policy::Duplicate => 28,
    };
    job.leases.iter().find(|it| it.give_back_sent.is_some())?;
    let mut timeouts = 0;
    (1..).find(|next| {
        timeouts += most_timeouts(job.leases.iter().find(|it| it.id.attempt == next - 1));
        timeouts >= needed
    })
}

/// An expiry counts as one timeout, and a give-back as up to two. An unseen attempt may have had both.
fn most_timeouts(lease: Option<&LeaseStory>) -> u32 {
    let settled = lease.filter(|it| it.give_back_sent.is_none() && it.revised.is_none());
    match settled.and_then(LeaseStory::outcome) {
        None | Some(LeaseOutcome::GivenBack) => 3,
        Some(LeaseOutcome::Lapsed) => 0,
        Some(_) => 1,
    }
}

/// The most leases of `job` that were certainly live at one moment.
///
/// A valid proof ends no term here. Nothing is granted after a win, so terms that overlap later were all live at the win.
pub(crate) fn most_live_leases(job: &JobStory, story: &Story) -> usize {
    most_live(job.covering(), story)
}

/// The first amnesty after the lease's claim, unless the lease is known to have outlived it.
fn excused_at(lease: &LeaseStory, story: &Story) -> Option<Duration> {
    let is_excused = lease.outcome().is_none_or(|outcome| outcome == LeaseOutcome::Excused)
        && lease.rewards.is_empty()
        && lease.slashes.is_empty();
    let claimed = lease.claim_sent.filter(|_| is_excused)?;
    story.amnesties.iter().copied().find(|at| claimed <= *at)
}

fn most_live<'a>(leases: impl Iterator<Item = &'a LeaseStory> + Clone, story: &Story) -> usize {
    let term = |lease: &LeaseStory| {
        let expiry = earliest_expiry(lease, story).or(Some(Duration::ZERO));
        let ends = [expiry, lease.forged_at(), lease.give_back_sent, excused_at(lease, story)];
        Some(lease.granted?.0..ends.into_iter().flatten().min()?)
    };
    let terms = leases.filter_map(term);
    let live_at = |moment| terms.clone().filter(|term| term.contains(&moment)).count();
    terms.clone().map(|term| live_at(term.start)).max().unwrap_or(0)
}
