//! Declining: an unclaimed offer costs no stake, and holds its job up until it lapses.

use super::{Answer, Offer, Scheme};

pub(super) struct Declining;

impl Scheme for Declining {
    fn answer(&self, _: &Offer) -> Answer {
        Answer::Decline
    }
}
