//! Counting a panel's members, and how many more it needs.
//!
//! The *vote* needs reports from 16 members drawn by stake, from 16 drawn by head, and from two more by
//! head for each silent member. Liars must fill those seats:
//!
//! - Holders of 64% of the stake that answers do so less than once in 1,000.
//! - Half of the provers do so less than once in 2,000, whatever their stake, and even if all others
//!   are away. This is the gambler's ruin: the chance is `r^16`, where `2 r = 1 + r^3`.
//!
//! Most machines may honestly be too small for a job, so no sample shows that all are. A *search*
//! therefore goes on drawing after the vote, until nobody is left.

use super::lottery::Weight;

/// The reports that are needed from members drawn by stake, and from members drawn by head.
pub(super) const SEATS: usize = 16;
/// The reports by head after which a search draws no more. Each draw costs a step for every seat.
const MOST_SEARCH_SEATS: usize = 1_024;
/// A search awaits one member at once for each so many reports.
const REPORTS_TO_WIDEN_SEARCH: usize = 4;
/// How many more reports by head each silent member calls for.
const REPORTS_FOR_SILENCE: usize = 2;
/// The most members that a panel waits for at once.
const MOST_AWAITED: usize = 32;

/// Some of a panel's members.
#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    by_stake: usize,
    by_head: usize,
}

impl Count {
    pub(super) fn heads(self) -> usize {
        self.by_stake + self.by_head
    }

    pub(super) fn add(&mut self, drawn_by: Weight) {
        match drawn_by {
            Weight::Stake => self.by_stake += 1,
            Weight::Head => self.by_head += 1,
        }
    }
}

#[derive(Default)]
pub(super) struct Roll {
    pub reported: Count,
    pub silent: Count,
    pub awaited: Count,
    pub is_searching: bool,
}

impl Roll {
    /// How to draw the next member, unless there are enough if all that are awaited report.
    pub(super) fn vacancy(&self) -> Option<Weight> {
        let is_short = self.reported.by_head + self.awaited.by_head < MOST_SEARCH_SEATS;
        self.vacancy_for_vote().or((self.is_searching && is_short).then_some(Weight::Head))
    }

    /// Whether the vote is complete even if all that are awaited stay silent.
    pub(super) fn outvotes_the_rest(&self) -> bool {
        let rest = self.silent.heads() + self.awaited.heads();
        self.reported.by_stake >= SEATS
            && self.reported.by_head >= SEATS + REPORTS_FOR_SILENCE * rest
    }

    fn vacancy_for_vote(&self) -> Option<Weight> {
        let Roll { reported, silent, awaited, .. } = self;
        let by_stake = SEATS.saturating_sub(reported.by_stake + awaited.by_stake);
        let by_head = (SEATS + REPORTS_FOR_SILENCE * silent.heads())
            .saturating_sub(reported.by_head + awaited.by_head);
        let weight = if by_stake >= by_head { Weight::Stake } else { Weight::Head };
        (by_stake + by_head > 0).then_some(weight)
    }

    /// Each answer, and each silence, lets one more member be awaited. Beyond the vote it takes
    /// several answers, or a search would at once put all of the few large machines on one leaf.
    pub(super) fn may_await_more(&self) -> bool {
        let earned = match self.vacancy_for_vote() {
            Some(_) => self.reported.heads() + self.silent.heads(),
            None => self.reported.heads() / REPORTS_TO_WIDEN_SEARCH,
        };
        self.awaited.heads() < MOST_AWAITED.min(1 + earned)
    }
}
