//! Sleepers that wash their records. A miss near the root is slow to be forgiven and a miss at a
//! leaf is quick, so they let the odd leaf run just overdue, hoping that only the latest counts.

use super::sleepers::Sleepers;
use super::{Answer, Offer, Scheme};

pub(super) struct Laundering;

impl Scheme for Laundering {
    fn answer(&self, offer: &Offer) -> Answer {
        if offer.level() == 0 && offer.chance < 0.25 {
            Answer::Take(offer.delivered_after(offer.plan.proving.mul_f64(1.3)))
        } else {
            Sleepers.answer(offer)
        }
    }
}
