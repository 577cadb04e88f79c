//! The machines that have a free slot, indexed for each way in which one is chosen.
//!
//! Each set of capabilities has indexes of its own. A search reads only those whose machines have what
//! the job needs, so it never steps over a machine that cannot take the job. A fleet has about one set
//! for each release that its provers run.

use coppice_proof::{Capabilities, LeaseTime};
use itertools::{Either, Itertools};

use crate::fleet::Fleet;
use crate::indexes::{Classes, Group, IdleIndex, Opening};
use crate::machine::Scored;
use crate::{MachineId, Params, Ratio};

/// The classes that have a machine, in rising order.
fn classes(index: &Classes) -> impl Iterator<Item = u8> {
    let from = |class| index.range((class, None, 0, MachineId::default())..).next().map(|it| it.0);
    std::iter::successors(from(0), move |class| from(class + 1))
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
    pub has_singles: bool,
}

impl<'a> Idle<'a> {
    fn groups(self) -> impl Iterator<Item = &'a Group> {
        let counts = move |&(has, opening): &(Capabilities, Opening)| {
            has.contains(self.needs)
                && match opening {
                    Opening::Open => true,
                    Opening::Gap => self.has_gaps,
                    Opening::Standby => self.has_standby,
                    Opening::Single => self.has_singles,
                }
        };
        self.index.0.iter().filter(move |it| counts(it.0)).map(|(_, group)| &**group)
    }

    /// Those that are open to every job that goes alone.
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

impl Fleet {
    /// The idle machines that have what a job `needs`.
    pub(crate) fn idle(&self, needs: Capabilities) -> Idle<'_> {
        Idle {
            fleet: self,
            index: self.idle_index(),
            needs,
            has_gaps: true,
            has_standby: true,
            has_singles: true,
        }
    }
}
