//! A prover turns its offer into a lease.
//!
//! An offer goes to one prover, so claims never compete, and a crowd that returns after a
//! partition has nothing to rush.

use coppice_proof::Address;

use crate::lease::Phase;
use crate::{Claim, Event, LeaseId, LeaseOutcome, Market, Preview, Receipt, Refusal, Signed, Term};

impl Market {
    /// What applying this claim would do.
    pub fn preview_claim(&self, signed: &Signed<Claim>) -> Result<Preview<()>, Refusal> {
        self.may_work(signed.account, signed.signer)?;
        let id = signed.request.lease;
        let pauses =
            || self.fleet.find(signed.account).is_some_and(|prover| prover.paused_by == Some(id));
        match self.find_own_lease(signed.request, signed.account) {
            Ok((_, lease)) => Ok(match lease.phase.term() {
                Some(term) => Preview::Answered(Receipt::Leased { expires_at: term.expires_at }),
                None => Preview::Vet(()),
            }),
            Err(Refusal::Forgotten) if pauses() => Ok(Preview::Vet(())),
            Err(refusal) => Err(refusal),
        }
    }

    pub(crate) fn claim(&mut self, signed: Signed<Claim>) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = self.preview_claim(&signed)? {
            return Ok(receipt);
        }
        let (id, prover) = (signed.request.lease, signed.account);
        let phase = self.find_lease(id).ok().map(|(_, lease)| lease.phase);
        if phase != Some(Phase::Offered) {
            // However late, a claim shows that the prover is there.
            self.update_prover(prover, |prover| prover.paused_by = None);
            if phase.is_none() {
                return Ok(Receipt::NotNeeded);
            }
            if !self.accepts_late_claim(id, prover) {
                self.learn_from_any_claim(id);
                self.end_lease(id, LeaseOutcome::Lapsed, None);
                return Ok(Receipt::NotNeeded);
            }
        }

        self.learn_from_claim(id);
        let claimed_at = self.clock.lease_time();
        let lease = self.lease_mut(id);
        let expires_at = claimed_at + lease.time_allowed;
        lease.claim = signed.envelope;
        self.enter_phase(id, Phase::Held(Term { claimed_at, expires_at }));
        self.events.push(Event::Claimed { lease: id, prover, expires_at });
        self.review(id.job);
        Ok(Receipt::Leased { expires_at })
    }

    fn accepts_late_claim(&self, id: LeaseId, prover: Address) -> bool {
        let batch = self.rollups.batch(id.job.batch);
        self.queue.contains(id.job)
            && self.fleet.get(prover).idle_in(batch.profile.system).is_some()
            && !batch.contest(id.job.position).is_some_and(|contest| contest.involves(prover))
    }
}
