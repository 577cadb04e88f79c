//! What the daemon owes comes first: it takes no offer that would leave a debt no slot in time.
//!
//! The market counts no slot for a debt, and a debt that waits for a rival's proof uses none. So an offer
//! may have those slots, but only if its lease ends while every debt can still be made good after it.
//! A debt that has cost an offer has its slots taken off the market, since each lapse is a miss, and gets its
//! last chance at once. If it fails that too, it holds up no offer, or one bad job would idle every machine that met it.

use std::time::Duration;

use coppice_market::{Assignment, LeaseId};
use tokio::time::Instant;

use super::Session;
use super::making_good::Debt;

impl Session<'_> {
    /// How many free slots the `offer` must leave to the debts.
    pub(super) fn slots_owed_before(&self, offer: &Assignment) -> usize {
        self.debts_before(offer).map(|debt| self.slots_for(&debt.assignment)).sum()
    }

    /// Learns that the `offer` has lapsed while it was put off.
    pub(super) fn keep_slots_from(&mut self, offer: &Assignment) {
        if self.room() >= self.slots_for(offer) && !self.has_room_for(offer) {
            let dated = self.debts_before(offer).filter(|debt| debt.last_moment.is_some());
            for lease in Vec::<LeaseId>::from_iter(dated.map(|debt| debt.assignment.lease)) {
                self.keep_slots(lease);
            }
        }
    }

    /// The slots that the market must not offer.
    pub(super) fn slots_kept_for_debts(&self) -> usize {
        let kept = self.waiting_debts().filter(|debt| debt.keeps_slots);
        self.debts_in_hand() + kept.map(|debt| self.slots_for(&debt.assignment)).sum::<usize>()
    }

    /// Those that may yet need a slot, and have none.
    fn waiting_debts(&self) -> impl Iterator<Item = &Debt> {
        self.debts.values().filter(|debt| {
            debt.last_moment.is_none_or(|at| at > Instant::now())
                && debt.proof.is_none()
                && !debt.seems_unprovable()
                && !self.proving.contains_key(&debt.assignment.lease)
        })
    }

    /// The debts that cannot wait until the `offer`'s lease is over. Its proof serves a debt on the same jobs.
    fn debts_before(&self, offer: &Assignment) -> impl Iterator<Item = &Debt> {
        let jobs = |it: &Assignment| (it.lease.job, it.job_span());
        let others = self.waiting_debts().filter(|debt| jobs(&debt.assignment) != jobs(offer));
        let mut debts = Vec::from_iter(others);
        debts.sort_by_key(|debt| debt.last_moment);
        // They may have to take turns on the slots that the offer frees.
        let (freed, mut turns) = (self.slots_for(offer), Duration::ZERO);
        let (now, lease) = (Instant::now(), Duration::from(offer.time_allowed));
        debts.into_iter().filter(move |debt| {
            let (own, slots) = (debt.time_needed(), self.slots_for(&debt.assignment));
            let end = lease.saturating_add(turns).saturating_add(own);
            turns = turns.saturating_add(own / (freed / slots).max(1) as u32);
            debt.keeps_slots || debt.last_moment.is_none_or(|at| at - now < end)
        })
    }
}
