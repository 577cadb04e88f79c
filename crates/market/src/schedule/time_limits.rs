//! How long a prover gets: to claim, before it is raced, and before it is slashed.

use coppice_proof::{Address, JobId};

use crate::{Market, Policy, Span};

/// A lease is a second longer for each so many bytes that its job moves. That is a quarter of the
/// rate below which a client tries another coordinator, so there is time for it to do so.
const BYTES_PER_SECOND: u64 = 1_000_000;

/// The limits of one offer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeLimits {
    /// From the offer until it lapses.
    pub to_claim: Span,
    /// From the offer until the job may be raced.
    pub due: Span,
    /// From the claim until the bond is forfeit.
    pub allowed: Span,
}

impl Market {
    pub(super) fn time_limits(&self, job: JobId, prover: Address) -> TimeLimits {
        let (rules, batch) = (&self.rules, self.rollups.batch(job.batch));
        let (timing, record) =
            (self.timing(batch), self.fleet.record(prover, batch.profile.system));
        let reference = rules.time_for(batch.manifest.work(job.position));
        let due = timing.due(record, reference, job.position) + rules.reading_interval.scaled(1, 2);
        // A rollup's own timing follows a jam too slowly, and races would only add to it.
        let due = due + (self.queue_delay().scaled(2, 1) - timing.overhead());
        // A job that keeps expiring may be harder than it looks, so no limit is final.
        let expiries = u64::from(batch.contest(job.position).map_or(0, |contest| contest.expiries));
        let tight =
            |tenths| due.scaled(tenths + 5 * expiries, 10) + rules.lease_allowance.scaled(1, 10);
        let is_choked = timing.misses_are_common() && self.is_overloaded(batch.profile.system);
        let allowed = match rules.policy {
            // A stalled lease keeps its slot until expiry, and now slots are what is short. But slow
            // coordinators cause misses too, and an honest prover must outlast those.
            Policy::Race if is_choked && !record.is_new() => tight(15).max(rules.lease_allowance),
            // Nothing waits for expiry, so it can be generous: most of all to a newcomer, which
            // may be honest and ten times slower than the rest.
            Policy::Race => {
                let multiple = if record.is_new() { 10 } else { 2 };
                due.max(reference).scaled(multiple + expiries, 1) + rules.lease_allowance
            }
            // Here expiry is the only rescue, so it is as tight as honest provers can bear.
            Policy::Timeout => tight(13),
            Policy::Duplicate => tight(11),
        };
        let allowed = allowed + Span::seconds(batch.bytes_to_move(job.position) / BYTES_PER_SECOND);
        // An offer that lapses with its claim on the way is made again, and does no better.
        let jam = self.claim_delay().max(self.queue_delay()).min(rules.lease_allowance);
        let to_claim = timing.overhead().scaled(2, 1).max(jam.scaled(4, 1));
        TimeLimits { to_claim: to_claim.max(rules.offer_lifetime), due, allowed }
    }
}
