//! Sleepers that wash their records. A miss near the root is slow to be forgiven and a miss at a
//! leaf is quick, so they decline the odd leaf, hoping that the market remembers only the latest.

use super::sleepers::Sleepers;
use super::{Answer, Offer, Scheme};

pub(super) struct Laundering;

impl Scheme for Laundering {
    fn answer(&self, offer: &Offer) -> Answer {
        if offer.level() == 0 && offer.chance < 0.15 {
            Answer::Decline
        } else {
            Sleepers.answer(offer)
        }
    }
}
