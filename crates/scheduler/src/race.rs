//! When a job wants another machine.
//!
//! Nearly every batch has a stall, so a hurried batch has a *target*: the time at which it would
//! finish if one job stalled and was rescued. A thrifty batch's target is just before its deadline.
//! A job's *last call* is the target less the way from a fresh start of that job to the root.
//!
//! - Before its last call a job has one trusted lease, replaced when it goes overdue or silent.
//! - From its last call it has so many that they are most unlikely all to fail.
//! - Well past its last call, or when it keeps failing, it has more.
//!
//! So only the paths that have fallen behind are raced. When one falls far behind, the target follows
//! it, and the other paths stop paying for a race that they cannot win.

use coppice_proof::{LeaseTime, Position};

use crate::batch::{Attempt, Batch, Job, Known, State};
use crate::forecast::Forecast;
use crate::{Policy, Purpose, Ratio};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Want {
    /// It has no lease to count on.
    Machine,
    Race,
    /// Nothing, until this time or until something happens to one of its leases.
    Nothing(Option<LeaseTime>),
}

pub(crate) fn want(forecast: Forecast<'_>, batch: &Batch, position: Position, job: &Job) -> Want {
    let (params, now) = (forecast.params, forecast.now.lease);
    if job.is_over || job.live().count() >= forecast.network.policy.most_live_leases() {
        return Want::Nothing(None);
    } else if now < job.not_before {
        return Want::Nothing(Some(job.not_before));
    } else if forecast.network.policy != Policy::Race {
        return Want::Machine;
    }

    let work = forecast.work(batch, position);
    let trusted_until = |attempt: &Attempt| match attempt.purpose {
        _ if attempt.is_silent || attempt.state != State::Timely => LeaseTime(0),
        Purpose::Prove | Purpose::Urgent | Purpose::Race => LeaseTime(u64::MAX),
        Purpose::Trial => {
            let due = forecast.due_at_pace(work, forecast.usual_pace(), Ratio::ONE);
            attempt.offered_at + due * params.trial_patience
        }
    };
    let trusted = || job.live().filter(|attempt| now < trusted_until(attempt));
    let Some(trust_ends) = trusted().map(trusted_until).max() else { return Want::Machine };

    // A new fleet's first proofs are its quickest, so its first targets are too early.
    let first_wave = trusted().filter(|attempt| attempt.known == Known::Nobody);
    let last_call = first_wave
        .map(|attempt| forecast.due_at(work, attempt))
        .fold(target(forecast, batch).before(forecast.to_root(batch, position)), LeaseTime::max);
    if now < last_call {
        return Want::Nothing(Some(last_call.min(trust_ends)));
    }

    let all_miss = |copies| (0..copies).fold(Ratio::ONE, |all, _| all * forecast.timing.miss_rate);
    let safe = (1..params.most_copies).find(|&copies| all_miss(copies) <= params.negligible);
    let well_past = last_call + forecast.path_from(batch, 0) * params.well_past;
    let more = job.failures().saturating_sub(1).min(params.most_copies);
    let wanted = safe.unwrap_or(params.most_copies) + more.max((now >= well_past).into());
    let useful_until = now + forecast.fresh_start(batch, position) * params.useful_copy;
    if trusted().filter(|attempt| attempt.expected_at <= useful_until).count() < wanted {
        Want::Race
    } else {
        Want::Nothing(Some(well_past).filter(|&at| now < at))
    }
}

/// The soonest that a batch aims for, whatever its deadline. So a short window buys no more racing
/// than hurry does.
pub(crate) fn soonest_target(forecast: Forecast<'_>, batch: &Batch) -> LeaseTime {
    let path = forecast.path_from(batch, 0);
    batch.origin + path + forecast.one_stall(batch) + path * forecast.params.cushion
}

/// The job's last call if the budget does not put the target off. That is there to save races,
/// and a slower machine saves none.
pub(crate) fn planned_call(forecast: Forecast<'_>, batch: &Batch, position: Position) -> LeaseTime {
    let aim = if forecast.rollup.terms.hurry { soonest_target } else { target };
    aim(forecast, batch).before(forecast.to_root(batch, position))
}

pub(crate) fn target(forecast: Forecast<'_>, batch: &Batch) -> LeaseTime {
    let (params, path) = (forecast.params, forecast.path_from(batch, 0));
    let soonest = soonest_target(forecast, batch);
    let eased = soonest + path * forecast.timing.ease(params);
    let latest = forecast.deadline(batch).before(path * params.deadline_margin).max(soonest);
    match forecast.rollup.terms.hurry {
        _ if batch.deadline < forecast.now.time => eased,
        true => eased.min(latest),
        false => latest,
    }
}

/// The batch's origin, once the job has started with no other lease to count on.
pub(crate) fn origin_after_start(
    forecast: Forecast<'_>,
    batch: &Batch,
    position: Position,
    is_first_offer: bool,
) -> LeaseTime {
    let root_at = forecast.now.lease + forecast.to_root(batch, position);
    let path = forecast.path_from(batch, 0);
    // A wait in the queue moves the target in full. A mishap first uses up the room for one.
    let planned = match position.is_leaf() && is_first_offer {
        true => batch.origin + path,
        false => soonest_target(forecast, batch) + path * forecast.params.trail,
    };
    batch.origin + (root_at - planned)
}
