//! The sandbagger: causes all the delay that it can without ever earning a slash.

use super::{Conduct, Opportunity, Plan};

const SHARE_OF_TIME_TO_EXPIRY: f64 = 0.95;

pub(super) fn plan(honest: Plan, job: Opportunity) -> Plan {
    let last_moment = job.expires_in.mul_f64(SHARE_OF_TIME_TO_EXPIRY);
    let delivers_after = Some(last_moment.max(honest.proving));
    Plan { conduct: Conduct::Sandbag, delivers_after, ..honest }
}
