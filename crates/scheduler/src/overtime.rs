//! How much of the fleet may work *overtime*: on a lease that is far longer than its job should need.
//!
//! The market asks for such a lease once a panel has run out of time on a job. That job may be
//! endless, and keeps its slot all the same, so its operator must not get the fleet in this way.

use coppice_proof::{JobId, Span};

use crate::pool::Pool;
use crate::{MachineId, Offer, Purpose, Ratio};

impl Pool {
    /// The terms of a lease of at least this `time`, if the fleet can spare the machine.
    ///
    /// Such leases together hold at most the headroom. While no other rollup is active, they may just
    /// pass half: a minority of stallers cannot hold that, and a newcomer finds nearly half.
    /// One is always allowed, or a small fleet would never find out about the job.
    pub(crate) fn overtime(&self, job: JobId, machine: MachineId, time: Span) -> Option<Offer> {
        let Pool { params, fleet, shares, in_overtime, .. } = self;
        let is_alone = shares.iter().all(|(name, _)| name == job.batch.rollup);
        let total = fleet.total_speed(params);
        let may_have_more = is_alone && *in_overtime <= total * Ratio::of(1, 2);
        let headroom = params.most_headroom;
        let part = if may_have_more { Ratio::ONE - headroom } else { headroom };
        let wanted = *in_overtime + fleet.speed(machine, params);
        (*in_overtime == Ratio::ZERO || wanted <= total * part).then(|| {
            let usual = self.terms(job, machine, Purpose::Prove);
            let to_expiry = usual.to_expiry.max(time);
            Offer { to_expiry, is_longest: true, is_overtime: true, ..usual }
        })
    }
}
