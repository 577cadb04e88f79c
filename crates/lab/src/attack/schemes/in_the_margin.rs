//! Valid proofs after expiry, just inside the margin in which they still count.

use std::time::Duration;

use super::{Answer, Offer, Scheme};
use crate::adversary::{Conduct, Plan};

/// What it leaves of the margin for its upload.
const TIME_TO_DELIVER: Duration = Duration::from_secs(1);

pub(super) struct InTheMargin;

impl Scheme for InTheMargin {
    fn answer(&self, offer: &Offer) -> Answer {
        let delay = (offer.expires_in + offer.margin).saturating_sub(TIME_TO_DELIVER);
        Answer::Take(Plan { conduct: Conduct::Sandbag, ..offer.delivered_after(delay) })
    }
}
