//! The guest programs that a prover or a backend has at hand, so that each is sent once.

use std::collections::VecDeque;

use crate::{Blob, GuestProgram, MAX_PROGRAM_BYTES};

/// The most bytes of programs that are kept.
const CAPACITY_BYTES: u64 = 4 * MAX_PROGRAM_BYTES;

/// A least-recently-used cache. The front was used last.
#[derive(Debug, Default)]
pub struct ProgramCache(VecDeque<GuestProgram>);

impl ProgramCache {
    /// The program with this `name`, if it is here.
    pub fn get(&mut self, name: Blob) -> Option<GuestProgram> {
        let program = self.0.remove(self.0.iter().position(|program| program.blob() == name)?)?;
        self.0.push_front(program.clone());
        Some(program)
    }

    /// Keeps `program`, and drops others if there is no room.
    pub fn insert(&mut self, program: GuestProgram) {
        self.0.retain(|other| other.blob() != program.blob());
        self.0.push_front(program);
        while self.0.iter().map(|program| program.blob().size).sum::<u64>() > CAPACITY_BYTES {
            self.0.pop_back();
        }
    }
}
