//! How the fleet's capacity is divided among many names.
//!
//! 1. A rollup that an equal share would keep in time gets all that it needs of that share. An equal
//!    share is the level of max-min fairness, so what small rollups leave raises it.
//! 2. [Standings](crate::standing) come next. Where they exceed an equal share, they shrink to fit.
//! 3. What is left is divided equally.
//!
//! So a standing is kept only at the cost of rollups that would be late with an equal share anyway.
//! Which those are goes by what they send, so that one which has been starved does not stay so.

use coppice_proof::Span;
use serde::{Deserialize, Serialize};

use crate::{Params, Ratio};

/// What a rollup sends, beside a plain equal share. It is a leaky bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intake {
    /// The work that would be left if it always had just that share.
    queue: Span,
    /// For how long there has been such work.
    busy_for: Span,
    /// Whether its latest batch found an earlier burst's work ahead of it, and whether it also
    /// filled the backlog.
    pub is_ahead: bool,
    has_filled: bool,
    /// The share without which that batch is late, or the next is refused.
    pub asked: Ratio,
}

/// A new batch.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub work: Span,
    pub window: Span,
    /// Its critical path. Batches that come within this time of the first are one burst.
    pub path: Span,
    /// The capacity that it needs by itself, and behind its rollup's earlier batches.
    pub alone: Ratio,
    pub in_line: Ratio,
    /// Whether it takes the last place in the backlog.
    pub fills: bool,
}

impl Intake {
    pub(crate) fn add(&mut self, batch: Arrival, equal: Ratio) {
        self.is_ahead = self.busy_for > batch.path;
        let fills = self.is_ahead && batch.fills;
        self.asked = if std::mem::replace(&mut self.has_filled, fills) && fills {
            Ratio::MAX
        } else if self.queue > batch.window.scaled(1, 4) * equal {
            // The earlier batches count only if they would be well in the way on an equal share too.
            batch.in_line.max(batch.alone)
        } else {
            batch.alone
        };
        // It is not held to more than one window of its past.
        self.queue = self.queue.min(batch.window * equal) + batch.work;
    }

    /// Refusals are not seen here. So one that sent too fast is taken to go on while it `is_refused`.
    pub(crate) fn drain(&mut self, equal: Ratio, elapsed: Span, is_refused: bool) {
        if !(is_refused && self.is_ahead) {
            self.queue = self.queue - elapsed * equal;
        }
        self.busy_for = if self.queue > Span::ZERO { self.busy_for + elapsed } else { Span::ZERO };
    }
}

/// What a rollup brings to the division. Each is a capacity.
#[derive(Clone, Copy)]
pub(crate) struct Bid {
    /// See [`Intake::asked`].
    pub asked: Ratio,
    /// What its open batches need now.
    pub needed: Ratio,
    pub booked: Ratio,
}

pub(crate) struct Division {
    /// An equal share.
    pub level: Ratio,
    /// How much is kept of a standing's excess over the first rule.
    kept: Ratio,
    /// The share of a rollup that the first two rules give no more.
    pub part: Ratio,
}

impl Division {
    pub(crate) fn of(bids: &[Bid], capacity: Ratio, params: &Params) -> Division {
        let demands = bids.iter().map(|bid| bid.asked.max(bid.needed).max(bid.booked));
        let level = level(demands.collect(), capacity);
        let mut division = Division { level, kept: Ratio::ZERO, part: Ratio::ZERO };
        let (mut spare, mut excess) = (capacity * params.most_booked, Ratio::ZERO);
        for bid in bids {
            let due = division.share(bid);
            (spare, excess) = (spare - due, excess + (bid.booked - due));
        }
        division.kept = if excess <= spare { Ratio::ONE } else { spare / excess };
        division.part = equal_part(bids.iter().map(|it| division.share(it)).collect(), capacity);
        division
    }

    pub(crate) fn share(&self, bid: &Bid) -> Ratio {
        let needed = if bid.asked <= self.level { bid.needed } else { Ratio::ZERO };
        let due = needed.max(bid.booked).min(self.level);
        (due + (bid.booked - due) * self.kept).max(self.part)
    }
}

/// The highest level up to which all `demands` can be met.
fn level(mut demands: Vec<Ratio>, mut capacity: Ratio) -> Ratio {
    demands.sort_by(|a, b| b.cmp(a));
    loop {
        let level = capacity.scaled(1, demands.len() as u64);
        match demands.pop() {
            Some(least) if least < level && !demands.is_empty() => capacity = capacity - least,
            _ => return level,
        }
    }
}

/// The share of those whose floor is below it, such that all shares add up to `capacity`.
fn equal_part(mut floors: Vec<Ratio>, mut capacity: Ratio) -> Ratio {
    floors.sort();
    loop {
        let part = capacity.scaled(1, floors.len() as u64);
        match floors.pop() {
            Some(largest) if largest > part && !floors.is_empty() => capacity = capacity - largest,
            _ => return part,
        }
    }
}
