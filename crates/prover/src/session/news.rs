//! What the network says: the work stream's notices, and what a look has found.

use coppice_market::Tally;
use coppice_protocol::{Notice, Welcome};

use super::Session;
use crate::promises::{Binding, Finding};

impl Session<'_> {
    pub(super) fn hear(&mut self, notice: Notice) {
        if let Notice::Lapsed(lease) = notice
            && let Some(offer) = self.postponed.iter().find(|it| it.lease == lease).cloned()
        {
            self.keep_slots_from(&offer);
        }
        self.postponed.retain(|offer| match &notice {
            Notice::Welcome(_) => false,
            Notice::Lapsed(lease) => *lease != offer.lease,
            Notice::Ended(record) => record.lease != offer.lease,
            Notice::Offered(_) | Notice::Slowdown(_) => true,
        });
        if let Notice::Lapsed(lease) = notice
            && let Some(at) = self.unfit.iter().position(|(terms, _)| terms.lease == lease)
        {
            let (terms, cause) = self.unfit.remove(at);
            self.report_pass(terms, cause);
        }
        match notice {
            Notice::Welcome(welcome) => self.welcome(welcome),
            Notice::Offered(_) if self.postponed.len() >= self.most_postponed() => {
                tracing::warn!("a coordinator sent more offers than this machine has slots");
                self.postponed.clear();
                self.change_gateway();
            }
            Notice::Offered(offer) => self.consider(offer),
            // A claim that is on its way lifts the pause by itself.
            Notice::Lapsed(lease) if self.book.is_claiming(lease) => {}
            Notice::Lapsed(_) if self.rests_until().is_some() => {}
            Notice::Lapsed(_) => self.upkeep.review(),
            Notice::Ended(record) => {
                self.relisted.remove(&record.lease);
                self.book.ended(record.lease, record.outcome);
            }
            Notice::Slowdown(factor) => {
                tracing::debug!(factor, "the coordinator changed its tempo")
            }
        }
    }

    /// A failed coordinator's provers all reconnect at once, so they ask for nothing more unless
    /// the welcome shows a need.
    fn welcome(&mut self, Welcome { now, prover, .. }: Welcome) {
        let tally = prover.as_ref().map(|prover| prover.tally);
        let slashed = |tally: Option<Tally>| tally.map(|tally| tally.slashed);
        let is_announced = self.upkeep.is_announced(prover.as_ref(), &self.executor.systems());
        if !is_announced || slashed(tally) != slashed(self.tally) {
            self.upkeep.review();
        }
        self.tally = tally;
        let (open, owed) = prover.map(|it| (it.assignments, it.owed)).unwrap_or_default();
        let owed = Vec::from_iter(owed.into_iter().map(|it| it.assignment));
        let (leases, mut offers): (Vec<_>, _) =
            open.into_iter().partition(|it| it.expires_at.is_some());
        let (known, mut new): (Vec<_>, _) =
            leases.into_iter().partition(|it| self.book.knows(it.lease));
        self.relisted =
            known.iter().map(|it| it.lease).filter(|&it| !self.book.holds(it)).collect();
        let is_first = !std::mem::replace(&mut self.is_welcomed, true);
        // An earlier run may have had more slots. Its other leases take a second coordinator's word.
        if is_first || new.len() > self.room() || !self.relisted.is_empty() {
            self.promises.doubt_the_list(self.signer.instance());
        }
        new.truncate(self.room());
        let owed_in_hand = owed.iter().filter(|it| self.book.holds(it.lease)).cloned().collect();
        self.book.welcomed(now, [known, new, owed_in_hand].concat());
        owed.into_iter().for_each(|assignment| self.owe(assignment));
        offers.truncate(self.most_postponed());
        offers.into_iter().for_each(|offer| self.consider(Box::new(offer)));
    }

    pub(super) fn take_up_again(&mut self, finding: Finding) {
        // The first look is for the leases of an earlier run.
        if let (Some(input_cache), Finding::Known { .. }) = (&self.input_cache, &finding) {
            input_cache.release_inherited();
        }
        let (found, was_misled) = self.promises.learn(finding, self.book.is_drained());
        let mut binding = Vec::new();
        for Binding { assignment, is_owed } in found {
            if is_owed { self.owe(assignment) } else { binding.push(assignment) }
        }
        if !self.promises.doubts_the_list() {
            self.relisted.clear();
        }
        if was_misled || !binding.is_empty() {
            tracing::warn!(
                "a coordinator kept quiet about open leases, or said that they had ended"
            );
            self.change_gateway();
        }
        self.forget_inputs(&binding);
        binding.into_iter().for_each(|assignment| self.book.reopened(assignment));
    }
}
