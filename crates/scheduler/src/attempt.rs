//! A lease's attempt at one job.

use coppice_proof::{Capabilities, JobSpan, LeaseTime, Position, Span};
use serde::{Deserialize, Serialize};

use crate::check_queue::Delivery;
use crate::shape::{Part, Shape};
use crate::{MachineId, Purpose, Ratio};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub number: u32,
    /// Counts all of the pool's offers.
    pub serial: u64,
    pub machine: MachineId,
    /// The machine's, as of the offer.
    pub capabilities: Capabilities,
    pub purpose: Purpose,
    pub offered_at: LeaseTime,
    /// The machine's score, and when it should finish, as of the offer.
    pub score: Ratio,
    pub expected_at: LeaseTime,
    /// What it took from its rollup's allowance for races.
    pub charged: Span,
    /// Whether its slot counts towards the [reserve](crate::reserve), since its job has to leave none.
    pub is_short: bool,
    /// Whether its job [seemed hard](crate::race::seems_hard), so that it may run alone.
    pub is_long: bool,
    /// Its machine's speed if it is [overtime](crate::overtime), and otherwise nothing.
    pub in_overtime: Ratio,
    pub known: Known,
    pub state: State,
    /// Whether its prover has answered, with a claim or a renewal.
    pub is_claimed: bool,
    /// Whether that answer is still only a renewal, which has no bond behind it.
    pub is_renewed: bool,
    pub is_silent: bool,
    /// Its job is not raced before this, as its prover may be on its way back from an outage.
    pub spared_until: LeaseTime,
    /// See [`crate::LeaseEvent::InTransit`].
    pub in_transit_until: LeaseTime,
    pub delivery: Delivery,
    /// There is none if its lease has no other job.
    pub part: Option<Part>,
}

impl Attempt {
    pub(crate) fn shape(&self) -> Option<Shape> {
        self.part.map(|part| part.shape)
    }

    /// Its lease's span, where it is an attempt at the job `at`.
    pub(crate) fn span(&self, at: Position) -> JobSpan {
        self.shape().map_or(JobSpan::single(at), |shape| shape.span)
    }

    /// Its lease's time on the reference prover, where its job has this `work`.
    pub(crate) fn work(&self, work: Span) -> Span {
        self.shape().map_or(work, |shape| shape.work)
    }

    /// Whether it speaks for its lease, in all that counts once.
    pub(crate) fn is_lead(&self) -> bool {
        self.part.is_none_or(|part| part.seat == 0)
    }

    /// Whether its lease holds slots.
    pub(crate) fn is_live(&self) -> bool {
        self.state < State::Expired
    }

    pub(crate) fn holds_slot(&self) -> bool {
        self.part.is_none_or(|part| part.seat < part.shape.slots)
    }

    /// The capacity that it holds.
    pub(crate) fn capacity(&self) -> Ratio {
        if self.holds_slot() { Ratio::ONE / self.score } else { Ratio::ZERO }
    }

    /// Its job gets no other machine before this. A silent prover has nothing on its way.
    pub(crate) fn unraced_until(&self) -> LeaseTime {
        if self.is_silent {
            self.spared_until
        } else {
            self.spared_until.max(self.in_transit_until)
        }
    }

    /// Whether it is overdue with no bond behind it. It then keeps its job from nobody.
    pub(crate) fn is_put_off(&self) -> bool {
        self.is_renewed && self.state != State::Timely
    }

    /// The capacity that it holds, if that counts towards the reserve.
    pub(crate) fn in_reserve(&self) -> Ratio {
        if self.is_short { self.capacity() } else { Ratio::ZERO }
    }

    /// The part of its charge that it has not used, if it ends now.
    pub(crate) fn unspent(&self, now: LeaseTime) -> Span {
        self.charged.scaled((self.expected_at - now).0, (self.expected_at - self.offered_at).0)
    }
}

/// Whose pace was known at the offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Known {
    Nobody,
    Others,
    Machine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum State {
    Timely,
    Overdue,
    /// It holds no slot from here on.
    Expired,
    GivenBack,
}
