//! False alarms: leaves every lease out of its heartbeats, and delivers on time all the same. Each
//! job is raced for nothing, which wastes a rival's work and the rollup's budget for races.

use std::time::Duration;

use super::{Answer, Offer, Plan, Scheme};

pub(super) struct FalseAlarms;

impl Scheme for FalseAlarms {
    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(Plan { silent_after: Some(Duration::ZERO), ..offer.plan })
    }
}
