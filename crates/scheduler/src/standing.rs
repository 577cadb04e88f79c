//! What a rollup's share rests on, where names are cheap.
//!
//! Equal shares alone would give the fleet to whoever registers the most names. What cannot be bought
//! at once is use that has already been made of it. So a rollup that is in time books the capacity
//! that it steadily uses, as far as others have not booked it, and keeps that for as long as it goes
//! on using it. That is its *standing*.
//!
//! Whoever comes first could book the fleet in this way. So a standing [gives way](crate::division) to
//! every rollup that an equal share keeps in time, and among [a few names](FEW_NAMES) to all. A rollup
//! that keeps its backlog full books nothing, however long its window is.
//!
//! A standing holds no machine idle. It only decides who waits when machines are short.

use coppice_proof::Span;
use serde::{Deserialize, Serialize};

use crate::{Params, Ratio};

/// While no more rollups than this are active, standings are kept up but do not count.
pub(crate) const FEW_NAMES: usize = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The capacity that is booked.
    pub booked: Ratio,
    /// The mean of the capacity that the rollup has held, and the time that this covers.
    steady_use: Ratio,
    age: Span,
}

impl Standing {
    /// The rollup has `held` this capacity for the time that has `elapsed`. While it `is_waiting`, it
    /// would have used more, so its standing does not fall for what it lends.
    pub(crate) fn note_use(
        &mut self,
        held: Ratio,
        is_waiting: bool,
        elapsed: Span,
        params: &Params,
    ) {
        let held = if is_waiting { held.max(self.steady_use) } else { held };
        self.age = (self.age + elapsed).min(params.standing_memory);
        self.steady_use.approach(held, Ratio::of(elapsed.0, self.age.0).min(Ratio::ONE));
    }

    /// What its use would book, if there were no limit.
    pub(crate) fn earned(&self, params: &Params) -> Ratio {
        self.steady_use * params.standing_margin
    }

    /// Books what it uses, up to `most` in all, and takes any increase out of `unbooked`.
    pub(crate) fn book(&mut self, most: Ratio, unbooked: &mut Ratio, params: &Params) {
        let booked = self.earned(params).min(most).min(self.booked + *unbooked);
        (*unbooked, self.booked) = (*unbooked + self.booked - booked, booked);
    }

    /// The rollup sends more than its share can prove, so it is a flood itself.
    pub(crate) fn forfeit(&mut self, elapsed: Span, params: &Params) {
        let gain = Ratio::of(elapsed.0, params.usage_memory.0).min(Ratio::ONE);
        self.booked.approach(Ratio::ZERO, gain);
    }
}
