//! A job has one winner and one reward, and a lease is slashed at most once.

use coppice_market::LeaseOutcome;
use itertools::Itertools;

use super::{Findings, Promise};
use crate::history::story::{JobStory, LeaseStory, Story};

pub(super) struct PaidOnce;

impl Promise for PaidOnce {
    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        let entries: usize = job.leases.iter().map(|lease| lease.rewards.len()).sum();
        let rewards = entries + usize::from(job.reopened);
        if rewards > 1 {
            found.add(format!("{} was rewarded {rewards} times", job.id));
        }
        let mut winners = job.leases.iter().filter(|lease| lease.won_at().is_some());
        if let Some((first, second)) = winners.next_tuple() {
            found.add(format!("both {} and {} won", first.id, second.id));
        }
        let is_final = || story.batches.get(&job.id.batch).and_then(|batch| batch.seen_final);
        // A false notice may name a job that is not in the tree.
        if rewards == 0
            && !job.leases.is_empty()
            && is_final().is_some_and(|seen| story.is_audited(seen))
        {
            found.add(format!("{} was never rewarded, though its batch is final", job.id));
        }
        for lease in &job.leases {
            review_lease(lease, story, found);
        }
    }
}

fn review_lease(lease: &LeaseStory, story: &Story, found: &mut Findings) {
    let LeaseStory { id, prover, .. } = lease;
    let (rewarded, slashed) = (lease.rewarded(), lease.slashed());
    if !lease.rewards.is_empty() {
        if lease.valid_proof_sent.is_none() && story.provers.contains_key(prover) {
            found.add(format!("{prover} was rewarded for {id} without sending a valid proof"));
        }
        if let Some(outcome) = lease.outcome()
            && outcome != (LeaseOutcome::Won { reward: rewarded })
        {
            found.add(format!("{id} ended as \"{outcome}\", but was paid {rewarded}"));
        }
    }
    // One slash makes two entries if it reaches unbonding stake, but never two from one pot.
    if !lease.slashes.iter().map(|slash| slash.from_unbonding).all_unique() {
        found.add(format!("{id} was slashed more than once"));
    }
    if let Some(LeaseOutcome::Expired { slashed: told } | LeaseOutcome::Forged { slashed: told }) =
        lease.outcome()
        && slashed > told
    {
        found.add(format!("{id} lost {slashed}, though its prover was told {told}"));
    }
}
