//! How many offers go out, and whose go first while the coordinators cannot take them all.

use coppice_proof::JobId;
use coppice_scheduler::Offer;

use crate::Market;

/// The log waits for so many offers: up to 60 ms in a fleet of 100,000.
/// The next command, such as a claim of one, makes more.
const MAX_OFFERS_PER_COMMAND: u64 = 512;

impl Market {
    /// Makes the offers that the scheduler proposes, while the coordinators could check their proofs.
    /// A proposal that breaks the rules is a bug, but it delays only its own job.
    pub(crate) fn make_offers(&mut self) {
        let horizon = self.clock.lease_time() + self.rules.check_burst();
        let mut turns = 0..MAX_OFFERS_PER_COMMAND;
        self.scheduler.catch_up();
        while turns.next().is_some()
            && self.backpressure.has_time(horizon)
            && let Some(offer) = self.scheduler.next_offer(|it| {
                !self.governance.is_suspended(it) && self.backpressure.has_time_for(it, horizon)
            })
        {
            let offer = self.share_checks(offer);
            self.make_way(offer.job);
            let offer = self.widen(offer);
            let prover = self.provers.address(offer.machine.prover);
            let prover = prover.filter(|&it| self.may_offer_span(&offer, it));
            debug_assert!(
                prover.is_some() || self.waits_for_a_span(offer.job),
                "the scheduler proposed {offer:?}"
            );
            match prover {
                Some(prover) => self.offer(&offer, prover),
                None => self.scheduler.offer_rejected(offer.job),
            }
        }
    }

    /// Whether spans take the room of a merge above their rows. The scheduler counts a lease only against
    /// its row, so it proposes such a merge at each tick until one of them ends.
    fn waits_for_a_span(&self, job: JobId) -> bool {
        let batch = self.rollups.batch(job.batch);
        batch.is_inside_a_span(job.position) && !batch.has_room(job.position, self.rules.policy)
    }

    /// The `offer`, or one for another rollup if over half of a burst of their backend's checks is booked.
    fn share_checks(&mut self, offer: Offer) -> Offer {
        let soon = self.clock.lease_time() + self.rules.check_burst().scaled(1, 2);
        if self.backpressure.can_check(self.rollups.system(offer.job), soon) {
            return offer;
        }
        let cost = |id| self.rollups.batch(id).declaration.map_or(1, |it| it.check_micros.max(1));
        self.scheduler.for_scarce_checks(offer, cost)
    }
}
