//! Skewing the timing statistics through proofs. The market widens everyone's due times when
//! honest proofs run long, so these provers make one proof in three run long enough to count, and
//! not so long that it looks held back.

use super::{Answer, Offer, Scheme};

pub(super) struct SlowProofs;

impl Scheme for SlowProofs {
    fn answer(&self, offer: &Offer) -> Answer {
        let stretch = if offer.chance < 1.0 / 3.0 { 1.7 } else { 1.0 };
        Answer::Take(offer.delivered_after(offer.plan.proving.mul_f64(stretch)))
    }
}
