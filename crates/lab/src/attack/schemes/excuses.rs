//! Running out of time is an excuse for a stall, unless the job's winner shows that there was enough.
//! Each such report also makes the job's next lease longer. These do no work, and plead lack of time.

use std::time::Duration;

use coppice_market::FailureCause;
use coppice_proof::JobId;

use super::sleepers::NEAR_THE_ROOT;
use super::{Answer, Arena, Offer, Plan, Scheme};
use crate::adversary::Conduct;
use crate::attack::scheme::is_attacker;

/// So many reports make a job's leases as long as they can be.
const REPORTS_TO_THE_CAP: u32 = 14;
/// The hard jobs of the attacker's rollup take this many times their declared work.
const HARDER: f64 = 6.0;

pub(super) enum Excuse {
    /// It stalls on one job in four, until just before expiry.
    Alone,
    /// Only a job's first lease stalls. An accomplice that rescues it delivers just after it is due.
    SlowWinner,
    /// It stalls on jobs of its own rollup that really are hard. Honest provers get those too.
    HardJobs,
    /// It has nearly half of all heads. Near the root it gives a job back at once until its leases
    /// are the longest, and then stalls on every copy.
    LongestLeases,
}

fn is_chosen(job: JobId) -> bool {
    job.position.index.is_multiple_of(4)
}

fn stall(offer: &Offer) -> Plan {
    let delay = offer.expires_in.saturating_sub(Duration::from_secs(1));
    offer.idle().given_back_after(Conduct::GiveBack, delay)
}

impl Scheme for Excuse {
    fn enter(&self, arena: &mut Arena) {
        let mut gang = arena.gang();
        if matches!(self, Self::LongestLeases) {
            gang.count = (6 * gang.count - 6).max(1);
        }
        arena.add_provers(gang);
        if matches!(self, Self::HardJobs) {
            let mut rollup = arena.rollup();
            rollup.every *= 4;
            arena.add_rollup(rollup);
        }
    }

    fn answer(&self, offer: &Offer) -> Answer {
        let (job, attempt) = (offer.lease.job, offer.lease.attempt);
        Answer::Take(match self {
            _ if !is_chosen(job) => offer.plan,
            Self::SlowWinner if attempt > 0 => offer.delivered_after(offer.due_in),
            Self::HardJobs if !is_attacker(job.batch.rollup.as_str()) => offer.plan,
            Self::LongestLeases if offer.level() < NEAR_THE_ROOT => offer.plan,
            Self::LongestLeases if attempt < REPORTS_TO_THE_CAP => offer.given_back(0.0),
            _ => stall(offer),
        })
    }

    fn cause(&self) -> FailureCause {
        FailureCause::OutOfTime
    }

    fn understatement(&self, job: JobId) -> f64 {
        if is_chosen(job) && job.position.is_leaf() { HARDER } else { 1.0 }
    }
}
