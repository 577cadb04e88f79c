//! Fake progress: heartbeats for a lease on which nothing is being done. It is kept to one lease in
//! five, which is about as often as a record can bear.

use super::{Answer, Offer, Scheme};

pub(super) struct FakeProgress;

impl Scheme for FakeProgress {
    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(if offer.chance < 0.2 { offer.idle() } else { offer.plan })
    }
}
