//! A rollup's guest programs. A batch's number decides its program.

use coppice_proof::{Declaration, Profile, RollupName, Sequence, Settings};
use serde::{Deserialize, Serialize};

use super::{Rollup, Rollups};
use crate::Blob;

/// The program of a rollup's batches from one number on, until the next version's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramVersion {
    /// The first batch that runs it.
    pub from: Sequence,
    /// The settings of those batches, which name the program and hold its key.
    pub settings: Settings,
    /// The program that the settings name.
    pub program: Blob,
    /// Whether a majority has stored the program. Until then its batches are refused.
    pub is_stored: bool,
    /// What the backend has declared for these settings, if it has declared anything.
    pub declaration: Option<Declaration>,
}

impl ProgramVersion {
    /// The one among a rollup's `versions` that applies to a batch which is not final.
    pub fn of_batch(versions: &[Self], sequence: Sequence) -> Option<&Self> {
        versions.iter().rfind(|version| version.from <= sequence)
    }

    /// The profile of that batch, if it has the `registered` tree.
    pub fn profile_of_batch(
        versions: &[Self],
        registered: &Profile,
        sequence: Sequence,
    ) -> Profile {
        let settings = Self::of_batch(versions, sequence).map(|version| &version.settings);
        Profile { settings: settings.unwrap_or(&registered.settings).clone(), ..*registered }
    }
}

impl Rollup {
    pub(crate) fn next_program(&self) -> Option<&ProgramVersion> {
        ProgramVersion::of_batch(&self.programs, self.next_sequence)
    }

    /// The profile of its next batch, if that has the registered tree.
    pub(crate) fn next_profile(&self) -> Profile {
        let registered = &self.registration.profile;
        ProgramVersion::profile_of_batch(&self.programs, registered, self.next_sequence)
    }

    pub(crate) fn next_declaration(&self) -> Option<Declaration> {
        self.next_program().map_or(self.declaration, |version| version.declaration)
    }

    /// Whether `program` is stored. Nothing if no version names it.
    pub(crate) fn is_program_stored(&self, program: Blob) -> Option<bool> {
        self.programs.iter().find(|it| it.program == program).map(|it| it.is_stored)
    }

    /// The stored programs that its open and future batches need. A batch that is over keeps its
    /// program for as long as it has a lease.
    pub(crate) fn needed_programs(&self) -> impl Iterator<Item = Blob> {
        let over =
            self.batches.range(..self.next_final).map(|it| it.1).chain(self.abandoned.values());
        let stored = self.programs.iter().filter(|it| it.is_stored).map(|it| it.program);
        stored.chain(over.filter_map(|batch| batch.profile.settings.program()))
    }

    /// Replaces every version from this number on. Settings that name no program add no version.
    pub(super) fn set_program(
        &mut self,
        from: Sequence,
        settings: Settings,
        declaration: Option<Declaration>,
    ) {
        let Some(program) = settings.program() else { return };
        let is_stored = self.is_program_stored(program) == Some(true);
        self.programs.retain(|version| version.from < from);
        self.programs.push(ProgramVersion { from, settings, program, is_stored, declaration });
        self.forget_past_programs();
    }

    /// Drops the versions whose batches are all final. History has the profile of each such batch.
    pub(super) fn forget_past_programs(&mut self) {
        let oldest_needed = self.programs.iter().rposition(|it| it.from <= self.next_final);
        self.programs.drain(..oldest_needed.unwrap_or(0));
    }
}

impl Rollups {
    pub(crate) fn set_program(
        &mut self,
        change: crate::ProgramChange,
        declared: Option<Declaration>,
    ) {
        self.get_mut(change.rollup).set_program(change.from, change.settings, declared);
    }

    pub(crate) fn note_program_stored(&mut self, name: RollupName, program: Blob) {
        let versions = self.get_mut(name).programs.iter_mut();
        versions.filter(|it| it.program == program).for_each(|it| it.is_stored = true);
    }
}
