//! The machines that have a free slot, indexed for each way in which one is chosen.
//!
//! Each set of capabilities has indexes of its own. A search reads only those whose machines have what
//! the job needs, so it never steps over a machine that cannot take the job. A fleet has about one set
//! for each release that its provers run.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppice_pages::{Page, PagedSet};
use coppice_proof::{Capabilities, LeaseTime};
use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};

use crate::fleet::{Fleet, Machine, Scored};
use crate::{MachineId, Params, Ratio, Slots};

/// It has no entry for a group without an idle machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdleIndex(BTreeMap<(Capabilities, Opening), Page<Group>>);

/// A server with fewer free slots than this, and than half of its own, has only a [gap](Opening::Gap).
pub(crate) const LEAST_WIDTH: u32 = 4;

/// What a machine's free slots are good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Opening {
    Open,
    /// A few slots between a server's leases. They grow into room for a span only if nothing takes them.
    Gap,
    /// See [`crate::standby`].
    Standby,
}

impl Opening {
    fn of(machine: &Machine) -> Opening {
        let Slots { busy, free } = machine.slots;
        match machine.on_standby_since {
            Some(_) => Opening::Standby,
            None if machine.size() > 0 && free < busy.min(LEAST_WIDTH) => Opening::Gap,
            None => Opening::Open,
        }
    }
}

/// The idle machines that have one set of capabilities, and one kind of opening.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Group {
    by_score: PagedSet<(Ratio, u64, MachineId)>,
    /// Each gets one job before any gets two, and the largest is measured first.
    unknown: PagedSet<(u32, Reverse<u32>, u64, MachineId)>,
    by_ticket: PagedSet<(u64, MachineId)>,
    by_trial: PagedSet<(LeaseTime, MachineId)>,
    by_owner: PagedSet<MachineId>,
    /// Those that have never had an offer, by their owner and then by their turn for a trial.
    untried: PagedSet<(u32, LeaseTime, MachineId)>,
    /// Those whose score is worse than their pace, by their pace.
    distrusted: PagedSet<(Ratio, MachineId)>,
    /// The servers, by the logarithm of their free slots. That is their *width*.
    by_width: Classes,
    /// All of them, by their [size](crate::tiers::Sizes).
    by_size: Classes,
}

/// Machines by some class, and within it by their score.
type Classes = PagedSet<(u8, Option<Ratio>, u64, MachineId)>;

/// The classes that have a machine, in rising order.
fn classes(index: &Classes) -> impl Iterator<Item = u8> {
    let from = |class| index.range((class, None, 0, MachineId::default())..).next().map(|it| it.0);
    std::iter::successors(from(0), move |class| from(class + 1))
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

/// The idle machines that have what a job `needs`.
#[derive(Clone, Copy)]
pub(crate) struct Idle<'a> {
    pub fleet: &'a Fleet,
    pub index: &'a IdleIndex,
    pub needs: Capabilities,
    /// Whether it includes these kinds of [`Opening`].
    pub has_gaps: bool,
    pub has_standby: bool,
}

