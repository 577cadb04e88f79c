//! Choosing leaves by their work. A long one is often raced, and a short one pays little for its
//! round trips. Only the extremes are declined, which is about as often as a record can bear.

use super::{Answer, Offer, Scheme};

/// How far from the mean leaf an extreme one is, as a factor.
const EXTREME: f64 = 1.8;

pub(super) enum Declines {
    Long,
    Short,
}

impl Scheme for Declines {
    fn answer(&self, offer: &Offer) -> Answer {
        let is_extreme = match self {
            Self::Long => offer.size > EXTREME,
            Self::Short => offer.size < 1.0 / EXTREME,
        };
        if offer.span.row_level() == 0 && is_extreme {
            Answer::Decline
        } else {
            Answer::Take(offer.plan)
        }
    }
}
