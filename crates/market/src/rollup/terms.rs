//! The terms of a rollup's batches. A batch's number decides its terms, whatever is abandoned or rewound.

use coppice_proof::{Declaration, Depth, Profile, RollupName, Sequence, Settings, SystemName};
use coppice_scheduler::RollupTerms;
use serde::{Deserialize, Serialize};

use super::{Rollup, Rollups};
use crate::{Blob, Registration, Span, TermsChange};

/// The part of a [`Registration`] that a rollup's owner can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchTerms {
    /// The proof system.
    pub system: SystemName,
    /// Its settings, which may name a program: see [`Settings::with_program`].
    pub settings: Settings,
    /// From a batch's seal to its deadline.
    pub window: Span,
    /// A batch is refused while so many are accepted and not yet final.
    pub backlog_limit: u32,
}

impl BatchTerms {
    /// The profile of a batch whose tree has this `depth`.
    pub fn profile(&self, depth: Depth) -> Profile {
        Profile { system: self.system, depth, settings: self.settings.clone() }
    }
}

/// The terms of a rollup's batches from one number on, until the next version's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermsVersion {
    /// The first batch that has them.
    pub from: Sequence,
    /// The terms.
    pub terms: BatchTerms,
    /// The program that the settings name.
    pub program: Option<Blob>,
    /// Whether a majority has yet to store that program. Until then these batches are refused.
    pub awaits_program: bool,
    /// What the backend has declared for these settings, if it has declared anything.
    pub declaration: Option<Declaration>,
}

impl TermsVersion {
    pub(crate) fn of_batch(versions: &[Self], sequence: Sequence) -> Option<&Self> {
        versions.iter().rfind(|version| version.from <= sequence)
    }
}

impl Registration {
    /// The terms of the rollup's batches until its owner changes them.
    pub fn terms(&self) -> BatchTerms {
        let Registration { ref profile, window, backlog_limit, .. } = *self;
        BatchTerms {
            system: profile.system,
            settings: profile.settings.clone(),
            window,
            backlog_limit,
        }
    }

    /// The terms of a batch that is not final, if the rollup has these `versions`.
    pub fn terms_of_batch(&self, versions: &[TermsVersion], sequence: Sequence) -> BatchTerms {
        TermsVersion::of_batch(versions, sequence)
            .map_or_else(|| self.terms(), |it| it.terms.clone())
    }

    /// Whether the `change` would leave every batch's terms as they are under these `versions`.
    pub fn is_in_force(&self, versions: &[TermsVersion], change: &TermsChange) -> bool {
        versions.last().is_none_or(|last| last.from <= change.from)
            && self.terms_of_batch(versions, change.from) == change.terms
    }

    /// What the scheduler knows of the rollup while it has these `terms`.
    pub(crate) fn for_scheduler(&self, terms: &BatchTerms) -> RollupTerms {
        let &BatchTerms { system, window, backlog_limit, .. } = terms;
        RollupTerms { system, window, hurry: !self.thrifty, backlog_limit }
    }
}

impl Rollup {
    pub(crate) fn next_version(&self) -> Option<&TermsVersion> {
        TermsVersion::of_batch(&self.versions, self.next_sequence)
    }

    pub(crate) fn next_terms(&self) -> BatchTerms {
        self.registration.terms_of_batch(&self.versions, self.next_sequence)
    }

    /// The profile of its next batch, if that has the registered tree.
    pub(crate) fn next_profile(&self) -> Profile {
        self.next_terms().profile(self.registration.profile.depth)
    }

    pub(crate) fn next_declaration(&self) -> Option<Declaration> {
        self.next_version().map_or(self.declaration, |version| version.declaration)
    }

    /// Whether `program` is stored. Nothing if no version names it.
    pub(crate) fn is_program_stored(&self, program: Blob) -> Option<bool> {
        self.versions.iter().find(|it| it.program == Some(program)).map(|it| !it.awaits_program)
    }

    /// The stored programs that its open and future batches need. A batch that is over keeps its
    /// program for as long as it has a lease.
    pub(crate) fn needed_programs(&self) -> impl Iterator<Item = Blob> {
        let over =
            self.batches.range(..self.next_final).map(|it| it.1).chain(self.abandoned.values());
        let stored =
            self.versions.iter().filter(|it| !it.awaits_program).filter_map(|it| it.program);
        stored.chain(over.filter_map(|batch| batch.profile.settings.program()))
    }

    /// Makes the registered terms the first version. Only a program or a change calls for that.
    pub(super) fn start_versions(&mut self) {
        self.add_version(Sequence(0), self.registration.terms(), self.declaration);
    }

    /// Replaces every version from this number on.
    fn add_version(&mut self, from: Sequence, terms: BatchTerms, declaration: Option<Declaration>) {
        let program = terms.settings.program();
        let awaits_program = program.is_some_and(|it| self.is_program_stored(it) != Some(true));
        self.versions.retain(|version| version.from < from);
        self.versions.push(TermsVersion { from, terms, program, awaits_program, declaration });
        self.forget_past_versions();
    }

    /// Drops the versions whose batches are all final. History has the profile and the deadline of each such batch.
    pub(super) fn forget_past_versions(&mut self) {
        let oldest_needed = self.versions.iter().rposition(|it| it.from <= self.next_final);
        self.versions.drain(..oldest_needed.unwrap_or(0));
    }
}

impl Rollups {
    pub(crate) fn is_in_force(&self, change: &TermsChange) -> bool {
        self.find(change.rollup).is_ok_and(|it| it.registration.is_in_force(&it.versions, change))
    }

    pub(crate) fn set_terms(&mut self, change: TermsChange, declared: Option<Declaration>) {
        let rollup = self.get_mut(change.rollup);
        if rollup.versions.is_empty() {
            rollup.start_versions();
        }
        rollup.add_version(change.from, change.terms, declared);
    }

    pub(crate) fn note_program_stored(&mut self, name: RollupName, program: Blob) {
        let versions = self.get_mut(name).versions.iter_mut();
        versions.filter(|it| it.program == Some(program)).for_each(|it| it.awaits_program = false);
    }
}
