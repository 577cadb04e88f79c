//! Asks the scheduler for the span around a job that it has proposed.

use coppice_scheduler::Offer;

use crate::Market;

impl Market {
    /// What to offer in place of a `single` job. Stake and earlier leases stay the market's to judge.
    pub(super) fn widen(&self, single: Offer) -> Offer {
        let waiting = self.scheduler.waiting_jobs(self.rollups.system(single.job));
        let is_scarce =
            self.backpressure.are_offers_scarce(waiting, self.clock.lease_time(), &self.rules);
        self.scheduler.widen(single, is_scarce, |offer| {
            let prover = self.provers.address(offer.machine.prover);
            prover.is_some_and(|it| self.may_offer_span(offer, it))
        })
    }
}
