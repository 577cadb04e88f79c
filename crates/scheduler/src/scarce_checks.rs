//! Which rollup goes first while checks, and not machines, are short.
//!
//! Turns go by the need for machines, so a flood would take every check. Instead this is start-time fair
//! queueing (Goyal et al., 1996) of the checking time that offers book. It needs no job's length.

use coppice_proof::BatchId;

use crate::pool::Pool;
use crate::{Offer, Ratio};

impl Pool {
    /// See [`crate::Scheduler::for_scarce_checks`].
    pub(crate) fn for_scarce_checks(
        &mut self,
        offer: Offer,
        cost: impl Fn(BatchId) -> u64,
    ) -> Offer {
        let first = self.params.search_limit;
        let lead = |name| (self.shares.get(name).checks_ahead, name);
        let own = lead(offer.job.batch.rollup).0;
        let mut rivals =
            Vec::from_iter(self.shares.in_turn(first).take(first).map(|it| lead(it.1)));
        rivals.sort_by_key(|&(lead, _)| lead);
        let behind = rivals.iter().take_while(|it| it.0 < own).find_map(|&(lead, name)| {
            let decision = self.ask(name, 0)?;
            Some((lead, self.carry_out(decision)?))
        });
        let (served, offer) = behind.unwrap_or((own, offer));
        for (lead, name) in rivals.into_iter().filter(|it| it.0.min(served) > Ratio::ZERO) {
            self.shares.update(name, |share| share.checks_ahead = lead - served);
        }
        let name = offer.job.batch.rollup;
        let booked = Ratio::of(cost(offer.job.batch), 1);
        self.shares.update(name, |share| share.checks_ahead = booked / share.weight());
        offer
    }
}
