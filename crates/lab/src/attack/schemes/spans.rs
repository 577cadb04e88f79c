//! Servers that treat spans otherwise than single jobs.

use std::time::Duration;

use super::{Answer, Arena, Offer, Scheme};

/// Well within the time to make good, by the default rules.
const PAST_EXPIRY: Duration = Duration::from_mins(4);
/// The share of subtrees that are withheld. Many more would soon end the offers.
const WITHHELD: f64 = 0.1;

pub(super) enum Spans {
    /// Claims every span, and proves only single jobs.
    Hoarding,
    /// Holds a finished subtree until after its expiry, and then makes good.
    WithheldSubtree,
    /// The same with every crown.
    WithheldCrown,
    /// Takes only subtrees, which pay most for their round trips.
    OnlySubtrees,
    /// Takes only single jobs, which risk least.
    OnlySingles,
}

impl Scheme for Spans {
    fn enter(&self, arena: &mut Arena) {
        arena.add_provers(arena.servers());
    }

    fn answer(&self, offer: &Offer) -> Answer {
        let is_span = !offer.span.is_single();
        let is_subtree = is_span && offer.span.row_level() == 0;
        let withheld = Answer::Take(offer.delivered_after(offer.expires_in + PAST_EXPIRY));
        match self {
            Self::Hoarding if is_span => Answer::Take(offer.idle()),
            Self::WithheldSubtree if is_subtree && offer.chance < WITHHELD => withheld,
            Self::WithheldCrown if is_span && !is_subtree => withheld,
            Self::OnlySubtrees if !is_subtree => Answer::Decline,
            Self::OnlySingles if is_span => Answer::Decline,
            _ => Answer::Take(offer.plan),
        }
    }
}