impl<'a> Idle<'a> {
    fn groups(self) -> impl Iterator<Item = &'a Group> {
        let counts = move |&(has, opening): &(Capabilities, Opening)| {
            has.contains(self.needs)
                && match opening {
                    Opening::Open => true,
                    Opening::Gap => self.has_gaps,
                    Opening::Standby => self.has_standby,
                }
        };
        self.index.0.iter().filter(move |it| counts(it.0)).map(|(_, group)| &**group)
    }

    /// Those that are open to every job.
    pub(crate) fn without_gaps_or_standby(self) -> Idle<'a> {
        Idle { has_gaps: false, has_standby: false, ..self }
    }

    /// The sorted `entries` of every group, as one sorted list. One group costs no allocation.
    fn merged<Entries: Iterator<Item: Ord>>(
        self,
        entries: impl Fn(&'a Group) -> Entries,
    ) -> impl Iterator<Item = Entries::Item> {
        match self.groups().map(entries).exactly_one() {
            Ok(only) => Either::Left(only),
            Err(several) => Either::Right(several.kmerge()),
        }
    }

    pub(crate) fn is_empty(self) -> bool {
        self.groups().next().is_none()
    }

    /// Those that have a score, the best first.
    pub(crate) fn by_score(self) -> impl Iterator<Item = Scored> {
        self.merged(|group| group.by_score.iter()).map(|&(score, _, id)| (score, id))
    }

    /// The best that `accepts`, among the first few of each index.
    pub(crate) fn best(
        self,
        params: &Params,
        accepts: impl Fn(MachineId) -> bool,
    ) -> Option<Scored> {
        let unknown = self.merged(|group| group.unknown.iter());
        let unknown = unknown.map(|entry| (self.fleet.prior_score(params), entry.3));
        let known = self.by_score().take(params.search_limit).find(|&(_, id)| accepts(id));
        let unknown = unknown.take(params.search_limit).find(|&(_, id)| accepts(id));
        known.into_iter().chain(unknown).min()
    }

    /// The machines of one class, the best first.
    fn ranked(
        self,
        index: &'a Classes,
        class: u8,
        params: &Params,
    ) -> impl Iterator<Item = Scored> {
        let [first, measured, end] = [(class, None), (class, Some(Ratio::ZERO)), (class + 1, None)]
            .map(|(class, score)| (class, score, 0, MachineId::default()));
        let prior = self.fleet.prior_score(params);
        let scored =
            move |&(_, score, _, id): &(_, Option<Ratio>, _, _)| (score.unwrap_or(prior), id);
        let [unknown, known] =
            [first..measured, measured..end].map(|it| index.range(it).map(scored));
        known.merge_by(unknown, |known, unknown| known.0 <= unknown.0)
    }

    /// For each width, its servers, the best first.
    pub(crate) fn by_width(
        self,
        params: &'a Params,
    ) -> impl Iterator<Item: Iterator<Item = Scored>> {
        self.groups().flat_map(move |Group { by_width, .. }| {
            classes(by_width).map(move |width| self.ranked(by_width, width, params))
        })
    }

    /// Those below this `size`, the best first.
    pub(crate) fn smaller_than(self, size: u8, params: &'a Params) -> impl Iterator<Item = Scored> {
        let each = self.groups().flat_map(move |Group { by_size, .. }| {
            let smaller = classes(by_size).take_while(move |&it| it < size);
            smaller.map(move |size| self.ranked(by_size, size, params))
        });
        each.kmerge_by(|one, other| one.0 < other.0)
    }

    /// The few on each side of this `score`.
    pub(crate) fn around(self, score: Ratio, params: &Params) -> impl Iterator<Item = Scored> {
        let (middle, limit) = ((score, 0, MachineId::default()), params.search_limit);
        let near = self.groups().flat_map(move |group| {
            let better = group.by_score.range(..middle).rev().take(limit);
            better.chain(group.by_score.range(middle..).take(limit))
        });
        near.map(|&(score, _, id)| (score, id))
    }

    /// All of them, in a random order.
    pub(crate) fn by_lot(self, params: &Params) -> impl Iterator<Item = Scored> {
        let start = ({ self.fleet.random }.draw(), MachineId::default());
        let later = self.merged(move |group| group.by_ticket.range(start..));
        let earlier = self.merged(move |group| group.by_ticket.range(..start));
        later.chain(earlier).map(move |&(_, id)| (self.fleet.score(id, params), id))
    }

    /// Those with few misses. Each draw is of an owner, however fast it is or many names it has.
    pub(crate) fn by_head(self, params: &Params) -> impl Iterator<Item = Scored> {
        let (fleet, mut random) = (self.fleet, self.fleet.random);
        let count = self.groups().map(|group| group.by_owner.len()).sum();
        let drawn = (0..params.draws.min(count)).map_while(move |_| {
            let from = MachineId { prover: (random.draw() % fleet.owner_bound()) as u32, index: 0 };
            let next = self.groups().filter_map(|group| group.by_owner.range(from..).next()).min();
            next.or_else(|| self.groups().filter_map(|group| group.by_owner.first()).min()).copied()
        });
        let misses = move |id| fleet.get(id).record.miss_chance(fleet.owner_miss_rate(id), params);
        drawn
            .filter(move |&id| misses(id) <= params.forgiven)
            .map(move |id| (fleet.score(id, params), id))
    }

    /// The one that has been owed a trial for longest.
    pub(crate) fn owed_a_trial(self, now: LeaseTime) -> Option<MachineId> {
        let first = self.groups().filter_map(|group| group.by_trial.first()).min();
        first.filter(|(at, _)| *at <= now).map(|&(_, id)| id)
    }

    /// The owner's machines that have never had an offer, each with its turn for a trial, the earliest first.
    pub(crate) fn untried(self, prover: u32) -> impl Iterator<Item = (LeaseTime, MachineId)> {
        let first = (prover, LeaseTime::default(), MachineId::default());
        let later = self.merged(move |group| group.untried.range(first..));
        later.take_while(move |it| it.0 == prover).map(|&(_, turn, id)| (turn, id))
    }

    /// The fastest few whose misses count against them, each with its pace.
    pub(crate) fn distrusted(self, params: &Params) -> impl Iterator<Item = (Ratio, MachineId)> {
        self.merged(|group| group.distrusted.iter()).take(params.search_limit).copied()
    }
}
