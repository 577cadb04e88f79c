//! How many offers go out, and whose go first while the coordinators cannot take them all.

use coppice_proof::{BatchId, JobId, JobSpan};
use coppice_scheduler::Offer;

use super::offer::span_of;
use crate::Market;
use crate::backpressure::flow;

/// The log waits for so many offers: up to 60 ms in a fleet of 100,000.
/// The next command, such as a claim of one, makes more.
const MAX_OFFERS_PER_COMMAND: u64 = 512;
/// A jam makes every job seem long, and that must not make room for more. So a lease's flow goes by at most
/// this many times its declared work.
const MOST_CREDIBLE_WORK: u64 = 3;

impl Market {
    /// Makes the offers that the scheduler proposes, while the coordinators could take in their proofs.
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
            let (system, now) = (self.rollups.system(offer.job), self.clock.lease_time());
            let is_contended = self.backpressure.is_contended(system, now, &self.rules);
            let offer = if is_contended { self.scheduler.in_fair_turn(offer) } else { offer };
            self.make_way(offer.job);
            let offer = self.widen(offer);
            let prover = self.provers.address(offer.machine.prover);
            let prover = prover.filter(|&it| self.may_offer_span(&offer, it));
            debug_assert!(
                prover.is_some() || self.waits_for_a_span(offer.job),
                "the scheduler proposed {offer:?}"
            );
            match prover {
                Some(prover) => {
                    self.charge(&offer, is_contended);
                    self.offer(&offer, prover);
                }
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

    /// Books the lines for an offer. If the coordinators are contended for, it costs its rollup turns too.
    fn charge(&mut self, offer: &Offer, is_contended: bool) {
        let (id, span) = (offer.job.batch, span_of(offer));
        let (bytes, batch) = (self.bytes_on_lines(id, span), self.rollups.batch(id));
        let cost = self.backpressure.book_lines(bytes, batch.profile.system, batch.declaration);
        if is_contended {
            self.scheduler.charge_turn(id, cost);
        }
    }

    /// The part of the bytes under lease that an offer would take.
    pub(super) fn flow_of(&self, offer: &Offer) -> u32 {
        let (batch, span) = (self.rollups.batch(offer.job.batch), span_of(offer));
        let expected = offer.work * self.scheduler.usual_pace(batch.profile.system);
        let declared = self.rules.time_for(batch.tariff.billed(batch.work_on(span, offer.slots)));
        let most = declared.scaled(MOST_CREDIBLE_WORK, 1);
        flow(self.bytes_on_lines(offer.job.batch, span), expected.min(most))
    }

    /// What a lease of this `span` puts on the lines: the inputs of its row, and a majority's copies of one proof.
    pub(crate) fn bytes_on_lines(&self, id: BatchId, span: JobSpan) -> u64 {
        let batch = self.rollups.batch(id);
        let proof = self.bytes_of_copies(batch.proof_costs(&self.rules).billed_bytes);
        proof.saturating_add(batch.input_bytes(span))
    }

    /// What an upload of so many `bytes` puts on the lines.
    pub(crate) fn bytes_of_copies(&self, bytes: u64) -> u64 {
        bytes.saturating_mul(self.membership.present().members.len() as u64 / 2 + 1)
    }
}
