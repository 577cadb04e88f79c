//! Which offers the session takes, puts off or passes on.

use coppice_market::{Assignment, Claim, FailureCause, Objection};
use tokio::time::Instant;

use super::{Done, Session, endings};
use crate::retry::until_answered;
use crate::risk_policy::RiskPolicy;
use crate::span::{most_input_bytes, shape};
use crate::{DeclineReason, Step};

/// How many offers may wait, and how many requests may be under way, beyond those for the slots.
const SPARE: usize = 16;
/// How much may be kept of the inputs of jobs that are said to have ended.
const MOST_SPARE_INPUT_BYTES: u64 = 1 << 30;

impl Session<'_> {
    /// How many more jobs may be started on one coordinator's word.
    pub(super) fn room(&self) -> usize {
        let capacity = self.capacity();
        // Requests outlive their leases, so a gateway could pile them up.
        let most_tasks = capacity.max(self.slots as usize).saturating_mul(4).saturating_add(SPARE);
        let is_jammed = self.tasks.len() > most_tasks;
        let taken = self.proving.values().map(|(_, span)| span.slots()).sum();
        if is_jammed { 0 } else { capacity.saturating_sub(taken) }
    }

    pub(super) fn capacity(&self) -> usize {
        self.executor.capacity(self.slots)
    }

    /// A device that has lost slots since it was offered a span runs that on those which are left.
    pub(super) fn slots_for(&self, offer: &Assignment) -> usize {
        (offer.slots() as usize).min(self.capacity()).max(1)
    }

    /// Keeps the market from offering what there is no room for, since each lapse is a miss.
    pub(super) fn announce_free_slots(&self) {
        let capacity = self.executor.capacity(self.slots).min(self.slots as usize);
        self.upkeep.set_slots(capacity.saturating_sub(self.slots_kept_for_debts()) as u32);
    }

    pub(super) fn has_room_for(&self, offer: &Assignment) -> bool {
        let spans = self.proving.values().map(|(_, it)| it.assignment()).chain([offer]);
        let rows = spans.filter(|it| it.span.is_some()).filter_map(|it| it.input_bytes);
        self.room() >= self.slots_for(offer) + self.slots_owed_before(offer)
            && (offer.span.is_none()
                || rows.fold(0, u64::saturating_add) <= most_input_bytes(self.slots as usize))
            && self.relisted.is_empty()
            && self.spare_input_bytes() < MOST_SPARE_INPUT_BYTES
    }

    pub(super) fn most_postponed(&self) -> usize {
        self.slots as usize + SPARE
    }

    /// Takes an offer, or leaves it to lapse, which costs no stake.
    pub(super) fn consider(&mut self, offer: Box<Assignment>) {
        // The bonds of whatever was taken just before must count.
        self.act();
        if self.book.knows(offer.lease) {
            return;
        }
        if shape::check(&offer).is_err() {
            self.decline(&offer, DeclineReason::Malformed);
            return self.change_gateway();
        }
        let now = Instant::now();
        let must_wait = self.risk_policy.as_ref().is_some_and(|it| it.must_wait(&offer, now));
        if must_wait || !self.has_room_for(&offer) {
            return self.postponed.push(*offer);
        }
        if !self.executor.systems().contains(&offer.task.profile.system) {
            self.postponed.push(*offer);
            return self.upkeep.review();
        }
        let slots = self.slots_for(&offer);
        match self.risk_policy.as_mut().map_or(Ok(()), |it| it.weigh_on(slots, &offer, now)) {
            Ok(()) => self.book.assigned(offer),
            Err(reason) => self.decline(&offer, reason),
        }
    }

    fn decline(&mut self, offer: &Assignment, reason: DeclineReason) {
        self.report(offer.lease, Step::Declined(reason));
        if let Some(cause) = self.risk_policy.as_ref().and_then(|it| it.report(offer, reason)) {
            // Some offers end with no lapse.
            if self.unfit.len() >= self.most_postponed() {
                self.unfit.remove(0);
            }
            self.unfit.push((offer.into(), cause));
        }
    }

    /// Says why an offer was not claimed. That costs nothing, but ends a pause.
    pub(super) fn report_pass(&mut self, terms: Claim, cause: FailureCause) {
        if self.rests_until().is_none() && self.room() > 0 {
            let signer = self.work.signer().clone();
            self.tasks.spawn(async move {
                _ = signer.give_back(terms.unclaimed(), cause).await;
                (terms.lease, Done::PassReported)
            });
        }
    }

    /// Objects to an offer that was not claimed. A lost objection would cost a miss, so a majority gets it.
    pub(super) fn object(&mut self, terms: Claim, cause: FailureCause, objection: Objection) {
        tracing::warn!(lease = %terms.lease, reason = %objection.reason, "objecting to a leaf");
        let signer = self.work.signer().clone();
        self.tasks.spawn(async move {
            (
                terms.lease,
                Done::Objection(
                    endings::give_back(&signer, terms.unclaimed(), cause, Some(objection)).await,
                ),
            )
        });
    }

    pub(super) fn rests_until(&self) -> Option<Instant> {
        self.risk_policy.as_ref()?.rests_until()
    }

    pub(super) fn wake(&mut self) {
        self.risk_policy.iter_mut().for_each(RiskPolicy::wake);
        self.upkeep.review();
    }

    pub(super) fn audit(&mut self) {
        let risk_policy = self.risk_policy.as_mut();
        if let Some(audit) = risk_policy.and_then(|it| it.audit(&self.postponed, Instant::now())) {
            let (client, machine) = (self.signer.client().clone(), self.signer.machine());
            self.audits.spawn(async move {
                let ask = || client.agreed_machine(machine, |view| audit.read(view));
                let agreed = until_answered(ask).await.ok();
                (audit, agreed)
            });
        }
    }
}
