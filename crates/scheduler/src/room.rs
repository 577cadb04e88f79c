//! What long jobs leave to the rollups that cannot outwait them.
//!
//! A job keeps its slot until it is done, so turns alone cannot protect a short window from long
//! jobs. Those leave *room*: what such rollups use, and some headroom.

use coppice_pages::PagedSet;
use coppice_proof::{Span, SystemName};
use serde::{Deserialize, Serialize};

use crate::reserve::Reserve;
use crate::{MachineId, Params, Ratio, Requirements};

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

/// The room of one narrow rollup, and of those that reach no more and can wait no longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NarrowRoom {
    pub requirements: Requirements,
    /// A job that ends counts until the next refresh.
    pub part: RoomInPart,
}

/// Another proof system, as of the last refresh of a pool's shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Neighbour {
    pub system: SystemName,
    /// The machines that run both systems.
    pub machines: PagedSet<MachineId>,
    /// Their capacity, over the neighbour's whole capacity in its own units.
    pub scale: Ratio,
    /// How many systems divide them.
    pub systems: u64,
    pub rooms: Vec<RoomInPart>,
    /// The pool's reserve, as it would be with the neighbour's windows.
    pub reserve: Reserve,
}
