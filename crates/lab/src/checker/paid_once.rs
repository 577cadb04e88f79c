//! A job has one winner and one reward, and a lease is slashed at most once.
//!
//! A span's reward is for those of its jobs that no lower lease was rewarded for before.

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
            && job.above.iter().all(|span| span.rewards.is_empty())
            && is_final().is_some_and(|seen| story.is_audited(seen))
        {
            found.add(format!("{} was never rewarded, though its batch is final", job.id));
        }
        for lease in &job.leases {
            review_lease(lease, story, found);
        }
        if let Some(lease) = job.rewarded() {
            let is_earlier = |span: &&LeaseStory| {
                span.rewards.first().is_some_and(|it| it.serial < lease.rewards[0].serial)
            };
            for span in job.above.iter().filter(is_earlier) {
                found.add(format!("{} was rewarded, though {} had covered it", lease.id, span.id));
            }
            if !lease.span().is_single() {
                review_span(lease, job, story, found);
            }
        }
    }
}

/// A span earns its offer, less the rewards of the jobs that rivals won. A premium of one half may
/// go with any of its jobs, so that is known only within bounds.
fn review_span(span: &LeaseStory, job: &JobStory, story: &Story, found: &mut Findings) {
    let (offered, paid, lost) = (span.extent.reward.0, span.rewarded().0, job.paid_below.len());
    // A notice does not say whether its offer will have a premium.
    if span.offered.is_none() {
        return;
    }
    let is_fair = match story.share_paid_below(job) {
        _ if lost == 0 => paid == offered,
        None => paid < offered,
        Some(share) => {
            let [least, most] =
                [(1.0 - share) / 1.5, 1.0 - share / 1.5].map(|it| it * offered as f64);
            paid < offered && (least.floor()..=most.ceil()).contains(&(paid as f64))
        }
    };
    if !is_fair {
        let id = span.id;
        found
            .add(format!("{id} was paid {paid} of {offered}, after rivals won {lost} of its jobs"));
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
