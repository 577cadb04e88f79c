//! The fleet's indexes of its machines, which change with each of those: the [idle](crate::idle) ones, and those on [standby](crate::standby).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppice_pages::{Page, PagedSet};
use coppice_proof::{Capabilities, LeaseTime};
use serde::{Deserialize, Serialize};

use crate::machine::Machine;
use crate::{MachineId, Ratio, Slots};

/// It has no entry for a group without an idle machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdleIndex(pub BTreeMap<(Capabilities, Opening), Page<Group>>);

/// A server with fewer free slots than this, and than half of its own, has only a [gap](Opening::Gap).
pub(crate) const LEAST_WIDTH: u32 = 4;

/// What a machine's free slots are good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Opening {
    Open,
    /// A few slots between a server's leases. They grow into room for a span only if nothing takes them.
    Gap,
    /// See [`crate::standby`].
    Standby,
    /// A machine that takes no spans. Each leaf that it takes breaks a row up.
    Single,
}

/// The idle machines that have one set of capabilities, and one kind of opening.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub by_score: PagedSet<(Ratio, u64, MachineId)>,
    /// Each gets one job before any gets two, and the largest is measured first.
    pub unknown: PagedSet<(u32, Reverse<u32>, u64, MachineId)>,
    pub by_ticket: PagedSet<(u64, MachineId)>,
    pub by_trial: PagedSet<(LeaseTime, MachineId)>,
    pub by_owner: PagedSet<MachineId>,
    /// Those that have never had an offer, by their owner and then by their turn for a trial.
    pub untried: PagedSet<(u32, LeaseTime, MachineId)>,
    /// Those whose score is worse than their pace, by their pace.
    pub distrusted: PagedSet<(Ratio, MachineId)>,
    /// The servers, by the logarithm of their free slots. That is their *width*.
    pub by_width: Classes,
    /// All of them, by their [size](crate::tiers::Sizes).
    pub by_size: Classes,
}

/// Machines by some class, and within it by their score.
pub(crate) type Classes = PagedSet<(u8, Option<Ratio>, u64, MachineId)>;

impl Opening {
    fn of(machine: &Machine) -> Opening {
        let Slots { busy, free } = machine.slots;
        match machine.on_standby_since {
            Some(_) => Opening::Standby,
            None if machine.size() == 0 => Opening::Single,
            None if free < busy.min(LEAST_WIDTH) => Opening::Gap,
            None => Opening::Open,
        }
    }
}

impl IdleIndex {
    /// Moves a machine from its places as it was `before` to those as it is `after`.
    pub(crate) fn replace(&mut self, id: MachineId, before: &Machine, after: &Machine) {
        let [from, to] = [before, after].map(|it| (it.slots.free > 0).then_some(it));
        let [old, new] = [before, after].map(|it| (it.capabilities, Opening::of(it)));
        if old == new {
            self.change(new, id, [from, to]);
        } else {
            self.change(old, id, [from, None]);
            self.change(new, id, [None, to]);
        }
    }

    fn change(
        &mut self,
        has: (Capabilities, Opening),
        id: MachineId,
        states: [Option<&Machine>; 2],
    ) {
        /// Leaves the index alone if the machine's entry stays the same.
        fn shift<T: Ord + Clone + Serialize>(
            index: &mut PagedSet<T>,
            states: [Option<&Machine>; 2],
            entry: impl Fn(&Machine) -> Option<T>,
        ) {
            let [from, to] = states.map(|it| it.and_then(&entry));
            let is_tracked = from == to
                || from.is_none_or(|it| index.remove(&it)) && to.is_none_or(|it| index.insert(it));
            assert!(is_tracked, "the index has lost track of a machine");
        }
        if let [None, None] = states {
            return;
        }
        let group = &mut **self.0.entry(has).or_default();
        shift(&mut group.by_score, states, |it| Some((it.score?, it.ticket, id)));
        shift(
            &mut group.unknown,
            states,
            |&Machine { slots: Slots { busy, free }, score, ticket, .. }| {
                score.is_none().then_some((busy, Reverse(free), ticket, id))
            },
        );
        shift(&mut group.by_ticket, states, |it| Some((it.ticket, id)));
        shift(&mut group.by_owner, states, |_| Some(id));
        shift(&mut group.untried, states, |it| {
            (!it.is_offered).then_some((id.prover, it.trial_at, id))
        });
        shift(&mut group.by_trial, states, |it| Some((it.trial_at, id)));
        shift(&mut group.distrusted, states, |it| {
            Some((it.record.pace.get().filter(|&pace| Some(pace) < it.score)?, id))
        });
        shift(&mut group.by_width, states, |it| {
            (it.size() > 0).then(|| (it.slots.free.ilog2() as u8, it.score, it.ticket, id))
        });
        shift(&mut group.by_size, states, |it| Some((it.size(), it.score, it.ticket, id)));
        if group.by_owner.is_empty() {
            self.0.remove(&has);
        }
    }
}

/// The servers on standby.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standby {
    /// By the start of their turns.
    pub servers: PagedSet<(LeaseTime, MachineId)>,
    /// All their slots, busy or free.
    pub slots: u64,
}

impl Standby {
    pub(crate) fn replace(&mut self, id: MachineId, before: &Machine, after: &Machine) {
        if let Some(since) = before.on_standby_since {
            self.servers.remove(&(since, id));
            self.slots -= before.all_slots();
        }
        if let Some(since) = after.on_standby_since {
            self.servers.insert((since, id));
            self.slots += after.all_slots();
        }
    }
}
