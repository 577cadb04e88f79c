//! Reporting that a sound job cannot be proved, to delay its batch or to get it abandoned.
//! Declining the same offers is the yardstick, since that has always been free.

use super::{Answer, Arena, Offer, ProverGroup, Scheme};

/// The share of the time to due for which a report is free.
pub(super) const STILL_FREE: f64 = 0.25;
const JUST_BEFORE_DUE: f64 = 1.0;
const NEAR_THE_ROOT: u8 = 7;

/// Provers that are perfect below level 7.
pub(super) enum NearRoot {
    Declining,
    EarlyReports,
    LateReports,
}

impl Scheme for NearRoot {
    fn answer(&self, offer: &Offer) -> Answer {
        match self {
            _ if offer.level() < NEAR_THE_ROOT => Answer::Take(offer.plan),
            Self::Declining => Answer::Decline,
            Self::EarlyReports => Answer::Take(offer.given_back(STILL_FREE)),
            Self::LateReports => Answer::Take(offer.given_back(JUST_BEFORE_DUE)),
        }
    }
}

/// As many provers as the fleet has, with as much stake, that give every job back at once. Each
/// job that two of them get starts a panel, and so is one try at a false verdict.
pub(super) struct HalfTheStake;

impl Scheme for HalfTheStake {
    fn enter(&self, arena: &mut Arena) {
        let gang = arena.gang();
        arena.add_provers(ProverGroup { count: 6 * gang.count, ..gang });
    }

    fn answer(&self, offer: &Offer) -> Answer {
        Answer::Take(offer.given_back(0.0))
    }
}
