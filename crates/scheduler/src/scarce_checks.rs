//! Which rollup goes first while the coordinators' checks, CPU or lines, and not machines, are short.
//!
//! Turns go by the need for machines, so a flood would take all of those. Instead this is start-time fair
//! queueing (Goyal et al., 1996) of the time that offers book, each where it books most. It needs no job's length.

use coppice_proof::{RollupName, SystemName};

use crate::pool::Pool;
use crate::{Offer, Ratio, Scheduler};

impl Scheduler {
    /// The [next offer](Self::next_offer) for a [tight](Self::is_tight) batch that can still be in time, whoever's turn it is.
    pub fn next_tight_offer(&mut self, is_open: impl Fn(SystemName) -> bool) -> Option<Offer> {
        let waiting = self.pools.iter_mut().filter(|(_, pool)| pool.waiting_jobs > 0);
        waiting.filter(|&(&system, _)| is_open(system)).find_map(|it| it.1.next_tight_offer())
    }
}

impl Pool {
    /// See [`crate::Scheduler::in_fair_turn`].
    pub(crate) fn in_fair_turn(&mut self, offer: Offer) -> Offer {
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
        offer
    }

    pub(crate) fn charge_turn(&mut self, name: RollupName, microseconds: u64) {
        let booked = Ratio::of(microseconds.max(1), 1);
        self.shares.update(name, |share| share.checks_ahead = booked / share.weight());
    }
}
