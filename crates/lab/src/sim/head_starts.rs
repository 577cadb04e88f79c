//! What the prover daemon does with a notice, and with the offer that follows.

use std::time::Duration;

use coppice_market::{Assignment, LeaseId};
use coppice_proof::Digest;

use super::leases::Held;
use super::requests::Request;
use super::{Happening, World};
use crate::history::{Extent, Step};

/// How long the daemon waits for the offer that a notice foretold.
const NOTICE_LIFETIME: Duration = Duration::from_secs(4);

impl World<'_> {
    pub(super) fn take_notice(&mut self, prover: usize, notice: &Assignment) {
        self.drop_head_start(prover, notice.lease);
        let busy = self.provers[prover].held.iter().filter(|it| !it.is_proved);
        let busy: u32 = busy.map(|it| it.extent.slots).sum();
        if busy + notice.slots() <= self.cast.provers[prover].group.slots.into() {
            self.take_on(prover, notice, true);
            self.after(NOTICE_LIFETIME, Happening::NoticeEnds(prover, notice.lease));
        }
    }

    pub(super) fn drop_head_start(&mut self, prover: usize, lease: LeaseId) {
        if self.held(prover, lease).is_some_and(|it| it.is_notice) {
            self.release(prover, lease);
        }
    }

    pub(super) fn take_offer(&mut self, prover: usize, offer: &Assignment) {
        let lease = offer.lease;
        let is_its_head_start = |it: &&mut Held| it.is_notice && it.proof.is_for(offer);
        let Some(held) = self.held(prover, lease).filter(is_its_head_start) else {
            self.drop_head_start(prover, lease);
            return self.take_on(prover, offer, false);
        };
        (held.is_notice, held.extent) = (false, Extent::of(offer));
        let has_overtaken = held.has_overtaken;
        self.note(prover, lease, Step::offered(offer));
        if !has_overtaken {
            self.note(prover, lease, Step::Claiming);
            self.send(prover, Request::Claim(lease));
        }
    }

    /// Claims and delivers as usual, if a delivery for this `task` was to be the claim.
    pub(super) fn claim_after_all(&mut self, prover: usize, lease: LeaseId, task: Digest) {
        let Some(held) =
            self.held(prover, lease).filter(|it| it.has_overtaken && it.proof.task == task)
        else {
            return;
        };
        (held.may_overtake, held.has_overtaken) = (false, false);
        if !held.is_notice && !held.is_granted {
            self.note(prover, lease, Step::Claiming);
            self.send(prover, Request::Claim(lease));
        }
        self.advance(prover, lease, |_| {});
    }
}
