//! When something that is absent counts as missing.
//!
//! Only a majority has a blob when the log accepts it, so under load something is always on its way
//! to a sound node. Repair fetches whatever two surveys in a row find absent. But the node counts as
//! failed only for what it has lost, or cannot get.

use std::collections::BTreeMap;

/// Why something is absent, as far as this node knows. The gravest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// It went with a worker, or this node has been away.
    Lost,
    /// It has been here, or a try to get it has failed.
    Trouble,
    /// It is new, and may be on its way.
    Late,
}

impl Cause {
    /// How many surveys in a row must find it absent before it is missing.
    fn surveys(self) -> u32 {
        match self {
            Cause::Lost => 1,
            Cause::Trouble => 2,
            // Repair has had four intervals for it by then.
            Cause::Late => 6,
        }
    }
}

#[derive(Clone, Copy)]
struct Absence {
    surveys: u32,
    cause: Cause,
}

/// What the latest survey did not find.
pub(super) struct Absences<T>(BTreeMap<T, Absence>);

impl<T> Default for Absences<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Ord> Absences<T> {
    /// Takes in all that the next survey has found `absent`.
    pub(super) fn note_survey(&mut self, absent: impl IntoIterator<Item = T>, cause: Cause) {
        let next = |it| {
            let last = self.0.get(&it).copied().unwrap_or(Absence { surveys: 0, cause });
            (it, Absence { surveys: last.surveys.saturating_add(1), cause: last.cause.min(cause) })
        };
        self.0 = absent.into_iter().map(next).collect();
    }

    /// Notes this `cause` for any of `these` that are absent, unless a graver one is known.
    pub(super) fn blame(&mut self, these: impl IntoIterator<Item = T>, cause: Cause) {
        for it in these {
            self.0.entry(it).and_modify(|absence| absence.cause = absence.cause.min(cause));
        }
    }

    pub(super) fn contains(&self, it: T) -> bool {
        self.0.contains_key(&it)
    }

    /// To fetch what is absent for the first time would mostly send it twice.
    pub(super) fn to_fetch(&self) -> impl Iterator<Item = T> {
        self.those(|it| it.cause.min(Cause::Trouble))
    }

    pub(super) fn missing(&self) -> impl Iterator<Item = T> {
        self.those(|it| it.cause)
    }

    fn those(&self, cause: impl Fn(&Absence) -> Cause) -> impl Iterator<Item = T> {
        self.0.iter().filter(move |(_, it)| it.surveys >= cause(it).surveys()).map(|it| *it.0)
    }
}
