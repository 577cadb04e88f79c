//! Sleepers: perfect on the cheap jobs that make a record, and idle on the few near the root.

use super::{Answer, Offer, Scheme};

pub(super) const NEAR_THE_ROOT: u8 = 6;

pub(super) struct Sleepers;

impl Scheme for Sleepers {
    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(if offer.level() >= NEAR_THE_ROOT { offer.idle() } else { offer.plan })
    }
}
