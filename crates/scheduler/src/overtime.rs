//! How much of the fleet may work *overtime*: on a lease that is far longer than its job should need.
//!
//! The market asks for such a lease once a panel has run out of time on a job. That job may be
//! endless, and keeps its slot all the same, so its operator must not get the fleet in this way.

use coppice_proof::{JobId, RollupName, Span};

use crate::pool::Pool;
use crate::shares::Share;
use crate::{MachineId, Offer, Purpose, Ratio};

impl Pool {
    /// The terms of a lease of at least this `time`, if the fleet can spare the machine. So much of the
    /// fleet works overtime `elsewhere`, in other proof systems.
    pub(crate) fn overtime(
        &self,
        job: JobId,
        machine: MachineId,
        time: Span,
        elsewhere: Ratio,
    ) -> Option<Offer> {
        self.can_spare(job.batch.rollup, self.fleet.speed(machine, &self.params), elsewhere).then(
            || {
                let usual = self.single_terms(job, machine, Purpose::Prove);
                let (to_expiry, to_reissue) =
                    (usual.to_expiry.max(time), usual.to_reissue.max(time));
                Offer { to_expiry, to_reissue, is_longest: true, is_overtime: true, ..usual }
            },
        )
    }

    /// Whether a slot of this `speed` may work overtime for the rollup.
    ///
    /// A rollup's overtime holds [its part](Self::part_for_overtime). All of it together may just
    /// pass half of the fleet: a minority of stallers cannot hold that, and a newcomer finds nearly half.
    /// Beyond half, a rollup gets only its first slot, so that no other's endless job shuts it out.
    /// A system's first is always allowed, or a small fleet would never find out about the job.
    fn can_spare(&self, rollup: RollupName, speed: Ratio, elsewhere: Ratio) -> bool {
        let Pool { params, fleet, .. } = self;
        let (all, is_first) = (self.in_overtime + elsewhere, self.in_overtime == Ratio::ZERO);
        let total = fleet.total_speed(params);
        let headroom = total * params.most_headroom;
        if is_first || all + speed > total - headroom {
            return is_first;
        }
        let own = self.overtime_of(rollup);
        let is_within_share = own + speed <= total * self.part_for_overtime(rollup);
        match own == Ratio::ZERO {
            true => is_within_share || all + speed <= headroom,
            false => is_within_share && all <= total * Ratio::of(1, 2),
        }
    }

    /// An equal share of the fleet, or else what the others leave. Overtime cannot be taken back, so each
    /// of them keeps room to double its use, within its own equal share.
    fn part_for_overtime(&self, rollup: RollupName) -> Ratio {
        let [busy, free] = self.fleet.capacity(&self.params);
        let others = || self.shares.iter().filter(|&(name, _)| name != rollup);
        let equal = Ratio::of(1, 1 + others().count() as u64);
        let kept = |share: &Share| {
            let used = share.usage / (busy + free);
            used.max(if share.is_waiting { equal } else { equal.min(used.times(2)) })
        };
        others().fold(Ratio::ONE, |left, (_, share)| left - kept(share)).max(equal)
    }

    fn overtime_of(&self, rollup: RollupName) -> Ratio {
        let jobs = self.rollups[&rollup].batches.values().flat_map(|batch| batch.jobs.values());
        jobs.flat_map(|job| job.live()).fold(Ratio::ZERO, |sum, it| sum + it.in_overtime)
    }
}
