//! Which processor gets a job. There is no I/O here.
//!
//! A job that has failed on one GPU goes to another, at once. If it fails there too, it stays while
//! that GPU rules out its own faults. So a bad GPU costs a job one try, and a bad job disturbs two GPUs.

use std::time::Duration;

use coppice_proof::JobId;
use tokio::time::Instant;

use super::Ticket;
use super::processor::{Backend, Processor};

/// How long a job that has failed twice waits for its GPU. A restart and a self-test take far less.
const PATIENCE: Duration = Duration::from_mins(1);

/// The processors on which the `ticket`'s system runs, by their indices.
pub(super) fn backends<'a>(
    processors: &'a [Processor],
    ticket: &'a Ticket,
) -> impl Iterator<Item = (usize, &'a Backend)> + Clone {
    let all = processors.iter().enumerate();
    all.filter_map(|(index, it)| Some((index, it.backends.get(&ticket.system)?)))
}

/// Whether the job has failed on one processor only, and another is up.
pub(super) fn awaits_second_opinion(processors: &[Processor], ticket: &Ticket) -> bool {
    let all = backends(processors, ticket).map(|(_, it)| it);
    let has_failed = |it: &&Backend| it.health.failed_at(ticket.request.job).is_some();
    all.clone().filter(has_failed).count() == 1
        && all.filter(|it| !has_failed(it)).any(|it| it.system.outage().is_none())
}

/// The processor of the job's latest failure, and the time of that.
pub(super) fn latest_failure(
    processors: &[Processor],
    ticket: &Ticket,
) -> Option<(Instant, usize)> {
    let job = ticket.request.job;
    backends(processors, ticket).filter_map(|(at, it)| Some((it.health.failed_at(job)?, at))).max()
}

/// The processors that would be equally right for the job, with room or without.
fn candidates(processors: &[Processor], ticket: &Ticket, now: Instant) -> Vec<usize> {
    let (all, job) = (backends(processors, ticket), ticket.request.job);
    let failures = all.clone().filter(|(_, it)| it.health.failed_at(job).is_some()).count();
    let home = latest_failure(processors, ticket);
    let home = home.filter(|&(at, _)| failures > 1 && now < at + PATIENCE).map(|(_, it)| it);
    let fit = all.filter(|&(index, it)| home.is_none_or(|home| home == index) && it.is_fit());
    let rank = |index: usize, Backend { health, .. }: &Backend| {
        // A job that seems stuck may get a second ticket.
        let has_it = processors[index].running.values().any(|it| it.so_far.request.job == job);
        let is_doubted = failures > 0 && health.has_failed_last();
        (health.is_resting(now), has_it || health.failed_at(job).is_some(), is_doubted)
    };
    let fit = Vec::from_iter(fit.map(|(index, it)| (rank(index, it), index)));
    let best = fit.iter().map(|it| it.0).min();
    fit.into_iter().filter(|it| Some(it.0) == best).map(|it| it.1).collect()
}

/// The likeliest processor to prove the job, of those that have a slot for it at all.
pub(super) fn any_slot(processors: &[Processor], ticket: &Ticket) -> Option<usize> {
    let has_slot = |it: &Processor| it.running.len() < it.slots.configured();
    let free = backends(processors, ticket).filter(|&(index, _)| has_slot(&processors[index]));
    let (index, _) = free.min_by_key(|&(index, Backend { system, health })| {
        let has_failed = health.failed_at(ticket.request.job).is_some();
        (system.outage().is_some(), has_failed, processors[index].running.len())
    })?;
    Some(index)
}

/// Where the `ticket` may start now. Each of the `older` that wait keeps one processor for itself.
/// Where a leaf was `executed`, its backend need not run it again.
pub(super) fn place<'a>(
    processors: &[Processor],
    older: impl Iterator<Item = &'a Ticket>,
    ticket: &Ticket,
    executed: impl Fn(JobId) -> Option<usize>,
) -> Option<usize> {
    let (mut kept, now) = (Vec::new(), Instant::now());
    let choose = |ticket: &Ticket, kept: &[usize]| {
        let free = candidates(processors, ticket, now).into_iter().filter(|it| !kept.contains(it));
        free.min_by_key(|&index| {
            let it = &processors[index];
            let load = (it.running.len() << 10) / it.slots.limit();
            (!it.has_room_for(ticket), executed(ticket.request.job) != Some(index), load)
        })
    };
    for ticket in older {
        kept.extend(choose(ticket, &kept));
    }
    choose(ticket, &kept).filter(|&index| processors[index].has_room_for(ticket))
}
