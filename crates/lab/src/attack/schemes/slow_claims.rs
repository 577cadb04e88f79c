//! Skewing the timing statistics through claims. The market learns the network's delay from how
//! long claims take, and allows for it in every due time. These provers start at once and deliver
//! on time, but claim just before the offer would lapse.

use std::time::Duration;

use super::{Answer, Offer, Scheme};

const JUST_BEFORE_THE_LAPSE: Duration = Duration::from_millis(1_700);

pub(super) struct SlowClaims;

impl Scheme for SlowClaims {
    fn answer(&self, offer: &Offer) -> Answer {
        Answer::TakeLate(offer.plan, JUST_BEFORE_THE_LAPSE)
    }
}
