//! The votes that the market has taken, counted afresh, so that a mistake in its own counting shows.

use std::collections::BTreeMap;

use coppice_market::*;
use coppice_proof::{Address, BatchId};

use super::referee::is_majority;

#[derive(Default)]
pub(super) struct Tallies {
    on_leases: BTreeMap<LeaseId, Vec<Vote>>,
    on_batches: BTreeMap<BatchId, Vec<Vote>>,
}

/// The lease and the proof that a receipt or vote is about.
pub(super) fn proof_of(subject: &Subject) -> Option<(LeaseId, Blob)> {
    match subject {
        &(Subject::Received { lease, proof }
        | Subject::Discarded { lease, proof }
        | Subject::Valid { lease, proof, .. }) => Some((lease, proof)),
        Subject::Forged { delivery, .. } => Some((delivery.request.lease, delivery.request.proof)),
        _ => None,
    }
}

/// Whether `earlier` says the same as `last`, and has not expired.
fn matches(earlier: &Subject, last: &Subject, now: LeaseTime) -> bool {
    match (earlier, last) {
        (
            Subject::Batch { submission, finding, expires_at },
            Subject::Batch { submission: request, finding: found, .. },
        ) => (submission.digest, finding) == (request.digest, found) && *expires_at > now,
        (
            Subject::Forged { delivery, task, .. },
            Subject::Forged { delivery: request, task: checked, .. },
        ) => (delivery.digest, task) == (request.digest, checked),
        _ => earlier == last,
    }
}

impl Tallies {
    /// Notes an accepted `command`, and holds each verdict and each expiry in `events` to its rule.
    pub(super) fn follow(&mut self, command: &Command, events: &[Event], market: &Market) {
        if let Command::Vote(vote) = command {
            if let Some((lease, _)) = proof_of(&vote.subject) {
                self.on_leases.entry(lease).or_default().push(vote.clone());
            } else if let Subject::Batch { submission, .. } = &vote.subject {
                self.on_batches.entry(submission.request.batch).or_default().push(vote.clone());
            }
        }
        for event in events {
            match event {
                Event::Ended(record) => {
                    let votes = self.on_leases.remove(&record.lease).unwrap_or_default();
                    if record.proof.is_some() {
                        check_majority(command, &votes, market);
                    }
                }
                Event::Rollup(event) if event.change == BatchChange::Admitted => {
                    let votes = self.on_batches.remove(&event.batch.admission.batch);
                    check_majority(command, &votes.unwrap_or_default(), market);
                }
                _ => {}
            }
        }
    }

    /// Whether a majority has passed the lease's expiry and its margin with no receipt. A member
    /// that has voted against a proof no longer stands by its receipt of it.
    pub(super) fn is_forfeit(&self, lease: LeaseId, expiry: LeaseTime, market: &Market) -> bool {
        let votes = self.on_leases.get(&lease).map_or(&[][..], Vec::as_slice);
        let has_receipt = |member| {
            let own =
                || votes.iter().filter(move |it| it.coordinator == member).map(|it| &it.subject);
            own().any(|subject| match subject {
                Subject::Received { .. } => own().all(|it| {
                    !matches!(it, Subject::Forged { .. } | Subject::Discarded { .. })
                        || proof_of(it) != proof_of(subject)
                }),
                subject => matches!(subject, Subject::Valid { .. }),
            })
        };
        let is_copying = market.membership().quorum().members().into_iter().any(has_receipt);
        let end = expiry + market.rules().slash_delay.scaled(if is_copying { 3 } else { 1 }, 1);
        let has_passed =
            |member| market.coordinator(member).is_some_and(|it| it.workload.cleared_until >= end);
        end <= market.lease_time()
            && is_majority(market, |member| has_passed(member) && !has_receipt(member))
    }
}

/// Only a majority of matching votes, each from its member's present boot, lets bytes count.
fn check_majority(command: &Command, votes: &[Vote], market: &Market) {
    let Command::Vote(last) = command else { panic!("{command:?} decided without a vote") };
    let agrees = |member: Address| {
        let boot = market.coordinator(member).and_then(|it| it.boot);
        votes.iter().any(|it| {
            (it.coordinator, Some(it.boot)) == (member, boot)
                && matches(&it.subject, &last.subject, market.lease_time())
        })
    };
    assert!(is_majority(market, agrees), "a minority's word was enough");
}
