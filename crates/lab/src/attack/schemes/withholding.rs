//! Withholding a finished root until long after the expiry, and then making good. It keeps the bond, so
//! only the lost reward and the record stand against it.

use std::time::Duration;

use super::{Answer, Offer, Scheme};

const ROOT: u8 = 8;
/// Well within the time to make good, by the default rules.
const PAST_EXPIRY: Duration = Duration::from_mins(4);

pub(super) struct WithheldRoot;

impl Scheme for WithheldRoot {
    fn answer(&self, offer: &Offer) -> Answer {
        match offer.level() {
            ROOT => Answer::Take(offer.delivered_after(offer.expires_in + PAST_EXPIRY)),
            _ => Answer::Take(offer.plan),
        }
    }
}
