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

/// How an offer came by the coordinators' time.
#[derive(Clone, Copy)]
enum Turn {
    /// They have time to spare.
    Free,
    Fair,
    Express,
}

impl Market {
    /// Makes the offers that the scheduler proposes, while the coordinators could take in their proofs.
    /// A proposal that breaks the rules is a bug, but it delays only its own job.
    pub(crate) fn make_offers(&mut self) {
        self.scheduler.catch_up();
        for _ in 0..MAX_OFFERS_PER_COMMAND {
            let Some((offer, turn)) = self.express_offer().or_else(|| self.offer_in_turn()) else {
                return;
            };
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
                    self.charge(&offer, turn);
                    self.offer(&offer, prover);
                }
                None => self.scheduler.offer_rejected(offer.job),
            }
        }
    }

    /// A tight batch's offer, while others queue for the coordinators. It may book a burst beyond theirs, which they then wait for.
    fn express_offer(&mut self) -> Option<(Offer, Turn)> {
        let (now, burst) = (self.clock.lease_time(), self.rules.check_burst());
        let Market { backpressure, governance, rules, scheduler, .. } = self;
        (scheduler.has_short_window() && backpressure.has_express_time(now + burst))
            .then_some(())?;
        let offer = scheduler.next_tight_offer(|system| {
            backpressure.is_contended(system, now, rules)
                && backpressure.can_check(system, now + burst.scaled(2, 1))
                && !governance.is_suspended(system)
        })?;
        Some((offer, Turn::Express))
    }

    fn offer_in_turn(&mut self) -> Option<(Offer, Turn)> {
        let now = self.clock.lease_time();
        let horizon = now + self.rules.check_burst();
        self.backpressure.has_time(horizon).then_some(())?;
        let offer = self.scheduler.next_offer(|it| {
            !self.governance.is_suspended(it) && self.backpressure.has_time_for(it, horizon)
        })?;
        Some(
            match self.backpressure.is_contended(self.rollups.system(offer.job), now, &self.rules) {
                true => (self.scheduler.in_fair_turn(offer), Turn::Fair),
                false => (offer, Turn::Free),
            },
        )
    }

    /// Whether spans take the room of a merge above their rows. The scheduler counts a lease only against
    /// its row, so it proposes such a merge at each tick until one of them ends.
    fn waits_for_a_span(&self, job: JobId) -> bool {
        let batch = self.rollups.batch(job.batch);
        batch.is_inside_a_span(job.position) && !batch.has_room(job.position, self.rules.policy)
    }

    /// Books the lines for an offer. It pays for its `turn` too.
    fn charge(&mut self, offer: &Offer, turn: Turn) {
        let (id, span) = (offer.job.batch, span_of(offer));
        let (bytes, batch) = (self.bytes_on_lines(id, span), self.rollups.batch(id));
        let cost = self.backpressure.book_lines(bytes, batch.profile.system, batch.declaration);
        match turn {
            Turn::Free => {}
            Turn::Fair => self.scheduler.charge_turn(id, cost),
            Turn::Express => self.backpressure.book_express(cost, self.clock.lease_time()),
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
