//! Throwaway identities: a stream of new names at the minimum stake. Each takes up a trial, wastes
//! it, and leaves, so that its stake can come back under another name.

use std::time::Duration;

use super::false_reports::STILL_FREE;
use super::{Answer, Arena, Offer, ProverGroup, Scheme};

const BETWEEN_WAVES: Duration = Duration::from_secs(15);
const STAY: Duration = Duration::from_secs(90);

pub(super) enum Throwaways {
    /// They claim and do nothing, which costs each a bond.
    Claiming,
    /// They never claim, which is free.
    Declining,
    /// They give the job back while that is still free.
    Reporting,
}

impl Scheme for Throwaways {
    fn enter(&self, arena: &mut Arena) {
        let wave = ProverGroup { stake: 1.0, slots: 1, ..arena.gang() };
        let joins = (0..).map(|waves| wave.from + BETWEEN_WAVES * waves);
        let end = arena.scenario.duration;
        for join in joins.take_while(|&join| join < end) {
            arena.add_provers(ProverGroup { join, leave: Some(join + STAY), ..wave.clone() });
        }
    }

    fn answer(&self, offer: &Offer) -> Answer {
        match self {
            Self::Claiming => Answer::Take(offer.idle()),
            Self::Declining => Answer::Decline,
            Self::Reporting => Answer::Take(offer.given_back(STILL_FREE)),
        }
    }
}
