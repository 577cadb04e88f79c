//! Disk space for the forgeries that this node has given a verdict on.
//!
//! A forgery is kept for good as evidence. Its copy in the archive and its slash are written only
//! later, so their space is *pledged* with the verdict. That comes from the spare space if there is any.
//! If not, a forgery whose slash pays for it may take all that the open batches do not need. So a short
//! disk saves nobody any stake, and one stake does not pay for a burst.

use std::collections::BTreeMap;

use coppice_market::{Amount, Delivery, LeaseId, LeaseTime, Market, RequestKind, Signed};
use coppice_proof::{Address, Digest};

use crate::storage::{Threshold, Workers};

/// About the most history that one forgery leaves beside its own bytes: its slash and the verdicts.
const HISTORY_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct Forgeries {
    /// By the prover, and then by the lease and the proof.
    pledges: BTreeMap<Address, BTreeMap<(LeaseId, Digest), Pledge>>,
    bytes: u64,
}

struct Pledge {
    bytes: u64,
    /// The stake that its slash will take beyond the bond, if that is what got it the space.
    surcharge: Amount,
    expires_at: LeaseTime,
}

impl Forgeries {
    /// The bytes of all pledges.
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether a proof of this `size` would fit in the `spare` bytes, if it turned out to be forged.
    pub(crate) fn could_fit(&self, size: u64, spare: u64) -> bool {
        self.bytes + 2 * size + HISTORY_BYTES <= spare
    }

    /// Pledges space for as long as a verdict that is signed now could count, if there is any to be had.
    pub(crate) fn pledge(
        &mut self,
        signed: &Signed<Delivery>,
        is_stored: bool,
        workers: &Workers,
        market: &Market,
    ) -> Option<()> {
        let (prover, Delivery { lease, proof, .. }) = (signed.account, signed.request);
        let key = (lease, proof.digest);
        let expires_at = market.lease_time() + market.rules().verdict_lifetime;
        if let Some(earlier) = self.pledges.get_mut(&prover).and_then(|own| own.get_mut(&key)) {
            earlier.expires_at = expires_at;
            return Some(());
        }
        // The blob is part of the pledge unless the gauge has seen it, or a burst could outrun that.
        let bytes = HISTORY_BYTES + if is_stored { proof.size } else { 2 * proof.size };
        let (gauge, reserved) =
            (&workers.built_in.gauge, workers.own_part(market.space_reserved()));
        let spare = gauge.free_above(Threshold::NewWork).saturating_sub(reserved);
        let surcharge = if self.bytes + bytes <= spare {
            Amount::ZERO
        } else {
            let unneeded = gauge.free_above(Threshold::Blobs).saturating_sub(reserved);
            (self.bytes + bytes <= unneeded).then_some(())?;
            market.surcharge_for_forgery(lease, bytes, self.owed_by(prover, market))?
        };
        self.bytes += bytes;
        self.pledges
            .entry(prover)
            .or_default()
            .insert(key, Pledge { bytes, surcharge, expires_at });
        Some(())
    }

    /// The surcharges of a prover's forgeries that have yet to be slashed.
    fn owed_by(&self, prover: Address, market: &Market) -> Amount {
        let own = self.pledges.get(&prover).into_iter().flatten();
        let owing = own.filter(|(_, pledge)| pledge.surcharge > Amount::ZERO);
        let open =
            owing.filter(|((lease, _), _)| market.awaits(*lease, RequestKind::Delivery).is_some());
        open.map(|(_, pledge)| pledge.surcharge).sum()
    }

    /// Ends the pledges whose verdicts have expired. What those have led to is on the disk by now.
    pub(crate) fn expire(&mut self, now: LeaseTime) {
        self.pledges.retain(|_, own| {
            own.retain(|_, pledge| pledge.expires_at >= now);
            !own.is_empty()
        });
        self.bytes = self.pledges.values().flat_map(BTreeMap::values).map(|it| it.bytes).sum();
    }
}
