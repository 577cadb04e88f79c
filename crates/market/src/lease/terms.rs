//! The terms of a new offer. Whatever the scheduler proposes, the premium is the one that was
//! escrowed, and the lease has a least time to expiry.

use bytes::Bytes;
use coppice_proof::{Address, MachineName};
use coppice_scheduler::Offer;

use super::{Lease, Phase};
use crate::batch::Batch;
use crate::votes::Votes;
use crate::{Amount, LeaseTime, Rules, Span};

/// A lease is a second longer for each so many bytes that its job moves. That is a quarter of the
/// rate below which a client tries another coordinator, so there is time for it to do so.
const BYTES_PER_SECOND: u64 = 1_000_000;
/// An offer waits for this many times as long as claims have been taking. One that lapses with its
/// claim on the way is made again, and does no better.
const CLAIM_DELAYS: u64 = 4;

impl Lease {
    /// The job's next attempt, offered `now` to this prover's machine, while requests wait for `delay`.
    pub(crate) fn offered(
        offer: &Offer,
        (prover, machine_name): (Address, Option<MachineName>),
        batch: &Batch,
        rules: &Rules,
        now: LeaseTime,
        delay: Span,
    ) -> Lease {
        let (job, delay) = (offer.job.position, delay.min(rules.lease_allowance));
        let work = batch.manifest.work(job);
        let premium = if offer.has_premium { rules.premium(work) } else { Amount::ZERO };
        let for_bytes = Span::seconds(batch.bytes_to_move(job) / BYTES_PER_SECOND);
        let for_checks = batch.time_for_checks(job);
        let time_allowed = offer.to_expiry.max(rules.least_time_allowed()) + for_bytes + for_checks;
        Lease {
            attempt: batch.contest(job).map_or(0, |contest| contest.next_attempt),
            prover,
            machine: offer.machine.index,
            machine_name,
            reward: rules.reward(work) + premium,
            bond: rules.bond(&batch.manifest, job),
            offered_at: now,
            lapses_at: now + delay.scaled(CLAIM_DELAYS, 1).max(rules.offer_lifetime),
            due_at: now + offer.to_due.min(time_allowed),
            time_allowed,
            phase: Phase::Offered,
            hinted_by: None,
            postponed_until: LeaseTime::default(),
            was_protected: false,
            claim: Bytes::new(),
            votes: Votes::default(),
        }
    }
}
