//! What long jobs leave to the rollups that cannot outwait them.
//!
//! A job keeps its slot until it is done, so turns alone cannot protect a short window from long
//! jobs. Those leave *room*: what such rollups use, and some headroom.

use coppice_proof::{LeaseTime, Span};
use serde::{Deserialize, Serialize};

use crate::shares::Share;
use crate::{Params, Ratio};

/// What is kept for the rollups that cannot outwait a job of more work than `tolerance`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Room {
    pub tolerance: Span,
    /// The capacity, by how well the long job's own rollup can wait.
    pub kept: [Ratio; 3],
    /// How much of it they hold. The rest has to stay idle.
    pub held: Ratio,
}

impl Room {
    /// The room of these rollups in a fleet of this `capacity`, by rising tolerance.
    pub(crate) fn of<'a>(
        shares: impl Iterator<Item = &'a Share>,
        capacity: Ratio,
        now: LeaseTime,
        params: &Params,
    ) -> Vec<Room> {
        let mut shares = Vec::from_iter(shares);
        shares.sort_by_key(|share| share.burst.tolerance);
        let [mut held, mut usage, mut bursts, mut used, mut wanted] = [Ratio::ZERO; 5];
        let room = shares.into_iter().map(|share| {
            (held, usage) = (held + share.held, usage + share.usage);
            let burst = if now < share.burst.until { share.burst.need } else { Ratio::ZERO };
            bursts = (bursts + burst).min(capacity * params.most_headroom);
            // Against a rollup that cannot wait, nobody keeps more than its share.
            used = used + share.usage.min(share.fair);
            wanted = wanted + (share.usage + burst).min(share.fair);
            let all = usage + bursts;
            Room { tolerance: share.burst.tolerance, kept: [used, wanted.min(all), all], held }
        });
        room.collect()
    }

    /// All of it that a job of this `work` leaves, whether it is idle or not.
    pub(crate) fn against(&self, work: Span, patience: usize, params: &Params) -> Vacancy {
        let kept =
            |work, patience: usize| self.kept[patience].times((self.tolerance < work).into());
        Vacancy::of(work, patience, params, kept)
    }
}

/// The capacity that a lease would take: that of its last slot, and of its other ones.
#[derive(Clone, Copy)]
pub(crate) struct Taking {
    pub slot: Ratio,
    pub others: Ratio,
}

/// Room that has to be within one part of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoomInPart {
    pub room: Room,
    /// The capacity of that part.
    capacity: Ratio,
    /// How much of that is held by jobs which its rollups cannot outwait.
    pub taken: Ratio,
}

impl RoomInPart {
    pub(crate) fn new(room: Room, capacity: Ratio) -> RoomInPart {
        RoomInPart { room, capacity, taken: Ratio::ZERO }
    }

    /// For rollups with this `tolerance` that use nothing, and so have only a [reserve](crate::reserve).
    pub(crate) fn for_reserve(tolerance: Span, capacity: Ratio) -> RoomInPart {
        RoomInPart::new(Room { tolerance, kept: Default::default(), held: Ratio::ZERO }, capacity)
    }

    /// Whether one more such lease, on these `slots`, leaves the `vacancy` and this part's
    /// share of its `reserve`. The first slot always does, or a small part might never start one.
    pub(crate) fn is_left_by(
        &self,
        Taking { slot, others }: Taking,
        (vacancy, reserve): (Vacancy, Ratio),
        params: &Params,
    ) -> bool {
        let left = self.capacity - self.taken - others;
        self.taken + others == Ratio::ZERO
            || left - slot >= vacancy.rounded_to(slot)
                && left >= reserve.min(self.capacity * params.most_headroom)
    }
}

/// The capacity that one long job leaves idle.
#[derive(Clone, Copy)]
pub(crate) struct Vacancy {
    wanted: Ratio,
    /// The part of that which other rollups use on average, within their shares.
    least: Ratio,
}

impl Vacancy {
    /// For a job of this `work`, where so much is `kept` against a job's work and its rollup's patience.
    pub(crate) fn of(
        work: Span,
        patience: usize,
        params: &Params,
        kept: impl Fn(Span, usize) -> Ratio,
    ) -> Vacancy {
        // Mean usage alone leaves a queue no way to drain, so a job of many windows leaves headroom.
        let against_overlong = kept(work / params.overlong_job, patience.max(1));
        Vacancy { wanted: kept(work, patience).max(against_overlong), least: kept(work, 0) }
    }

    /// What must stay idle, where each machine's slot has this capacity. Slots stay idle whole, so
    /// rounding up would keep two of three for a little over a third. The headroom is therefore rounded to
    /// the nearest slot, but never to none.
    pub(crate) fn rounded_to(self, slot: Ratio) -> Ratio {
        let half = slot.scaled(1, 2);
        (self.wanted - half).max(self.least).max(half).min(self.wanted)
    }
}
