//! How likely a prover is to let its next job down.
//!
//! Every miss adds doubt at once, and every proof that is on time takes some away. So a hoarder is
//! shut out by its first armful of jobs. But so is an honest machine of many slots that loses its
//! power, and at that moment nothing tells the two apart. What does is that one of them comes back.
//! So misses that may have been one *outage* earn an early trial, and count as a single miss from
//! the moment that the prover is on time again.

use serde::{Deserialize, Serialize};

use crate::LeaseTime;

/// Doubt is counted in thousandths.
const CERTAIN: u64 = 1_000;
/// Doubt up to here costs nothing. It covers one miss, which happens to everyone.
const FORGIVEN: u64 = 350;
/// Beyond this, even with each outage counted once, missing is a habit, and every further miss counts.
const HABIT: u64 = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubt {
    /// Roughly, the chance of a miss.
    chance: u64,
    /// What that would be with each outage counted once. It is never more.
    if_pardoned: u64,
    /// The leases that it held at this moment belong to one outage, until one is delivered on time.
    outage_at: LeaseTime,
    /// The highest level that it has missed since it was last forgiven.
    missed_level: u8,
    /// What the chance would be from its forgeries alone. It is never less, so no other miss, and
    /// no excuse for one, shortens the penalty for a forgery.
    from_forgeries: u64,
    /// The highest level of those forgeries.
    forged_level: u8,
}

/// A way of letting a job down.
#[derive(Clone, Copy, Debug)]
pub(super) enum Miss {
    Lapsed,
    Overdue { level: u8 },
    Forged { level: u8 },
}

impl Miss {
    /// How much of the remaining trust it costs, in thousandths, and the level that it counts at.
    fn weight_and_level(self) -> (u64, u8) {
        match self {
            Miss::Lapsed => (150, 0),
            Miss::Overdue { level } => (200 + 20 * u64::from(level), level),
            Miss::Forged { level } => (700, level),
        }
    }
}

impl Doubt {
    /// What it adds to a prover's pace, in thousandths. The price is steep, so that a habit of
    /// stalling soon outweighs any speed.
    pub(super) fn penalty(&self) -> u64 {
        let chance = self.chance.min(950);
        6 * chance.saturating_sub(FORGIVEN) * chance / (CERTAIN - chance)
    }

    /// Roughly, the chance that it delivers its next job on time, in thousandths.
    pub(super) fn reliability(&self) -> u64 {
        CERTAIN - self.chance
    }

    pub(super) fn is_none(&self) -> bool {
        self.chance == 0
    }

    pub(super) fn is_forgiven(&self) -> bool {
        self.chance <= FORGIVEN
    }

    /// Whether it comes of an outage, and not of a habit.
    pub(super) fn is_pardonable(&self) -> bool {
        self.if_pardoned < self.chance && self.if_pardoned <= HABIT
    }

    pub(super) fn missed(&mut self, miss: Miss, offered_at: LeaseTime, now: LeaseTime) {
        let (weight, level) = miss.weight_and_level();
        let raised = |chance| chance + (CERTAIN - chance) * weight / CERTAIN;
        let is_same_outage = offered_at < self.outage_at && !matches!(miss, Miss::Forged { .. });
        if !is_same_outage || self.if_pardoned > HABIT {
            (self.if_pardoned, self.outage_at) = (raised(self.if_pardoned), now);
        }
        if let Miss::Forged { .. } = miss {
            self.forged_level = level.max(self.forged_level);
            self.from_forgeries = raised(self.from_forgeries);
        }
        self.missed_level = if self.is_forgiven() { level } else { level.max(self.missed_level) };
        self.chance = raised(self.chance);
    }

    /// A saboteur earns trust on many cheap jobs to spend it on a few dear ones, so cheap jobs do
    /// little to buy back what a dear one lost.
    pub(super) fn was_on_time(&mut self, level: u8) {
        let kept = |missed_level| if level >= missed_level { 850 } else { 990 };
        self.from_forgeries = self.from_forgeries * kept(self.forged_level) / CERTAIN;
        if self.from_forgeries == 0 {
            self.forged_level = 0;
        }
        self.if_pardoned =
            (self.if_pardoned * kept(self.missed_level) / CERTAIN).max(self.from_forgeries);
        (self.chance, self.outage_at) = (self.if_pardoned, LeaseTime::default());
    }

    /// Takes back a miss that turned out to be a proof running a little long.
    pub(super) fn excuse(&mut self, miss: Miss) {
        let (weight, _) = miss.weight_and_level();
        // The inverse of `missed` overshoots once the chance has saturated, or has been lowered.
        let before = self.chance.saturating_sub(weight) * CERTAIN / (CERTAIN - weight);
        self.chance = before.max(self.from_forgeries);
        self.if_pardoned = self.if_pardoned.min(self.chance);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is offered `count` leaves at `second`, and all fall due ten seconds later.
    fn drop_leaves(doubt: &mut Doubt, count: usize, second: u64) {
        let [offered_at, now] = [second, second + 10].map(|second| LeaseTime(1_000 * second));
        (0..count).for_each(|_| doubt.missed(Miss::Overdue { level: 0 }, offered_at, now));
    }

    #[test]
    fn an_outage_counts_in_full_until_the_prover_is_back_and_then_as_one_miss() {
        let (mut many_slots, mut one_slot) = <(Doubt, Doubt)>::default();
        drop_leaves(&mut many_slots, 64, 0);
        drop_leaves(&mut one_slot, 1, 0);
        assert!(many_slots.reliability() < 10 && many_slots.is_pardonable());

        many_slots.was_on_time(0);
        one_slot.was_on_time(0);
        assert_eq!(many_slots, one_slot);
    }

    #[test]
    fn a_habit_of_outages_is_not_pardoned() {
        let mut doubt = Doubt::default();
        for minute in 0..5 {
            drop_leaves(&mut doubt, 64, 60 * minute);
            doubt.was_on_time(0);
        }
        assert!(doubt.reliability() < 200);
    }

    #[test]
    fn every_forgery_counts() {
        let mut doubt = Doubt::default();
        drop_leaves(&mut doubt, 1, 0);
        doubt.missed(Miss::Forged { level: 0 }, LeaseTime(0), LeaseTime(11_000));
        doubt.was_on_time(0);
        assert!(!doubt.is_forgiven());
    }
}
