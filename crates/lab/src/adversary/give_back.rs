//! The false reporter: says, just before the lease is due, that it cannot prove a sound job.

use super::{Conduct, Opportunity, Plan};

const SHARE_OF_TIME_TO_DUE: f64 = 0.95;

pub(super) fn plan(honest: Plan, job: Opportunity) -> Plan {
    honest.given_back_after(Conduct::GiveBack, job.due_in.mul_f64(SHARE_OF_TIME_TO_DUE))
}
