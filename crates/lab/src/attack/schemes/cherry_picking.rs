//! Taking only the good offers: a job's first, which nearly always wins. Races are left to others.

use super::{Answer, Offer, Scheme};

pub(super) struct CherryPicking;

impl Scheme for CherryPicking {
    fn answer(&self, offer: &Offer) -> Answer {
        if offer.lease.attempt == 0 { Answer::Take(offer.plan) } else { Answer::Decline }
    }
}
