//! A token bucket of offers, in which merges go before leaves.

use coppice_scheduler::Offerable;
use serde::{Deserialize, Serialize};

use crate::Span;

/// The tokens that one offer takes. A rate of 1 per 1,000 s adds one token in a millisecond.
const OFFER: u64 = 1_000_000;

/// In offers per 1,000 seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Rate(pub u64);

impl Rate {
    pub(super) const UNLIMITED: Rate = Rate(u64::MAX);

    pub(super) fn per_second(offers: u32) -> Rate {
        Rate(u64::from(offers) * 1_000)
    }

    pub(super) fn of(offers: u64, time: Span) -> Rate {
        Rate(coppice_proof::scale(offers, OFFER, time.0.max(1)))
    }

    fn tokens(self, time: Span) -> u64 {
        self.0.saturating_mul(time.0)
    }
}

/// It counts the tokens that are missing, so that its depth can follow its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TokenBucket {
    /// Nothing while its rate is zero.
    depth: Option<u64>,
    spent: u64,
}

impl TokenBucket {
    pub(super) const CLOSED: TokenBucket = TokenBucket { depth: None, spent: 0 };
    pub(super) const UNLIMITED: TokenBucket = TokenBucket { depth: Some(u64::MAX), spent: 0 };

    /// Refills it for the time that has `elapsed`, and goes on at `rate`, with the tokens of
    /// `depth`. A debt from a higher rate is forgiven, or it would stop a low rate for hours.
    pub(super) fn refill(&mut self, elapsed: Span, rate: Rate, depth: Span) {
        self.depth = (rate > Rate(0)).then(|| rate.tokens(depth));
        let most = rate.tokens(depth).saturating_mul(2).saturating_add(OFFER);
        self.spent = self.spent.min(most).saturating_sub(rate.tokens(elapsed));
    }

    /// Leaves may empty the bucket. Merges may borrow as much again, and then leaves wait until
    /// that is paid back.
    pub(super) fn offerable(&self) -> Offerable {
        match self.depth {
            Some(depth) if self.spent <= depth => Offerable::All,
            Some(depth) if self.spent <= depth.saturating_mul(2) => Offerable::Merges,
            _ => Offerable::Nothing,
        }
    }

    pub(super) fn take(&mut self) {
        self.spent = self.spent.saturating_add(OFFER);
    }

    pub(super) fn give_back(&mut self) {
        self.spent = self.spent.saturating_sub(OFFER);
    }
}
