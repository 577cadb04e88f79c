//! Spreads the members' readings over the log's round trip, on long links.
//!
//! A member has one reading in flight, and readings that share a commit set out together again. Both
//! clocks would then move in steps of a whole *round*, the time from a reading's signing until it is
//! applied. So a member that follows another too closely falls back a little.

use coppice_proof::Address;

use crate::{MAX_CLOCK_SKEW, Market, Span};

/// Chooses the pauses between one coordinator's readings.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stagger {
    last_round: Span,
}

impl Stagger {
    /// The pause before `own`'s next reading, after its latest took a `round`. It is at most a reading interval.
    ///
    /// A single slow round causes no pause, and nor does a time that is stale, so no recovery takes longer.
    pub fn pause(&mut self, round: Span, own: Address, market: &Market) -> Span {
        let (clock, interval) = (&market.clock, market.rules.reading_interval);
        let round = round.min(std::mem::replace(&mut self.last_round, round));
        let signed_at = clock.coordinator(own).time;
        if round <= interval || signed_at > clock.now() + MAX_CLOCK_SKEW {
            return Span::ZERO;
        }
        let members = clock.quorum.members().into_iter().filter(|&member| member != own);
        let others = Vec::from_iter(members.map(|member| (clock.coordinator(member).time, member)));
        let previous = others.iter().filter(|&&reading| reading < (signed_at, own)).max();
        previous.map_or(Span::ZERO, |&(time, _)| {
            round.scaled(1, others.len() as u64).min(interval) - (signed_at - time)
        })
    }
}
