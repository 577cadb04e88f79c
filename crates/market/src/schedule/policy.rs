//! When a job wants another prover, and how long each one gets.

use coppice_proof::Work;

use super::Record;
use crate::batch::Contest;
use crate::{Policy, Rules, Span};

/// The two times of a lease.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Times {
    /// From the offer until the job may be raced.
    pub due: Span,
    /// From the claim until the bond is forfeit.
    pub allowed: Span,
}

pub(super) fn wants_a_prover(policy: Policy, contest: Option<&Contest>) -> bool {
    let mut active = contest.into_iter().flat_map(Contest::active);
    match policy {
        Policy::Timeout => active.count() < 1,
        Policy::Duplicate => active.count() < 2,
        Policy::Race => active.all(|lease| lease.overdue || lease.silent),
    }
}

pub(super) fn times(
    rules: &Rules,
    work: Work,
    record: &Record,
    contest: Option<&Contest>,
) -> Times {
    let reference = rules.time_for(work);
    let expected = record.expected(reference);
    // A job that keeps expiring may be harder than it looks, so no limit is final.
    let expiries = contest.map_or(0, |contest| contest.expiries);
    Times {
        due: expected.scaled(13, 10) + rules.reading_interval.scaled(2, 1),
        allowed: expected.max(reference).scaled(3 + u64::from(expiries), 1) + rules.lease_allowance,
    }
}
