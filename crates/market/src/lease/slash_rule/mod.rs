//! The slash rule: when the log shows that no majority received a request in time.
//!
//! A lease is slashed for expiry only when:
//!
//! 1. a majority has [frontiers](crate::clock) past its deadline, with their gaps covered; and
//! 2. a majority denies each request for which an arrival stands.
//!
//! It is never slashed if, at one time since the claim, a majority of that time's members has lost data.
//!
//! A member denies a request by passing the deadline without an arrival, unless the request could have
//! arrived in one of its gaps. Each set of members since the claim must agree, for its own period.
//!
//! `model/` checks this rule against lost disks, a liar, a censor and a change of members.

#[cfg(test)]
mod model;

use coppice_proof::{Address, Digest};

use super::arrivals::ReceivedRequest;
use crate::clock::{Frontiers, Gap};
use crate::{JournalLoss, LeaseTime, Quorum};

/// The rule, as it applies to one lease.
#[derive(Clone, Copy)]
pub(crate) struct SlashRule<'a> {
    pub claimed_at: LeaseTime,
    pub quorum: &'a Quorum,
    pub frontiers: &'a Frontiers,
    /// The members that hold a proof which they could not check. They deny nothing.
    pub abstainers: &'a [(Address, Digest)],
}

impl<'a> SlashRule<'a> {
    /// Each quorum since the claim. A change of members does not undo what a majority has said.
    pub(crate) fn quorums(self) -> impl Iterator<Item = &'a Quorum> {
        let former = self.frontiers.former_quorums(self.claimed_at);
        former.map(|(quorum, _)| quorum).chain([self.quorum])
    }

    /// By when a majority had the `request`, going by the arrivals that stand.
    pub(crate) fn received_by_majority_at(self, request: &ReceivedRequest) -> Option<LeaseTime> {
        let earliness = |member| request.received_at(member).map(std::cmp::Reverse);
        self.quorums().filter_map(|quorum| quorum.reached(earliness)).map(|it| it.0).min()
    }

    /// Each quorum since the claim, with the end of its own part of the time until `end`.
    fn periods(self, end: LeaseTime) -> impl Iterator<Item = (&'a Quorum, LeaseTime)> {
        let former = self.frontiers.former_quorums(self.claimed_at);
        former.map(move |(quorum, until)| (quorum, end.min(*until))).chain([(self.quorum, end)])
    }

    /// Whether a majority of every quorum `agrees`, each about its own part of the time until `end`.
    pub(crate) fn is_agreed(
        self,
        end: LeaseTime,
        agrees: impl Fn(Address, LeaseTime) -> bool,
    ) -> bool {
        self.periods(end).all(|(quorum, end)| quorum.is_met(|member| agrees(member, end)))
    }

    /// Whether each request that `member` received by `end` has an arrival, from it or from another holder.
    pub(crate) fn has_reported(self, member: Address, end: LeaseTime) -> bool {
        self.frontiers.of(member) > end && self.gaps(member, end).all(|gap| gap.is_covered)
    }

    /// The first condition: any request that a majority received by the `deadline` has an arrival.
    pub(crate) fn are_arrivals_complete(self, deadline: LeaseTime) -> bool {
        self.is_agreed(deadline, |member, end| self.can_deny(member, end))
    }

    /// Whether a majority has lost data at one time between the claim and `end`, as in a restore of every disk. No
    /// holder may then be left to speak for a request. Of losses in turn, each is covered before the next.
    /// A former quorum has nothing left to forget once its members' frontiers have passed its period.
    pub(crate) fn has_majority_forgotten(self, end: LeaseTime) -> bool {
        self.periods(end).any(|(quorum, end)| {
            let losses =
                |member| self.gaps(member, end).filter(|gap| gap.loss == JournalLoss::Certain);
            let has_lost =
                |member, time| losses(member).any(|gap| (gap.from..=gap.until).contains(&time));
            let mut all = quorum.members().into_iter().flat_map(losses);
            all.any(|gap| quorum.is_met(|member| has_lost(member, gap.from)))
        })
    }

    /// The second condition: no majority received the `request`, which could arrive until `end`.
    pub(crate) fn is_denied(self, request: &ReceivedRequest, end: LeaseTime) -> bool {
        // A disk that is a moment old lacks only what was on its way to the others too.
        let may_hide_it = |gap: &Gap| {
            gap.loss == JournalLoss::Certain || request.first_received_at() <= Some(gap.until)
        };
        let denies = |member, end| {
            self.can_deny(member, end)
                && request.received_at(member).is_none()
                && (request.is_withdrawn_by(member) || !self.gaps(member, end).any(may_hide_it))
        };
        self.is_agreed(end, denies) && self.received_by_majority_at(request).is_none()
    }

    fn can_deny(self, member: Address, end: LeaseTime) -> bool {
        self.has_reported(member, end) && self.abstainers.iter().all(|&(it, _)| it != member)
    }

    /// The gaps of `member` that overlap the time from the claim until `end`.
    fn gaps(self, member: Address, end: LeaseTime) -> impl Iterator<Item = &'a Gap> {
        let overlaps = move |gap: &&Gap| gap.from <= end && gap.until >= self.claimed_at;
        self.frontiers.gaps(member).filter(overlaps)
    }
}
