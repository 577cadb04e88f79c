//! A notice risks no bond, and nor does an offer until it is claimed. These provers prove every other
//! job, so as to go on getting notices. They need a scenario with tight windows.

use std::time::Duration;

use super::{Answer, Offer, Plan, Scheme};
use crate::adversary::{Conduct, Forgery};

pub(super) enum Notices {
    /// Takes the children's bytes, and lets the offer lapse.
    Vanishing,
    /// Sends junk at once, in a delivery that is its claim.
    Forging,
}

impl Scheme for Notices {
    fn answer(&self, offer: &Offer) -> Answer {
        let (conduct, delivers_after) = (Conduct::Forge(Forgery::Garbage), Some(Duration::ZERO));
        match self {
            _ if !offer.has_notice => Answer::Take(offer.plan),
            Self::Vanishing => Answer::Decline,
            Self::Forging => Answer::Take(Plan { conduct, delivers_after, ..offer.idle() }),
        }
    }
}
