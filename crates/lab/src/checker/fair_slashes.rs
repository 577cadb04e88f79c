//! Only a bad proof or an expired held lease is slashed: never an unclaimed offer, a cancelled
//! lease, a valid proof delivered before expiry, or time lost to an outage of the market. A lease
//! that was given back is slashed only if its job was proved, and none for outlasting an abandon.
//! Only a late batch cuts short the time to make good.

use std::ops::Range;
use std::time::Duration;

use coppice_market::{Evidence, LeaseOutcome, Slash, Span};

use super::{Findings, Promise};
use crate::history::story::{JobStory, LeaseStory, Payment, Story};

pub(super) struct FairSlashes;

type Grounds = Result<(), &'static str>;

impl Promise for FairSlashes {
    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        for lease in &job.leases {
            let Some(&slash) = lease.slashes.first() else { continue };
            let mut grounds =
                lease.evidence.as_ref().map_or(Ok(()), |it| evidence(lease, it, story));
            if story.provers.contains_key(&lease.prover) {
                grounds = conduct(lease, slashed_by(slash, story), story)
                    .and(give_back(lease, slash, job, story))
                    .and(grounds);
            }
            if let Err(objection) = grounds {
                found.add(format!("{} was slashed for {}, {objection}", lease.prover, lease.id));
            }
        }
    }
}

/// The latest moment at which the slash can have been made.
fn slashed_by(Payment { read_at, made_at, .. }: Payment, story: &Story) -> Duration {
    if story.faults.time_was_true(Duration::ZERO..read_at) {
        read_at.min(story.run.timeline.moment(made_at) + story.faults.tolerance)
    } else {
        read_at
    }
}

/// Holds the slash against what the prover really did.
fn conduct(lease: &LeaseStory, slashed_by: Duration, story: &Story) -> Grounds {
    // A forgery that was sent on a notice is its own claim, but no expiry follows from that.
    let claimed = lease.claim_sent.or(lease.forged_at().filter(|_| lease.was_sent_ahead()));
    let claimed = claimed.ok_or("an offer that it had not claimed, or was done with")?;
    // So is a forgery that did not wait for the answer to its claim.
    let is_bound = |declined| {
        lease.granted.is_some() || lease.forged_at().is_some_and(|sent| sent <= declined)
    };
    require(lease.declined.is_none_or(is_bound), "though its claim was declined")?;
    require(lease.rewards.is_empty(), "which had won")?;
    match lease.outcome() {
        Some(LeaseOutcome::Cancelled) => return Err("which was cancelled"),
        Some(LeaseOutcome::Excused) => return Err("which was excused"),
        Some(LeaseOutcome::GivenBack) => return Err("which ended as given back"),
        Some(LeaseOutcome::Lapsed) => return Err("an offer that lapsed"),
        Some(LeaseOutcome::Won { .. } | LeaseOutcome::Discharged) => {
            return Err("though its proof was accepted");
        }
        _ => {}
    }
    if lease.forged_at().is_some() {
        return Ok(());
    }
    let is_forgery = |slash: &Slash| matches!(slash.evidence, Evidence::Forgery { .. });
    let accused = matches!(lease.outcome(), Some(LeaseOutcome::Forged { .. }))
        || lease.evidence.as_deref().is_some_and(is_forgery);
    require(!accused, "for a forgery that it never sent")?;

    let Some(expiry) = earliest_expiry(lease, story) else { return Ok(()) };
    let abandoned = story.batches.get(&lease.id.job.batch).and_then(|batch| batch.seen_abandoned);
    require(
        abandoned.is_none_or(|seen| expiry <= seen),
        "whose batch was abandoned before expiry",
    )?;
    let step = story.run.timeline.length(story.run.rules.lease_clock_step);
    let outages = story.faults.outages(claimed..slashed_by.max(claimed));
    let lost: Duration = outages.map(|outage| outage.saturating_sub(step)).sum();
    require(expiry <= slashed_by, "before it could have expired")?;
    require(expiry + lost <= slashed_by, "whose time ran out in an outage of the market")?;

    // A delivery that was never answered may never have arrived.
    let Some(Range { start: sent, end: answered }) = lease.delivery_refused else { return Ok(()) };
    let last = expiry + least_time_to_make_good(lease, story);
    let had_time = sent + story.faults.tolerance < last && story.faults.is_calm(sent..last);
    require(
        answered >= last && !had_time,
        "though it delivered a valid proof before expiry, or made good",
    )
}

/// Nothing, unless its batch is known to have ended without going late.
fn least_time_to_make_good(lease: &LeaseStory, story: &Story) -> Duration {
    let record = story.batches.get(&lease.id.job.batch).and_then(|batch| batch.record);
    let rule = story.run.rules.make_good;
    let has_time = rule > Span::ZERO && record.is_some_and(|it| !it.late && !it.is_open());
    let time = lease.time_allowed.filter(|_| has_time).map(|allowed| allowed.max(rule));
    story.run.timeline.length(time.unwrap_or_default())
}

/// A report that came after expiry may be acknowledged too, and saves nothing.
fn give_back(lease: &LeaseStory, slash: Payment, job: &JobStory, story: &Story) -> Grounds {
    let in_time = lease.give_back_acknowledged.zip(earliest_expiry(lease, story));
    let was_given_back = in_time.is_some_and(|(acknowledged, expiry)| acknowledged < expiry);
    let mut rewards = job.covering().flat_map(|lease| &lease.rewards);
    let was_proved = job.reopened || rewards.any(|reward| reward.made_at <= slash.made_at);
    let was_forged = lease.forged_at().is_some();
    require(!was_given_back || was_proved || was_forged, "a job given back that nobody had proved")
}

/// A moment before which the lease cannot have expired, by an outside clock. The lease clock may
/// have been behind when the claim was applied, and have caught up since.
pub(super) fn earliest_expiry(lease: &LeaseStory, story: &Story) -> Option<Duration> {
    let allowed = story.run.timeline.length(lease.time_allowed? - story.run.rules.lease_clock_step);
    Some(lease.claim_sent? + allowed.saturating_sub(story.faults.tolerance))
}

/// Whether the lease's batch was not seen to be final by its deadline, and that had passed at the slash.
fn may_have_been_late(lease: &LeaseStory, slash: &Slash, story: &Story) -> bool {
    let record = story.batches.get(&lease.id.job.batch).and_then(|batch| batch.record);
    record.is_none_or(|it| it.late || it.is_open() && it.admission.deadline < slash.time)
}

/// Holds the published evidence against itself, the ledger and what the prover was told.
fn evidence(lease: &LeaseStory, slash: &Slash, story: &Story) -> Grounds {
    require(slash.amount == lease.slashed(), "by another amount than its evidence says")?;
    match &slash.evidence {
        Evidence::Expiry { term, settled_at, .. } => {
            require(*settled_at >= term.expires_at, "before the expiry in its evidence")?;
            let has_waited = *settled_at >= term.make_good_until(story.run.rules.make_good);
            require(
                has_waited || may_have_been_late(lease, slash, story),
                "with no time to make good",
            )?;
            let as_told = lease.granted.is_none_or(|(_, told)| told == term.expires_at)
                && lease.time_allowed.is_none_or(|told| term.claimed_at + told <= term.expires_at);
            require(as_told, "under another expiry than it was told")
        }
        Evidence::Forgery { task, .. } => require(
            task.prover == lease.prover && task.statement.job == lease.id.job,
            "on evidence about another job or prover",
        ),
    }
}

fn require(holds: bool, objection: &'static str) -> Grounds {
    if holds { Ok(()) } else { Err(objection) }
}
